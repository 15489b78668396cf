//! Parent links above the certified block.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::header::Header;

use super::interface::FinalityHost;

/// Headers from peers are dropped while this many are held. The host's headers are not limited.
const MAX_HEADER_COUNT: usize = 4096;

/// How a block relates to the certified block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Relation {
    /// The blocks from that block down to the certified block's child. Empty for the certified block itself.
    Descendant(Vec<BlockRef>),
    /// An ancestor, or a block on a fork that the certified block excludes.
    Excluded,
    /// A header on the way is missing.
    Unknown,
}

/// The headers that link vote targets to the certified block.
///
/// A vote is counted by hash links alone, so it still counts when its fork has been pruned or never downloaded.
#[derive(Debug)]
pub(super) struct Ancestry {
    certified: BlockRef,
    headers: BTreeMap<BlockRef, Arc<Header>>,
}

impl Ancestry {
    pub fn new(certified: BlockRef) -> Self {
        Self { certified, headers: BTreeMap::new() }
    }

    pub fn certified(&self) -> BlockRef {
        self.certified
    }

    pub fn set_certified(&mut self, certified: BlockRef) {
        self.certified = certified;
        self.headers.retain(|block, _| block.height > certified.height);
    }

    pub fn get_header(&self, block: &BlockRef) -> Option<&Arc<Header>> {
        self.headers.get(block)
    }

    /// Returns whether the host has `block`, which must not be excluded.
    pub fn is_available(&self, host: &dyn FinalityHost, block: &BlockRef) -> bool {
        *block == self.certified || host.get_header(&block.hash).is_some()
    }

    /// Relates `block` to the certified block, with the host's headers where needed.
    pub fn relate(&mut self, host: &dyn FinalityHost, block: BlockRef) -> Relation {
        self.walk_parents(block, |missing| host.get_header(&missing.hash).cloned().map(Arc::new))
    }

    /// Keeps those of a peer's `headers` that lie on the way down from `block`.
    pub fn import_path(&mut self, headers: &BTreeMap<BlockRef, &Arc<Header>>, block: BlockRef) {
        if self.headers.len() < MAX_HEADER_COUNT {
            self.walk_parents(block, |missing| headers.get(missing).map(|&header| header.clone()));
        }
    }

    fn walk_parents(&mut self, mut block: BlockRef, load: impl Fn(&BlockRef) -> Option<Arc<Header>>) -> Relation {
        let mut path = Vec::new();
        while block.height > self.certified.height {
            let parent_hash = match self.headers.get(&block) {
                Some(header) => header.parent_hash,
                None => match load(&block) {
                    None => return Relation::Unknown,
                    Some(header) if header.height != block.height => return Relation::Excluded,
                    Some(header) => self.headers.entry(block).or_insert(header).parent_hash,
                },
            };
            path.push(block);
            block = BlockRef { height: block.height - 1, hash: parent_hash };
        }
        if block == self.certified { Relation::Descendant(path) } else { Relation::Excluded }
    }
}
