//! Flips bits throughout every stored format, as release 0.1.0 wrote it and as this release writes it.

#[cfg(target_os = "linux")]
mod bad_sectors;
mod chain;
mod foreign_files;
mod logs;
mod released_stores;
mod replica;

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use zinvault_ledger::genesis::Genesis;

/// Calls `check` for every `step`th byte of the file at `path`, with one bit of that byte inverted. Then restores it.
pub(crate) fn flip_bits(path: &Path, step: usize, mut check: impl FnMut(usize)) {
    let mut bytes = fs::read(path).unwrap();
    assert!(!bytes.is_empty());
    for (count, offset) in (0..bytes.len()).step_by(step).enumerate() {
        bytes[offset] ^= 1 << (count % 8);
        fs::write(path, &bytes).unwrap();
        check(offset);
        bytes[offset] ^= 1 << (count % 8);
    }
    fs::write(path, &bytes).unwrap();
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// Copies the files that a node of release 0.1.0 wrote.
fn copy_released_files() -> TempDir {
    copy_fixture("release-0.1.0")
}

fn copy_fixture(name: &str) -> TempDir {
    fn copy_directory(source: &Path, target: &Path) {
        fs::create_dir_all(target).unwrap();
        for path in list_paths(source) {
            let target = target.join(path.file_name().unwrap());
            if path.is_dir() { copy_directory(&path, &target) } else { fs::copy(path, target).map(drop).unwrap() }
        }
    }
    let directory = tempfile::tempdir().unwrap();
    copy_directory(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(name), directory.path());
    directory
}

fn read_genesis(directory: &Path) -> Genesis {
    Genesis::from_json(&fs::read_to_string(directory.join("genesis.json")).unwrap()).unwrap()
}
