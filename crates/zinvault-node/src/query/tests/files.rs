//! A holder's answers while its index, copy or proofs lag behind the ledger.

use tempfile::TempDir;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, FileId, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::saved::SavedProof;
use zinvault_ledger::test_utils::{TestChain, derive_account_id};
use zinvault_ledger::transition::build_saved_proofs;
use zinvault_seal::content::{SEGMENT_LENGTH, Subtree};
use zinvault_seal::{Hash, hash_leaves, pad_to_chunks};
use zinvault_store::index::IndexEntry;
use zinvault_store::replica::DEFAULT_CACHE_BYTES;
use zinvault_store::replica::test_utils::{SealedFile, open_store};
use zinvault_wire::{DealQuery, DealsResponse, StoredDeal};

use crate::file_locator::FileLocator;
use crate::file_locator::{list_location_page, list_locations};
use crate::query::saved_lengths::SavedLengths;

/// One holder of one volume. Tests decide which of the chain's results reach its file locator.
struct Holder {
    chain: TestChain,
    volume_id: VolumeId,
    file_locator: FileLocator,
    _directory: TempDir,
}

impl Holder {
    fn new() -> Self {
        let (chain, directory) = (TestChain::new(Parameters::dev(), 7, 2), tempfile::tempdir().unwrap());
        let replicas = open_store(directory.path(), DEFAULT_CACHE_BYTES).into();
        let file_locator = FileLocator::open(directory.path(), replicas, &chain.genesis).unwrap();
        Self { volume_id: chain.find_writable_volume().unwrap(), chain, file_locator, _directory: directory }
    }

    fn record_deal(&mut self, account_index: usize, content: &[u8]) -> DealEntry {
        let batch = self.chain.build_upload(derive_account_id(account_index), self.volume_id, content);
        self.chain.produce_block(vec![batch]).applied.appended[0].entries[0]
    }

    fn settle_deals(&mut self) -> Vec<SavedProof> {
        let blocks = self.chain.run_until(|state| !state.get_volume(self.volume_id).unwrap().has_waiting_receipts());
        blocks
            .iter()
            .flat_map(|block| build_saved_proofs(block.applied.state.height(), &block.applied.outcomes))
            .filter(|proof| proof.saved.volume_id == self.volume_id)
            .collect()
    }

    /// Stores a version with `entries`, each of one chunk. Deal queries never read the chunks.
    fn store_entries(&self, entries: &[DealEntry]) {
        let (mut writer, chunks) =
            (self.file_locator.replicas.begin_version(self.volume_id, None).unwrap(), pad_to_chunks(&[]));
        for entry in entries {
            writer.push_deal(*entry, &[]).unwrap();
            writer.append_sealed(Hash::ZERO, &chunks, &hash_leaves(&Hash::ZERO, &chunks)).unwrap();
        }
        writer.commit().unwrap();
    }

    fn query_deals(&self, file_id: FileId, account_id: Option<AccountId>) -> DealsResponse {
        self.file_locator
            .find_deals(&self.chain.state, &[DealQuery { volume_id: self.volume_id, file_id, account_id }], &mut |_| {
                None
            })
            .unwrap()
    }
}

#[test]
fn absence_is_reported_only_from_all_final_deals() {
    let mut holder = Holder::new();
    let entries = [holder.record_deal(0, b"first"), holder.record_deal(0, b"second")];
    let forked = DealEntry { file_id: Hash([9; 32]), ..entries[1] };
    assert_eq!(holder.query_deals(entries[0].file_id, None).results, [None]);

    holder.store_entries(&[entries[0], forked]);
    assert_eq!(holder.query_deals(entries[0].file_id, None).results, [Some(vec![StoredDeal::Pending(entries[0])])]);
    assert_eq!(holder.query_deals(entries[1].file_id, None).results, [None]);
    assert_eq!(holder.query_deals(forked.file_id, None).results, [None]);

    holder.store_entries(&entries);
    assert_eq!(holder.query_deals(forked.file_id, None).results, [Some(vec![])]);
    assert_eq!(holder.query_deals(entries[1].file_id, Some(derive_account_id(1))).results, [Some(vec![])]);
}

#[test]
fn saved_deals_come_with_their_proofs_or_not_at_all() {
    let mut holder = Holder::new();
    let entries = [holder.record_deal(0, b"shared"), holder.record_deal(1, b"shared")];
    holder.store_entries(&entries);
    holder.file_locator.insert_entries(holder.volume_id, 0, &entries[..1]).unwrap();
    let saved_proofs = holder.settle_deals();
    assert_eq!(holder.query_deals(entries[0].file_id, None).results, [None]);

    holder.file_locator.replicas.add_saved_proofs(holder.volume_id, 0, &saved_proofs).unwrap();
    let response = holder.query_deals(entries[0].file_id, None);
    let verify_deal = |deal: &StoredDeal| {
        let StoredDeal::Saved { proof, saved_proof_index } = deal else { panic!("{deal:?} is not saved") };
        assert!(proof.verify(&response.saved_proofs[*saved_proof_index as usize].saved.prefix));
        proof.entry
    };
    assert!(response.results[0].iter().flatten().map(verify_deal).eq([entries[1], entries[0]]));
}

#[test]
fn holder_that_missed_a_block_serves_no_later_proof_instead() {
    let mut holder = Holder::new();
    let mut lengths = SavedLengths::default();
    lengths.reset_to(&holder.chain.state);
    let saves =
        [b"a", b"b", b"c", b"d"].map(|content| (holder.record_deal(0, content), holder.settle_deals().remove(0)));
    holder.store_entries(&saves.each_ref().map(|(entry, _)| *entry));
    let (replicas, volume_id) = (&holder.file_locator.replicas, holder.volume_id);
    let first_height = saves[0].0.height;
    // The indexer skips the block of the second outcome.
    for height in (first_height..=holder.chain.state.height()).filter(|&it| it != saves[1].1.outcome_height) {
        let proofs = Vec::from_iter(saves.iter().map(|it| it.1.clone()).filter(|it| it.outcome_height == height));
        let outcomes = Vec::from_iter(proofs.iter().map(|proof| Outcome::Saved(proof.saved)));
        for previous_count in lengths.apply_block(height, &outcomes) {
            replicas.add_saved_proofs(volume_id, previous_count, &proofs).unwrap();
        }
    }
    let list_served = |file_locator: &FileLocator| {
        let stored = file_locator.replicas.get_volume(volume_id).unwrap().unwrap();
        let find_proof = |(entry, _): &(DealEntry, _)| holder.query_deals(entry.file_id, None).saved_proofs.pop();
        (stored.proven_chunk_count(), saves.each_ref().map(find_proof))
    };
    let [a, b, c, d] = saves.each_ref().map(|(_, proof)| Some(proof.clone()));
    assert_eq!(list_served(&holder.file_locator), (saves[0].0.end_chunk(), [a.clone(), None, None, d.clone()]));

    let fetched = [saves[1].1.clone(), saves[2].1.clone()];
    replicas.add_saved_proofs(volume_id, saves[0].0.end_chunk(), &fetched).unwrap();
    assert_eq!(list_served(&holder.file_locator), (saves[3].0.end_chunk(), [a, b, c, d]));
}

#[test]
fn proofs_that_a_damaged_log_lost_become_a_gap_that_survives_a_restart() {
    let mut holder = Holder::new();
    let saves = [b"a", b"b"].map(|content| (holder.record_deal(0, content), holder.settle_deals()));
    holder.store_entries(&saves.each_ref().map(|(entry, _)| *entry));
    holder.file_locator.replicas.add_saved_proofs(holder.volume_id, saves[0].0.end_chunk(), &saves[1].1).unwrap();
    holder.file_locator.replicas.sync().unwrap();
    let Holder { volume_id, file_locator, _directory: directory, .. } = holder;
    drop(file_locator);
    let replicas = open_store(directory.path(), DEFAULT_CACHE_BYTES);
    let find_proofs = || {
        let stored = replicas.get_volume(volume_id).unwrap().unwrap();
        saves.each_ref().map(|(entry, _)| stored.find_saved_proof(entry.end_chunk()).cloned())
    };
    let later_proof = Some(saves[1].1[0].clone());
    assert_eq!(find_proofs(), [None, later_proof.clone()]);
    replicas.abandon_proof_gap(volume_id).unwrap();
    assert_eq!(find_proofs(), [later_proof.clone(), later_proof]);
}

#[test]
fn page_lists_the_volumes_below_its_bound() {
    let holder = Holder::new();
    let state = &holder.chain.state;
    let volumes = Vec::from_iter(state.list_volumes().filter(|it| it.prefix.deal_count > 0).map(|it| it.id));
    let entries = volumes.iter().map(|&volume_id| IndexEntry { key: (&Hash::ZERO).into(), volume_id, deal_index: 0 });
    let page = list_location_page(&Vec::from_iter(entries), state, volumes[2]);
    assert_eq!(Vec::from_iter(page.iter().map(|location| location.volume_id)), [volumes[1], volumes[0]]);
}

#[test]
fn released_deal_has_no_location() {
    let mut holder = Holder::new();
    let saved = holder.record_deal(0, b"saved");
    holder.settle_deals();
    holder.chain.offline_ids.extend(holder.chain.state.get_volume(holder.volume_id).unwrap().holder_ids());
    let released = holder.record_deal(0, b"released");
    for _ in 0..2 * holder.chain.state.parameters().release_blocks {
        holder.chain.produce_block(Vec::new());
    }
    assert!(holder.chain.state.get_volume(holder.volume_id).unwrap().is_truncated);
    holder.store_entries(&[saved, released]);
    holder.file_locator.insert_entries(holder.volume_id, 0, &[saved, released]).unwrap();
    let count_locations =
        |file_id| list_locations(&holder.file_locator.index.look_up(file_id).unwrap(), &holder.chain.state).len();
    assert_eq!((count_locations(&saved.file_id), count_locations(&released.file_id)), (1, 0));
    assert_eq!(holder.query_deals(released.file_id, None).results, [Some(Vec::new())]);
}

#[test]
fn index_is_incomplete_until_every_gap_is_filled() {
    let mut holder = Holder::new();
    let entries = [holder.record_deal(0, b"skipped"), holder.record_deal(0, b"followed")];
    holder.file_locator.insert_entries(holder.volume_id, 1, &entries[1..]).unwrap();
    assert_eq!(
        holder.file_locator.publish_state(&holder.chain.state).incomplete_volume_ids,
        imbl::OrdSet::unit(holder.volume_id)
    );
    assert!(!holder.file_locator.is_index_complete());
    holder.file_locator.index.fill_gaps(&[(holder.volume_id, vec![(&entries[0].file_id).into()])]).unwrap();
    holder.file_locator.publish_state(&holder.chain.state);
    assert!(holder.file_locator.is_index_complete());
}

#[test]
fn sealed_file_is_served_although_the_holder_never_saw_its_block() {
    let holder = Holder::new();
    let (file, forked_file) = (SealedFile::new(1, SEGMENT_LENGTH + 5, 1), SealedFile::new(2, 10, 2));
    for file in [&file, &forked_file] {
        let mut writer = holder.file_locator.replicas.begin_version(holder.volume_id, None).unwrap();
        file.append_to(&mut writer);
        writer.commit().unwrap();
    }
    let file_id = &file.entry.file_id;
    let candidates = holder.file_locator.search_unindexed_deals(&holder.chain.state, file_id).unwrap();
    for (requested_index, segment_index) in [(0, 0), (1, 1), (u64::MAX, 1)] {
        let segment = holder
            .file_locator
            .read_segment(&candidates, file_id, requested_index, &|_, _, _| Ok(()))
            .unwrap()
            .unwrap();
        Subtree::for_segment(segment.file_size, segment_index)
            .unwrap()
            .verify(file_id, &segment.bytes, &segment.path)
            .unwrap();
    }
    assert_eq!(
        holder.file_locator.read_segment(&candidates, &Hash::ZERO, 0, &|_, _, _| Ok(())).unwrap(),
        Err(crate::transfer::Refusal::NotStored)
    );
}

#[test]
fn node_without_a_copy_proves_recently_saved_deals() {
    let Holder { mut chain, volume_id, file_locator, _directory } = Holder::new();
    let mut blocks = Vec::new();
    for index in 0..5 {
        let uploads = [0, 1].map(|account| chain.build_upload(derive_account_id(account), volume_id, &[index]));
        blocks.push(chain.run_block(uploads.into()).applied);
    }
    for block in &blocks {
        file_locator.recent_saves.add_block(block);
        file_locator.insert_entries(volume_id, block.appended[0].first_deal_index, &block.appended[0].entries).unwrap();
    }
    let mut read_block = |height| blocks.get(height as usize - 1).map(|it| (it.appended.clone(), it.outcomes.clone()));
    for entry in blocks.iter().flat_map(|block| &block.appended[0].entries) {
        let query = DealQuery { volume_id, file_id: entry.file_id, account_id: Some(entry.account_id) };
        let DealsResponse { saved_proofs, results } =
            file_locator.find_deals(&chain.state, &[query], &mut read_block).unwrap();
        match results[0].as_deref() {
            Some([StoredDeal::Saved { proof, .. }]) => {
                assert!(proof.entry == *entry && proof.verify(&saved_proofs[0].saved.prefix))
            }
            _ => {
                assert!(entry.end_chunk() > chain.state.get_volume(volume_id).unwrap().saved_prefix.chunk_count.max(4))
            }
        }
    }
}
