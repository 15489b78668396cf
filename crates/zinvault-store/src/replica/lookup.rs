//! The look-up file of a volume: the metadata of its newest version in pages, so that one read needs no replay of the log.
//!
//! It is derived data, and is never synced. It holds only for the exact log file that it was written from. A header frame
//! lists the pages, each of which is a frame. It also has the Merkle root of each page of deals and of stripes, so a path
//! needs one page.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io::{BufReader, Seek};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::rc::Rc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::codec;
use zinvault_ledger::deal::VolumePrefix;
use zinvault_seal::Hash;
use zinvault_seal::merkle::{self, MerkleTree};

use super::deals::StoredDeal;
use super::extent::Extent;
use super::files::VolumeFiles;
use super::read::VersionLayout;
use super::version::StoredVersion;
use super::volume::StoredVolume;
use crate::durable::{append_frame, read_frame};
use crate::{StoreError, StoreResult};

/// Both are powers of two, so each page is a subtree.
const PAGE_DEAL_COUNT: usize = 64;
const PAGE_STRIPE_COUNT: usize = 128;
const PAGE_EXTENT_COUNT: usize = 64;
/// No page is longer.
const MAX_PAGE_LENGTH: u64 = 1 << 16;

/// Identifies the content of a log file. An append changes its length, and a replacement its inode.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LogStamp {
    pub length: u64,
    inode: u64,
    modified_time: (i64, i64),
}

impl LogStamp {
    pub fn read(files: &VolumeFiles) -> Option<Self> {
        let log = std::fs::metadata(files.get_log().path).ok()?;
        Some(Self { length: log.len(), inode: log.ino(), modified_time: (log.mtime(), log.mtime_nsec()) })
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Page {
    /// The offset after the header.
    offset: u64,
    length: u32,
    /// The position at which the page's last deal or extent ends.
    end_position: u64,
    /// Zero for extents.
    root: Hash,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    log_stamp: LogStamp,
    root: Hash,
    chunk_count: u64,
    prefix: VolumePrefix,
    /// [`StoredVolume::proven_chunk_count`], unless the volume has another version or a refresh copy.
    settled_chunk_count: Option<u64>,
    deal_pages: Vec<Page>,
    extent_pages: Vec<Page>,
    stripe_pages: Vec<Page>,
}

/// The index and the items of the page that was read last.
type PageCache<T> = RefCell<Option<(usize, Rc<Vec<T>>)>>;

pub(super) struct LookupFile {
    files: VolumeFiles,
    file: File,
    header: Header,
    header_length: u64,
    deals: PageCache<StoredDeal>,
    extents: PageCache<Extent>,
    stripes: PageCache<Hash>,
    /// Whether a page could not be read.
    pub is_damaged: Cell<bool>,
}

/// `describe_page` returns a page's `end_position` and `root`.
fn append_pages<T: BorshSerialize>(
    bytes: &mut Vec<u8>,
    items: impl Iterator<Item = T>,
    page_length: usize,
    describe_page: impl Fn(&[T]) -> (u64, Hash),
) -> Vec<Page> {
    let append_page = |items: &[T]| {
        let (offset, (end_position, root)) = (bytes.len(), describe_page(items));
        append_frame(bytes, &codec::encode(items));
        Page { offset: offset as u64, length: (bytes.len() - offset) as u32, end_position, root }
    };
    Vec::from_iter(items).chunks(page_length).map(append_page).collect()
}

fn list_deal_leaves(deals: &[StoredDeal]) -> impl Iterator<Item = Hash> {
    deals.iter().map(|deal| deal.entry.compute_leaf())
}

/// Builds the path of the leaf at `leaf_index` of `leaves`, which are those of the page at `page_index`.
fn build_path(
    pages: &[Page],
    page_index: usize,
    leaves: impl Iterator<Item = Hash>,
    leaf_index: usize,
) -> Option<Vec<Hash>> {
    let mut path = MerkleTree::from_iter(leaves).build_path(leaf_index as u64)?;
    path.extend(MerkleTree::from_iter(pages.iter().map(|page| page.root)).build_path(page_index as u64)?);
    Some(path)
}

impl LookupFile {
    /// Replaces the file by one for the newest version of `volume`, whose log has `log_stamp`.
    pub fn write(volume: &StoredVolume, log_stamp: LogStamp) -> StoreResult<()> {
        let Some(version) = volume.versions().last() else { return Ok(()) };
        let bytes = encode_file(volume, version, log_stamp);
        // An open reader keeps the old file, so it never mixes the two.
        let file = volume.files.get_lookup();
        file.remove()?;
        std::fs::write(&file.path, bytes).or_else(|_| file.remove())
    }

    /// Returns `None` unless the file has an intact header and belongs to the present log.
    pub fn open(files: VolumeFiles) -> Option<Self> {
        let file = files.get_lookup().open().ok()?;
        let mut reader = BufReader::with_capacity(16 << 10, &file);
        let payload = read_frame(&mut reader, file.metadata().ok()?.len() as usize).ok()??;
        let (header_length, header) =
            (reader.stream_position().ok()?, codec::decode::<Header>(&payload, payload.len()).ok()?);
        let (deals, extents, stripes, is_damaged) = Default::default();
        (LogStamp::read(&files)? == header.log_stamp).then_some(Self {
            files,
            file,
            header,
            header_length,
            deals,
            extents,
            stripes,
            is_damaged,
        })
    }

    /// Returns the position up to which the volume has all receipt proofs, if it has nothing besides this version.
    pub fn get_settled_chunk_count(&self) -> Option<u64> {
        self.header.settled_chunk_count
    }

    fn report_damage(&self) -> StoreError {
        self.is_damaged.set(true);
        StoreError::InvalidArgument(format!("the look-up file of volume {} is damaged", self.files.volume_id))
    }

    fn read_page<T: BorshDeserialize>(
        &self,
        pages: &[Page],
        index: usize,
        cache: &PageCache<T>,
    ) -> StoreResult<Rc<Vec<T>>> {
        if let Some((_, items)) = cache.borrow().as_ref().filter(|(cached_index, _)| *cached_index == index) {
            return Ok(items.clone());
        }
        let read_items = || {
            let page = pages.get(index).filter(|page| u64::from(page.length) <= MAX_PAGE_LENGTH)?;
            let mut bytes = vec![0; page.length as usize];
            self.file.read_exact_at(&mut bytes, self.header_length.checked_add(page.offset)?).ok()?;
            codec::decode::<Vec<T>>(&read_frame(&mut &bytes[..], bytes.len()).ok()??, bytes.len()).ok()
        };
        let items = Rc::new(read_items().ok_or_else(|| self.report_damage())?);
        cache.replace(Some((index, items.clone())));
        Ok(items)
    }

    fn read_deal_page(&self, index: usize) -> StoreResult<Rc<Vec<StoredDeal>>> {
        self.read_page(&self.header.deal_pages, index, &self.deals)
    }

    fn read_stripe_page(&self, stripe_index: u64) -> StoreResult<Rc<Vec<Hash>>> {
        self.read_page(&self.header.stripe_pages, stripe_index as usize / PAGE_STRIPE_COUNT, &self.stripes)
    }
}

fn encode_file(volume: &StoredVolume, version: &StoredVersion, log_stamp: LogStamp) -> Vec<u8> {
    let (mut pages, deals) = (Vec::new(), version.deals());
    let stripes = (0..version.stripes.leaf_count()).map(|index| version.stripes.get_leaf(index));
    let header = Header {
        log_stamp,
        root: version.root(),
        chunk_count: version.chunk_count(),
        prefix: deals.get_prefix(deals.deal_count()).unwrap_or_default(),
        settled_chunk_count: (volume.versions().len() == 1 && !volume.has_refresh())
            .then(|| volume.proven_chunk_count()),
        deal_pages: append_pages(&mut pages, deals.stored.iter().copied(), PAGE_DEAL_COUNT, |deals| {
            (deals[deals.len() - 1].entry.end_chunk(), merkle::compute_root(list_deal_leaves(deals)))
        }),
        extent_pages: append_pages(&mut pages, version.extents.iter().copied(), PAGE_EXTENT_COUNT, |extents| {
            (extents[extents.len() - 1].end_position(), Hash::ZERO)
        }),
        stripe_pages: append_pages(&mut pages, stripes, PAGE_STRIPE_COUNT, |it| {
            (0, merkle::compute_root(it.iter().copied()))
        }),
    };
    let mut bytes = Vec::new();
    append_frame(&mut bytes, &codec::encode(&header));
    [bytes, pages].concat()
}

impl VersionLayout for LookupFile {
    fn get_files(&self) -> &VolumeFiles {
        &self.files
    }

    fn get_root(&self) -> Hash {
        self.header.root
    }

    fn get_chunk_count(&self) -> u64 {
        self.header.chunk_count
    }

    /// It knows no shorter prefix than the whole.
    fn has_prefix(&self, prefix: &VolumePrefix) -> bool {
        self.header.prefix == *prefix
    }

    fn read_deal(&self, deal_index: u32) -> StoreResult<Option<StoredDeal>> {
        if deal_index >= self.header.prefix.deal_count {
            return Ok(None);
        }
        let deals = self.read_deal_page(deal_index as usize / PAGE_DEAL_COUNT)?;
        Ok(deals.get(deal_index as usize % PAGE_DEAL_COUNT).copied())
    }

    fn find_deal_index(&self, position: u64) -> StoreResult<u32> {
        let page_index = self.header.deal_pages.partition_point(|page| page.end_position <= position);
        if page_index == self.header.deal_pages.len() {
            return Ok(self.header.prefix.deal_count);
        }
        let index = self.read_deal_page(page_index)?.partition_point(|deal| deal.entry.end_chunk() <= position);
        Ok((page_index * PAGE_DEAL_COUNT + index) as u32)
    }

    fn build_deal_path(&self, deal_index: u32, deal_count: u32) -> StoreResult<Option<Vec<Hash>>> {
        if deal_count != self.header.prefix.deal_count || deal_index >= deal_count {
            return Ok(None);
        }
        let (page_index, index) = (deal_index as usize / PAGE_DEAL_COUNT, deal_index as usize % PAGE_DEAL_COUNT);
        let deals = self.read_deal_page(page_index)?;
        Ok(build_path(&self.header.deal_pages, page_index, list_deal_leaves(&deals), index))
    }

    fn read_extents(&self, Range { start, end }: Range<u64>) -> StoreResult<Vec<Extent>> {
        let (pages, mut extents) = (&self.header.extent_pages, Vec::new());
        for page_index in pages.partition_point(|page| page.end_position <= start)..pages.len() {
            let page = self.read_page(pages, page_index, &self.extents)?;
            let overlapping = page.iter().filter(|it| it.first_position.max(start) < it.end_position().min(end));
            extents.extend(overlapping.map(|extent| extent.clip(start, end)));
            if pages[page_index].end_position >= end {
                break;
            }
        }
        Ok(extents)
    }

    fn read_stripe_hash(&self, stripe_index: u64) -> StoreResult<Hash> {
        let stripes = self.read_stripe_page(stripe_index)?;
        stripes.get(stripe_index as usize % PAGE_STRIPE_COUNT).copied().ok_or_else(|| self.report_damage())
    }

    fn build_stripe_path(&self, stripe_index: u64) -> StoreResult<Vec<Hash>> {
        let (page_index, index) =
            (stripe_index as usize / PAGE_STRIPE_COUNT, stripe_index as usize % PAGE_STRIPE_COUNT);
        let stripes = self.read_stripe_page(stripe_index)?;
        build_path(&self.header.stripe_pages, page_index, stripes.iter().copied(), index)
            .ok_or_else(|| self.report_damage())
    }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::chunk_proof::ReplicaVersion;

    use super::super::test_utils::{SealedFile, open_store};
    use super::super::{DEFAULT_CACHE_BYTES, ReplicaStore};
    use super::*;

    /// Appends files of several sizes under changing salts, which fill more than one page of each kind.
    fn append_files(store: &ReplicaStore, file_count: usize) -> ReplicaVersion {
        let sizes = [0, 1, 1_024, 3_000, 70_000, 2_000, 100_000];
        let files = Vec::from_iter((0..).zip(sizes).map(|(index, size)| SealedFile::new(index.into(), size, index)));
        let base = store.get_volume(0).unwrap().and_then(|volume| volume.versions().last().cloned());
        let mut writer = store.begin_version(0, base.as_deref()).unwrap();
        files.iter().cycle().take(file_count).for_each(|file| file.append_to(&mut writer));
        let version = writer.commit().unwrap();
        let prefix = version.deals().get_prefix(version.deals().deal_count()).unwrap();
        ReplicaVersion { replica_root: version.root(), sealed_chunk_count: version.chunk_count(), prefix }
    }

    /// Compares the proofs and segments of a newly opened store with `expected`'s, and returns whether it loaded the log.
    fn check_reads(directory: &std::path::Path, recorded: &ReplicaVersion, expected: &StoredVersion) -> bool {
        let (store, deal_count) = (open_store(directory, DEFAULT_CACHE_BYTES), recorded.prefix.deal_count);
        let last_position = recorded.sealed_chunk_count - 1;
        let positions = Vec::from_iter((0..last_position).step_by(61).chain([last_position]));
        let proofs = store.build_chunk_proofs(0, recorded, &positions).unwrap();
        assert_eq!(proofs, Some(expected.build_chunk_proofs(deal_count, &positions).unwrap()));
        for deal_index in 0..deal_count {
            let segment = store.read_version(0, |version| version.read_segment(deal_index, 0).map(Some)).unwrap();
            assert_eq!(segment, Some(expected.read_segment(deal_index, 0).unwrap()));
        }
        store.cache.contains_volume(0)
    }

    #[test]
    fn reads_need_no_log_replay_unless_the_lookup_file_is_missing_damaged_or_outdated() {
        let directory = tempfile::tempdir().unwrap();
        let (directory, store) = (directory.path(), open_store(directory.path(), DEFAULT_CACHE_BYTES));
        let recorded = append_files(&store, 400);
        let expected = store.find_version(0, &recorded).unwrap().unwrap();
        let count_replays = |recorded, expected| (0..2).filter(|_| check_reads(directory, recorded, expected)).count();
        assert_eq!(count_replays(&recorded, &expected), 1);
        assert!(open_store(directory, DEFAULT_CACHE_BYTES).is_settled_copy(0, &recorded, 0));
        assert!(!open_store(directory, DEFAULT_CACHE_BYTES).is_settled_copy(0, &recorded, 1));

        let path = store.get_files(0).get_lookup().path;
        let length = path.metadata().unwrap().len() as usize;
        for offset in [20, length / 2, length - 1] {
            let mut bytes = std::fs::read(&path).unwrap();
            bytes[offset] ^= 1;
            std::fs::write(&path, bytes).unwrap();
            assert_eq!(count_replays(&recorded, &expected), 1);
        }

        let extended = append_files(&store, 3);
        let newest = store.find_version(0, &extended).unwrap().unwrap();
        assert_eq!(count_replays(&extended, &newest), 1);
        assert_eq!(count_replays(&recorded, &expected), 2);
        assert!(!open_store(directory, DEFAULT_CACHE_BYTES).is_settled_copy(0, &extended, 0));

        store.get_files(0).get_log().remove().unwrap();
        assert!(!open_store(directory, DEFAULT_CACHE_BYTES).has_version(0, &extended).unwrap());
        store.remove_volume(0).unwrap();
        assert!(!path.exists());
    }

    #[test]
    fn damaged_chunk_is_reported_through_the_lookup_file() {
        let directory = tempfile::tempdir().unwrap();
        let recorded = append_files(&open_store(directory.path(), DEFAULT_CACHE_BYTES), 400);
        assert!(open_store(directory.path(), DEFAULT_CACHE_BYTES).has_version(0, &recorded).unwrap());
        let store = open_store(directory.path(), DEFAULT_CACHE_BYTES);
        store.get_files(0).get_pack(0).write_at(0, &[1; 4_096]).unwrap();
        assert!(matches!(store.build_chunk_proofs(0, &recorded, &[3]), Err(StoreError::Damaged { .. })));
        assert_eq!(store.take_damaged_volumes(), [0].into());
    }
}
