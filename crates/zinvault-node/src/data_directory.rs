//! Keeps a node off a `data_dir` whose disk is not mounted, or that belongs to another node.
//!
//! An empty `data_dir` on the expected file system is a lost disk, from which the node recovers.

use std::fs::File;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zinvault_fs::{create_leaf_directory, get_parent_directory, lock_path, replace_single_writer_file};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::{NetworkId, OperatorId};
use zinvault_store::chain::ValueFile;
use zinvault_store::replica::{ReplicaStore, ReplicaStoreConfig};

const IDENTITY_FILE_NAME: &str = "identity";

/// The node that a `data_dir` belongs to.
#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Identity {
    network_id: NetworkId,
    operator_id: OperatorId,
    key: PublicKey,
}

/// Where `data_dir` was at the last start. It is stored beside the signing mark, so it outlasts that disk.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Location {
    data_dir: PathBuf,
    mount_point: PathBuf,
}

impl Location {
    /// `data_directory` need not exist.
    fn find(data_directory: &Path) -> std::io::Result<Self> {
        let data_dir = std::path::absolute(data_directory)?;
        Ok(Self { mount_point: zinvault_fs::find_mount_point(&data_dir)?, data_dir })
    }
}

/// Resolves `..` and symbolic links in the absolute `path`. Components that do not exist are resolved lexically.
fn resolve_path(path: &Path) -> PathBuf {
    path.components().fold(PathBuf::new(), |mut resolved, component| {
        if component == Component::ParentDir {
            resolved.pop();
        } else {
            resolved.push(component);
        }
        resolved.canonicalize().unwrap_or(resolved)
    })
}

/// Creates `directory` unless its disk appears to be unmounted, and locks it. `record_path` has its [`Location`].
pub(crate) fn lock_data_directory(directory: &Path, record_path: &Path) -> Result<File> {
    let name = directory.display();
    let recorded: Option<Location> =
        std::fs::read(record_path).ok().and_then(|json| serde_json::from_slice(&json).ok());
    let location = Location::find(directory).with_context(|| format!("cannot inspect data_dir {name}"))?;
    if let Some(recorded) = recorded.as_ref().filter(|_| !directory.join(IDENTITY_FILE_NAME).exists()) {
        ensure!(
            resolve_path(&recorded.data_dir) != resolve_path(&location.data_dir)
                || location.mount_point.starts_with(&recorded.mount_point),
            "data_dir {name} has no data, and is no longer on the file system at {}; mount that disk, or delete {} if \
             the disk is lost",
            recorded.mount_point.display(),
            record_path.display()
        );
        let parent = get_parent_directory(directory);
        ensure!(
            !parent.read_dir().is_ok_and(|mut entries| entries.next().is_none()),
            "data_dir {name} does not exist, and {} is empty; mount its disk, or create data_dir if the disk is lost",
            parent.display()
        );
    }
    create_leaf_directory(directory).with_context(|| format!("cannot create data_dir {name}"))?;
    let lock = lock_path(directory).with_context(|| format!("cannot lock data_dir {name}"))?;
    if recorded.as_ref() != Some(&location)
        && let Ok(json) = serde_json::to_vec(&location)
        && let Err(error) = replace_single_writer_file(record_path, &json)
    {
        tracing::warn!(%error, path = %record_path.display(), "cannot record the mount point of data_dir");
    }
    Ok(lock)
}

/// Opens the replicas in the locked `directory` and marks it as this node's. Fails if it is another node's.
pub(crate) fn open_own_replicas(directory: &Path, key: PublicKey, config: ReplicaStoreConfig) -> Result<ReplicaStore> {
    let (ReplicaStoreConfig { network_id, operator_id, .. }, name) = (config.clone(), directory.display());
    let (mut file, stored) = ValueFile::<Identity>::open(&directory.join(IDENTITY_FILE_NAME))?;
    // Under the same key, another `operator_id` may correct a configuration. The copies decide that below.
    if let Some(Identity { operator_id: found, key: found_key, .. }) = stored
        && found != operator_id
        && found_key != key
    {
        bail!(
            "data_dir {name} belongs to operator {found}, but this node is {operator_id}; correct data_dir, or after a \
             key rotation set operator_id = \"{found}\""
        );
    }
    let (replicas, identity) = (ReplicaStore::open(config)?, Identity { network_id, operator_id, key });
    if stored.as_ref() != Some(&identity) {
        ensure!(
            !replicas.has_foreign_copies(),
            "data_dir {name} holds copies that operator {operator_id} did not seal for network {network_id}; correct \
             data_dir or genesis, or after a key rotation set operator_id"
        );
        // A node must start on a full disk. The next start repeats the check.
        if let Err(error) = file.write_value(&identity) {
            tracing::warn!(%error, "cannot mark data_dir as this node's");
        }
    }
    Ok(replicas)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use zinvault_store::replica::test_utils::{SealedFile, build_config};

    use super::*;

    #[test]
    fn unmounted_disk_is_refused_and_a_lost_one_is_not() {
        let root = tempfile::tempdir().unwrap();
        let (disk, directory) = (root.path().join("disk"), root.path().join("disk/data"));
        let get_error =
            || lock_data_directory(&directory, &root.path().join("key.mount")).err().map(|error| format!("{error:#}"));
        assert!(get_error().unwrap().contains("mounted") && !disk.exists());
        fs::create_dir(&disk).unwrap();
        assert_eq!(get_error(), None, "first start");

        fs::remove_dir(&directory).unwrap();
        assert!(get_error().unwrap().contains("is empty") && !directory.exists());
        fs::create_dir(disk.join("lost+found")).unwrap();
        assert_eq!(get_error(), None, "new file system");

        let location = Location { data_dir: directory.clone(), mount_point: directory.clone() };
        fs::write(root.path().join("key.mount"), serde_json::to_vec(&location).unwrap()).unwrap();
        assert!(get_error().unwrap().contains("no longer on the file system"));
        fs::remove_file(root.path().join("key.mount")).unwrap();
        assert_eq!(get_error(), None, "confirmed loss");
    }

    #[test]
    fn unmounted_disk_is_refused_under_every_spelling_of_its_path() {
        let temporary = tempfile::tempdir().unwrap();
        let root = temporary.path().canonicalize().unwrap();
        fs::create_dir_all(root.join("disk/other")).unwrap();
        std::os::unix::fs::symlink(root.join("disk/other"), root.join("link")).unwrap();
        let lock = |path: &str| lock_data_directory(&root.join(path), &root.join("key.mount"));
        let spellings = ["disk/data", "disk/other/../data", "link/../data"];
        for recorded in spellings.into_iter().chain(["deleted/../disk/data"]) {
            let json = serde_json::json!({ "data_dir": root.join(recorded), "mount_point": root.join("disk") });
            fs::write(root.join("key.mount"), json.to_string()).unwrap();
            for current in spellings {
                let is_refused = lock(current).is_err_and(|error| error.to_string().contains("no longer on the file"));
                assert!(is_refused, "recorded {recorded}, current {current}");
            }
        }
        lock("disk/other").expect("another data_dir is accepted");
    }

    #[test]
    fn directory_of_another_node_is_refused_even_without_its_identity_file() {
        let root = tempfile::tempdir().unwrap();
        let open = |network_byte, operator_byte| {
            let (network_id, operator_id) = (zinvault_seal::Hash([network_byte; 32]), OperatorId([operator_byte; 32]));
            let config = ReplicaStoreConfig { network_id, operator_id, ..build_config(root.path(), 0) };
            open_own_replicas(root.path(), PublicKey(operator_id.0), config).map_err(|error| error.to_string())
        };
        let mut writer = open(0, 0).unwrap().begin_version(1, None).unwrap();
        SealedFile::new(1, 100, 1).append_to(&mut writer);
        writer.commit().unwrap();
        assert!(open(0, 1).err().unwrap().contains("belongs to operator"));
        assert!(open(1, 0).err().unwrap().contains("for network"));

        fs::remove_file(root.path().join(IDENTITY_FILE_NAME)).unwrap();
        assert!([open(0, 1), open(1, 0)].into_iter().all(|result| result.err().unwrap().contains("did not seal")));
        assert_eq!(open(0, 0).unwrap().list_volumes(), [1]);
    }
}
