//! Reads the chain of a node that is not running. No file is created, converted or repaired.

use std::path::Path;

use zinvault_consensus::{FinalBlock, StoredChain};
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::Height;

use super::journal::Journal;
use super::segment_map::SegmentMap;
use super::snapshot::SnapshotFile;
use super::snapshot_deltas::Checkpoint;
use super::{BLOCK_DIRECTORY, BlockRecord, DELTA_FILE, JOURNAL_FILE, SNAPSHOT_FILE};
use crate::StoreResult;

/// Reads the consecutive blocks above `snapshot_height`, each when the iterator reaches it.
pub(super) fn list_blocks_above(
    blocks: &SegmentMap,
    snapshot_height: Height,
) -> impl Iterator<Item = StoreResult<FinalBlock>> {
    let records = (snapshot_height + 1..).map_while(|height| blocks.read_value::<BlockRecord>(height).transpose());
    records.map(|record| record.map(|record| FinalBlock { stored: record.stored, certificate: record.certificate }))
}

/// A crash may have separated the last blocks from the certificate that finalized them.
pub(super) fn drop_uncertified_blocks(blocks: &mut Vec<FinalBlock>) {
    blocks.truncate(blocks.iter().rposition(|block| block.certificate.is_some()).map_or(0, |index| index + 1));
}

fn open_blocks(directory: &Path) -> StoreResult<Option<SegmentMap>> {
    let path = directory.join(BLOCK_DIRECTORY);
    path.is_dir().then(|| SegmentMap::open(path)).transpose()
}

/// Returns the first certified header from the snapshot on that passes `is_match`, or else the last one.
pub fn find_certified_header(directory: &Path, is_match: impl Fn(&Header) -> bool) -> StoreResult<Option<Header>> {
    let snapshot = SnapshotFile::open(&directory.join(SNAPSHOT_FILE))?;
    let mut header = snapshot.map(|file| file.info.anchor.signed_header.header);
    let Some(blocks) = open_blocks(directory)? else { return Ok(header) };
    let mut blocks = list_blocks_above(&blocks, header.as_ref().map_or(0, |header| header.height));
    while !header.as_ref().is_some_and(&is_match)
        && let Some(block) = blocks.next().transpose()?
    {
        header = block.certificate.map(|_| block.stored.block.header().clone()).or(header);
    }
    Ok(header)
}

/// Reads what [`super::ChainStore::open`] would return.
pub fn read_stopped_chain(directory: &Path, genesis: &Genesis) -> StoreResult<StoredChain> {
    let file = SnapshotFile::open(&directory.join(SNAPSHOT_FILE))?;
    let checkpoint = file.and_then(|file| Checkpoint::load_intact(&file, &directory.join(DELTA_FILE), genesis));
    let mut chain =
        StoredChain { snapshot: checkpoint.map(|checkpoint| checkpoint.snapshot), ..StoredChain::default() };
    if let Some(blocks) = open_blocks(directory)? {
        let snapshot_height = chain.snapshot.as_ref().map_or(0, |snapshot| snapshot.state.height());
        chain.final_blocks = list_blocks_above(&blocks, snapshot_height).collect::<StoreResult<_>>()?;
        drop_uncertified_blocks(&mut chain.final_blocks);
    }
    let journal_path = directory.join(JOURNAL_FILE);
    if journal_path.exists() {
        chain.journal = Journal::open(&journal_path)?.live_records().to_vec();
    }
    Ok(chain)
}
