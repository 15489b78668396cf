//! A BagIt bag is validated before it is paid for, and is restored with its empty directories and modification times.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::harness::*;

/// Lists every path below `directory`, with the modification time of a file.
fn list_tree(directory: &Path) -> Vec<(PathBuf, Option<SystemTime>)> {
    let describe_entry = |entry: walkdir::DirEntry| {
        let time = entry.file_type().is_file().then(|| entry.metadata().unwrap().modified().unwrap());
        (entry.path().strip_prefix(directory).unwrap().to_owned(), time)
    };
    walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().map(Result::unwrap).map(describe_entry).collect()
}

#[test]
fn only_a_valid_bag_is_stored_and_it_is_restored_unchanged() {
    let devnet = Devnet::start("--operators 4");
    let (config, bag, receipts) =
        (&devnet.cluster.clients[0].config, devnet.get_path("bag"), devnet.get_path("receipts"));
    for name in ["data/empty/nested", "data/replaced", "data/scans"] {
        std::fs::create_dir_all(bag.join(name)).unwrap();
    }
    let mut manifest = String::new();
    for (name, size, time) in [
        ("data/deed.pdf", 100, UNIX_EPOCH - Duration::from_millis(86_400_500)),
        ("data/scans/1.tiff", 3_000_000, UNIX_EPOCH + Duration::new(1_000_000_000, 123_456_789)),
    ] {
        let content = generate_content(1, size);
        manifest += &format!("{}  {name}\n", zinvault_client::FileDigest::from_bytes(&content).sha256);
        std::fs::write(bag.join(name), content).unwrap();
        std::fs::File::open(bag.join(name)).unwrap().set_modified(time).unwrap();
    }
    std::fs::write(bag.join("bagit.txt"), "BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n").unwrap();
    let build_put = |path: &Path| build_command(&[&"put", &path, &"--config", config, &"--receipt-dir", &receipts]);

    std::fs::write(bag.join("manifest-sha256.txt"), format!("{}{}", "0".repeat(64), &manifest[64..])).unwrap();
    let (balance, output) = (devnet.get_balance(), build_put(&bag).arg("--bagit").output().unwrap());
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("data/deed.pdf"));

    std::fs::write(bag.join("manifest-sha256.txt"), manifest).unwrap();
    let quote = parse_success(build_put(&bag).args(["--bagit", "--dry-run"]).output().unwrap()).remove(0);
    assert_eq!(parse_success(build_put(&bag).arg("--bagit").output().unwrap()).len(), 4);
    let is_charged = || balance - devnet.get_balance() == quote["price"].as_u64().unwrap();
    wait_until("only the valid bag is charged, at its quote", devnet.get_intervals(30), is_charged);
    let restore_tree = |name: &str, path: &str| {
        run_command(&[
            &"restore",
            &path,
            &"--output",
            &devnet.get_path(name),
            &"--config",
            config,
            &"--receipt-dir",
            &receipts,
        ]);
        list_tree(&devnet.get_path(name).join(path))
    };
    assert_eq!(restore_tree("first", "bag"), list_tree(&bag));
    assert_eq!(restore_tree("part", "bag/data/empty"), list_tree(&bag.join("data/empty")));

    std::fs::remove_dir(bag.join("data/replaced")).unwrap();
    std::fs::write(bag.join("data/replaced"), "a file").unwrap();
    parse_success(build_put(&bag).output().unwrap());
    assert_eq!(restore_tree("second", "bag"), list_tree(&bag));

    std::fs::remove_file(bag.join("data/replaced")).unwrap();
    let output = build_put(&bag).arg("--bagit").output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("bag/data/replaced"));
}
