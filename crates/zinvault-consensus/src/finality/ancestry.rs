//! Parent links above the certified block, and the latest certified headers.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::Height;

use super::interface::FinalityHost;

/// Headers from peers are dropped while this many are held. The host's headers are not limited.
const MAX_HEADER_COUNT: usize = 4096;
/// The number of certified headers against which a late certificate or an old lock is compared.
pub(super) const HISTORY_LENGTH: usize = 128;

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

/// How a block compares with the certified chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Comparison {
    /// The certified block or an ancestor.
    Certified,
    Descendant,
    Conflicting,
    /// Above the certified block, with a header on the way missing.
    Incomparable,
    /// Below the headers that are kept.
    TooOld,
}

/// The headers that link vote targets to the certified block.
///
/// A vote is counted by hash links alone, so it still counts when its fork has been pruned or never downloaded.
#[derive(Debug)]
pub(super) struct Ancestry {
    certified: BlockRef,
    headers: BTreeMap<BlockRef, Arc<Header>>,
    /// Consecutive headers that end at the certified block.
    history: BTreeMap<Height, Arc<Header>>,
}

impl Ancestry {
    /// `final_headers` are consecutive and end at `certified`.
    pub fn new(certified: BlockRef, final_headers: Vec<Header>) -> Self {
        let latest_headers = final_headers.into_iter().rev().take(HISTORY_LENGTH);
        let history = latest_headers.map(|header| (header.height, Arc::new(header))).collect();
        Self { certified, headers: BTreeMap::new(), history }
    }

    pub fn certified(&self) -> BlockRef {
        self.certified
    }

    /// Certifies `path`, which comes from [`Relation::Descendant`].
    pub fn certify_path(&mut self, path: &[BlockRef]) {
        for block in path.iter().rev() {
            self.history.extend(self.headers.remove(block).map(|header| (block.height, header)));
            self.certified = *block;
        }
        while self.history.len() > HISTORY_LENGTH {
            self.history.pop_first();
        }
        self.headers.retain(|block, _| block.height > self.certified.height);
    }

    /// Returns the block of the certified chain at `height`, if that is kept.
    pub fn get_certified_block(&self, height: Height) -> Option<BlockRef> {
        if height >= self.certified.height {
            return (height == self.certified.height).then_some(self.certified);
        }
        Some(BlockRef { height, hash: self.history.get(&(height + 1))?.parent_hash })
    }

    pub fn get_header(&self, block: &BlockRef) -> Option<&Arc<Header>> {
        let is_certified = self.get_certified_block(block.height) == Some(*block);
        if is_certified { self.history.get(&block.height) } else { self.headers.get(block) }
    }

    /// Lists the kept headers from `block` down to the one above `base_height`.
    pub fn list_headers(&self, block: BlockRef, base_height: Height) -> impl Iterator<Item = &Arc<Header>> {
        let get_parent =
            |header: &&Arc<Header>| self.get_header(&BlockRef { height: header.height - 1, hash: header.parent_hash });
        std::iter::successors(self.get_header(&block), get_parent).take_while(move |header| header.height > base_height)
    }

    /// Collects the kept headers from each of `targets` down to the height of the certified block, on any fork.
    pub fn collect_uncertified_headers(&self, targets: impl Iterator<Item = BlockRef>) -> Vec<Arc<Header>> {
        let mut headers = BTreeMap::new();
        for mut block in targets {
            while let Some(header) = self.headers.get(&block)
                && headers.insert(block, header.clone()).is_none()
            {
                block = BlockRef { height: block.height - 1, hash: header.parent_hash };
            }
        }
        headers.into_values().collect()
    }

    pub fn compare_block(&mut self, host: &dyn FinalityHost, block: BlockRef) -> Comparison {
        if block.height <= self.certified.height {
            return match self.get_certified_block(block.height) {
                Some(certified) if certified == block => Comparison::Certified,
                Some(_) => Comparison::Conflicting,
                None => Comparison::TooOld,
            };
        }
        match self.relate(host, block) {
            Relation::Descendant(_) => Comparison::Descendant,
            Relation::Excluded => Comparison::Conflicting,
            Relation::Unknown => Comparison::Incomparable,
        }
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
