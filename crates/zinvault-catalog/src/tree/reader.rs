//! Reads a catalog's files through a cache on disk, and its blocks through a cache in memory.
//!
//! Cached files are immutable, encrypted and checked at each read, so processes share them without a lock or a sync.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hashlink::LruCache;
use parking_lot::Mutex;
use zinvault_client::{ClientError, run_blocking};
use zinvault_fs::{DEFAULT_MODE, create_temporary_file, list_own_files};
use zinvault_ledger::Hash;
use zinvault_ledger::ids::FileId;

use super::block::{Block, BlockPointer, decrypt_value};
use super::{Head, Run};
use crate::{CatalogStore, build_read_error};

const MAX_CACHED_BLOCKS: usize = 512;
const DOWNLOAD_LOCK_COUNT: usize = 32;
/// Another process may need a file that is not in this one's head yet.
const MIN_UNUSED_FILE_AGE: Duration = Duration::from_secs(600);

pub struct BlockReader {
    store: Arc<dyn CatalogStore>,
    directory: PathBuf,
    blocks: Mutex<LruCache<Hash, Arc<Block>>>,
    /// Selected by file id, so that concurrent readers download a file once.
    download_locks: [tokio::sync::Mutex<()>; DOWNLOAD_LOCK_COUNT],
    download_errors: Mutex<HashMap<FileId, ClientError>>,
}

fn read_cached_block(path: &Path, pointer: &BlockPointer) -> io::Result<Block> {
    let mut bytes = vec![0; pointer.length as usize];
    File::open(path)?.read_exact_at(&mut bytes, pointer.offset.into())?;
    decrypt_value(&pointer.key, bytes)
}

impl BlockReader {
    pub fn new(store: Arc<dyn CatalogStore>, directory: PathBuf) -> Self {
        let blocks = Mutex::new(LruCache::new(MAX_CACHED_BLOCKS));
        Self { store, directory, blocks, download_locks: Default::default(), download_errors: Mutex::default() }
    }

    /// Allows another download of the files that have failed.
    pub fn clear_errors(&self) {
        self.download_errors.lock().clear();
    }

    pub async fn read_file(&self, file_id: FileId) -> Result<Bytes, ClientError> {
        let path = self.get_path(&file_id);
        let read_cached_file = move || std::fs::read(path).ok().filter(|bytes| file_id == blake3::hash(bytes).into());
        match run_blocking(read_cached_file).await {
            Some(bytes) => Ok(bytes.into()),
            None => self.download_file(file_id).await,
        }
    }

    pub(super) async fn read_block(&self, pointer: BlockPointer) -> Result<Arc<Block>, ClientError> {
        if let Some(block) = self.blocks.lock().get(&pointer.key) {
            return Ok(block.clone());
        }
        let block = Arc::new(Box::pin(self.load_block(pointer)).await?);
        self.blocks.lock().insert(pointer.key, block.clone());
        Ok(block)
    }

    async fn load_block(&self, pointer: BlockPointer) -> Result<Block, ClientError> {
        let file_id = pointer.file_id.unwrap_or_default();
        let read_from_disk = || {
            let path = self.get_path(&file_id);
            run_blocking(move || read_cached_block(&path, &pointer))
        };
        if let Ok(block) = read_from_disk().await {
            return Ok(block);
        }
        let _guard = self.download_locks[usize::from(file_id.0[0]) % DOWNLOAD_LOCK_COUNT].lock().await;
        if let Ok(block) = read_from_disk().await {
            return Ok(block);
        }
        let (file, offset) = (self.download_file(file_id).await?, pointer.offset as usize);
        let bytes = file.get(offset..offset + pointer.length as usize).unwrap_or_default();
        decrypt_value(&pointer.key, bytes.to_vec()).map_err(|error| build_read_error(file_id, error))
    }

    async fn download_file(&self, file_id: FileId) -> Result<Bytes, ClientError> {
        if let Some(error) = self.download_errors.lock().get(&file_id) {
            return Err(error.clone());
        }
        let result = self.store.read_file(file_id).await;
        match &result {
            Ok(bytes) => self.cache_file(file_id, bytes.clone()).await,
            Err(error) => drop(self.download_errors.lock().insert(file_id, error.clone())),
        }
        result
    }

    pub async fn cache_file(&self, file_id: FileId, bytes: Bytes) {
        let path = self.get_path(&file_id);
        let write_file = move || -> io::Result<()> {
            let mut file = create_temporary_file(&path, DEFAULT_MODE)?;
            file.write_all(&bytes)?;
            Ok(file.into_temp_path().persist(&path)?)
        };
        if let Err(error) = run_blocking(write_file).await {
            tracing::warn!(%error, directory = ?self.directory, "cannot cache a catalog file");
        }
    }

    /// Lists the parts of `run` before the one that has its root.
    pub async fn list_earlier_parts(&self, run: &Run) -> Result<Vec<FileId>, ClientError> {
        if run.part_count > 1
            && let Block::Branch(parts) = &*self.read_block(run.root).await?
        {
            return Ok(parts.iter().filter_map(|(_, pointer)| pointer.file_id).collect());
        }
        Ok(Vec::new())
    }

    /// Deletes the cached files that neither `head` nor the files in `other_ids` need.
    pub async fn remove_unused_files(&self, head: &Head, other_ids: Vec<FileId>) -> io::Result<()> {
        let mut used_ids = HashSet::<FileId>::from_iter(other_ids);
        for run in head.list_runs().chain(head.merges.iter().filter_map(|merge| merge.output)).collect::<Vec<_>>() {
            used_ids.extend(run.root.file_id);
            let path = self.get_path(&run.root.file_id.unwrap_or_default());
            if let Ok(Block::Branch(children)) = run_blocking(move || read_cached_block(&path, &run.root)).await {
                used_ids.extend(children.iter().filter_map(|(_, pointer)| pointer.file_id));
            }
        }
        let directory = self.directory.clone();
        run_blocking(move || {
            for (file_id, path) in list_own_files(&directory, |name| name.parse::<FileId>().ok())? {
                let age = path.metadata()?.modified()?.elapsed().unwrap_or_default();
                if !used_ids.contains(&file_id) && age > MIN_UNUSED_FILE_AGE {
                    std::fs::remove_file(path)?;
                }
            }
            Ok(())
        })
        .await
    }

    fn get_path(&self, file_id: &FileId) -> PathBuf {
        self.directory.join(file_id.to_string())
    }
}
