//! Stores with one altered file open and answer reads without a panic. Unless the alteration repairs a checksum, a
//! read returns the original data or an error.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use walkdir::WalkDir;
use zinvault_consensus::{Engine, EngineConfig, JournalRecord, RealBackend, Request, StoreWrite, serve_request};
use zinvault_ledger::deal::Deal;
use zinvault_store::StoreResult;
use zinvault_store::chain::ChainStore;
use zinvault_store::durable::{FRAME_HEADER_LENGTH, append_frame, read_frame};
use zinvault_store::history::HistoryStore;
use zinvault_store::index::{FileIndex, FileKey};
use zinvault_store::replica::test_utils::{SealedFile, open_store, seal_files};
use zinvault_store::staging::{StagingStore, VerifiedSmallFile};

use super::Case;
use super::verify::prove_outcomes;
use crate::fixture::FIXTURE;

const VOLUME_ID: u32 = 0;
const CACHE_BYTES: u64 = 1 << 20;
const INDEXED_DEAL_COUNT: u32 = 600;

static FILES: LazyLock<Vec<SealedFile>> = LazyLock::new(|| seal_files(&[1, 2_000, 40_000], 1));

/// One alteration, and the arguments of the reads, which a peer's request may choose freely.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Input {
    file_index: u8,
    offset: u16,
    removed_tail_length: u16,
    /// Gives the altered frames valid checksums, which exposes the decoders behind them.
    repairs_checksums: bool,
    arguments: [u64; 2],
    replacement: Vec<u8>,
}

impl Input {
    fn alter_file(&self, original: &[u8]) -> Vec<u8> {
        let mut content = original.to_vec();
        let offset = usize::from(self.offset) % (content.len() + 1);
        content.splice(offset..content.len().min(offset + self.replacement.len()), self.replacement.clone());
        let mut start = 0;
        while self.repairs_checksums
            && let Some(payload) = read_frame(&mut &original[start..], original.len()).unwrap()
        {
            let (end, mut frame) = (start + FRAME_HEADER_LENGTH + payload.len(), Vec::new());
            append_frame(&mut frame, &content[start + FRAME_HEADER_LENGTH..end]);
            content[start..end].copy_from_slice(&frame);
            start = end;
        }
        content.truncate(content.len().saturating_sub(self.removed_tail_length.into()));
        content
    }

    /// Asserts that `found` is absent or `expected`, and returns whether it is present.
    #[track_caller]
    fn check_read<T: PartialEq>(&self, found: Option<T>, expected: T) -> bool {
        found
            .inspect(|found| assert!(self.repairs_checksums || *found == expected, "a read returns altered data"))
            .is_some()
    }
}

pub fn list_cases() -> Vec<Case> {
    vec![
        build_case(fill_chain_store, read_chain_store),
        build_case(fill_replica_store, read_replica_store),
        build_case(fill_staging_store, read_staging_store),
        build_case(fill_file_index, read_file_index),
        build_case(fill_history_store, read_history_store),
    ]
}

/// `read_store` returns whether all original data is readable.
fn build_case(fill_store: fn(&Path) -> StoreResult<()>, read_store: fn(&Path, &Input) -> StoreResult<bool>) -> Case {
    let directory = tempfile::tempdir().unwrap();
    fill_store(directory.path()).unwrap();
    let entries = WalkDir::new(&directory).sort_by_file_name().into_iter().map(Result::unwrap);
    let files: Vec<(PathBuf, Vec<u8>)> = entries
        .filter(|entry| entry.file_type().is_file() && entry.file_name() != "reserve")
        .map(|entry| (entry.path().strip_prefix(&directory).unwrap().to_owned(), fs::read(entry.path()).unwrap()))
        .collect();
    let build_seed = |(file_index, (_, content)): (u8, &(_, Vec<u8>))| Input {
        file_index,
        replacement: content.iter().copied().take(8).collect(),
        repairs_checksums: true,
        ..Input::default()
    };
    let seeds: Vec<_> = (0..).zip(&files).map(build_seed).collect();
    Case::from_values(seeds, move |input| {
        let directory = tempfile::tempdir().unwrap();
        for (index, (name, content)) in files.iter().enumerate() {
            let path = directory.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(
                path,
                (index == usize::from(input.file_index) % files.len())
                    .then(|| input.alter_file(content))
                    .as_ref()
                    .unwrap_or(content),
            )
            .unwrap();
        }
        read_store(directory.path(), &input).unwrap_or(false)
    })
}

fn fill_chain_store(directory: &Path) -> StoreResult<()> {
    let (store, _) = ChainStore::open(directory, &FIXTURE.genesis, None)?;
    let (mut writes, tip) = (FIXTURE.list_store_writes(), FIXTURE.get_tip());
    *writes.last_mut().unwrap() = StoreWrite::Journal(JournalRecord::Block(tip.block.to_stored(tip.witness)));
    writes.push(StoreWrite::Journal(JournalRecord::Signer { mark: Default::default(), rounds: Some(Arc::default()) }));
    writes.iter().try_for_each(|write| store.apply_write(write))
}

fn read_chain_store(directory: &Path, input: &Input) -> StoreResult<bool> {
    let (store, chain) = ChainStore::open(directory, &FIXTURE.genesis, None)?;
    let config = EngineConfig::new(Arc::new(FIXTURE.genesis.clone()), FIXTURE.genesis_state.clone(), Vec::new());
    let mut is_complete =
        Engine::new(FIXTURE.get_tip().proof.header.timestamp_ms, config, RealBackend, chain, None).is_ok();
    let [height, offset] = input.arguments;
    let requests = [
        Request::FinalBlocks { height, first_batch_index: offset as u16 },
        Request::FinalityProof { set_id: height },
        Request::SnapshotBytes { height, offset },
    ];
    drop((requests.map(|request| serve_request(&store, request)), store.build_history_path(height, offset)));
    for (height, entry) in (1..).zip(FIXTURE.blocks.split_last().unwrap().1) {
        let block = &entry.block.block;
        is_complete &= input.check_read(store.read_block(height)?.map(|record| record.stored.block), block.clone());
        is_complete &= input.check_read(store.read_header(height)?.as_ref(), &block.signed_header);
    }
    Ok(is_complete)
}

fn fill_replica_store(directory: &Path) -> StoreResult<()> {
    let (store, mut version) = (open_store(directory, CACHE_BYTES), None);
    for file in &*FILES {
        let mut writer = store.begin_version(VOLUME_ID, version.as_deref())?;
        file.append_to(&mut writer);
        version = Some(writer.commit()?);
    }
    store.sync()
}

fn read_replica_store(directory: &Path, input: &Input) -> StoreResult<bool> {
    let volume = open_store(directory, CACHE_BYTES).get_volume(VOLUME_ID)?;
    let Some(version) = volume.as_ref().and_then(|volume| volume.versions().last()) else { return Ok(false) };
    let (deal_index, position) = (input.arguments[0] as u32, input.arguments[1]);
    drop((version.read_segment(deal_index, position), version.build_chunk_proofs(deal_index, &[position])));
    drop(version.read_unverified_outboard(deal_index, position..position.saturating_add(1 << 20)));
    let mut is_complete = true;
    for (deal_index, file) in (0..).zip(&*FILES) {
        let content = version.read_segment(deal_index, 0).ok().map(|segment| segment.content);
        is_complete &= input.check_read(content.as_ref(), &file.content);
    }
    Ok(version.find_damage(None)?.is_empty() && is_complete)
}

fn build_deal(SealedFile { entry, .. }: &SealedFile) -> Deal {
    Deal {
        account_id: entry.account_id,
        file_id: entry.file_id,
        sha256: entry.sha256,
        size: entry.size,
        sequence: 0,
        expiry_tick: 1,
        catalog_entry: None,
        reservation: None,
    }
}

fn fill_staging_store(directory: &Path) -> StoreResult<()> {
    let verify_file = |file| VerifiedSmallFile::new(build_deal(file), file.content.clone().into()).unwrap();
    StagingStore::open(directory)?.add_small_files(&FILES[..2].iter().map(verify_file).collect::<Vec<_>>())
}

fn read_staging_store(directory: &Path, input: &Input) -> StoreResult<bool> {
    let store = StagingStore::open(directory)?;
    let read_file = |file| store.get_file(&build_deal(file).compute_id())?.read_segment(0).ok();
    Ok(FILES[..2].iter().all(|file| input.check_read(read_file(file).as_ref(), &file.content)))
}

fn compute_key(deal_index: u32) -> FileKey {
    FileKey(u64::from(deal_index) << 54)
}

fn fill_file_index(directory: &Path) -> StoreResult<()> {
    let index = FileIndex::open(directory)?;
    index.insert(VOLUME_ID, 0, &(0..INDEXED_DEAL_COUNT).map(compute_key).collect::<Vec<_>>())?;
    index.flush()
}

fn read_file_index(directory: &Path, input: &Input) -> StoreResult<bool> {
    let index = FileIndex::open(directory)?;
    let entries = index.scan(FileKey(input.arguments[0])..=FileKey(u64::MAX), |_| true)?;
    let is_intact = entries.iter().all(|entry| input.check_read(Some(entry.key), compute_key(entry.deal_index)));
    Ok(is_intact && index.list_gaps(VOLUME_ID, INDEXED_DEAL_COUNT).is_empty())
}

fn fill_history_store(directory: &Path) -> StoreResult<()> {
    HistoryStore::open(directory)?.add_proofs(VOLUME_ID, prove_outcomes())
}

fn read_history_store(directory: &Path, input: &Input) -> StoreResult<bool> {
    let mut history = HistoryStore::open(directory)?.read_history(VOLUME_ID)?;
    Ok(prove_outcomes().all(|proof| input.check_read(history.remove(&proof.position), proof)))
}
