//! What an office stored with the old binary, as the second client.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

use crate::harness::{Devnet, generate_content, list_files, parse_success, run_command};

/// A catalog entry that keeps the 37 paths of the directory `tree` has this size, or 30 bytes less if `tree` is marked.
const MAX_KEEPING_ENTRY_BYTES: u64 = 88 + 37 * 21 + 30;

pub struct Office {
    tree: PathBuf,
    config: PathBuf,
    checkpoint: PathBuf,
    standalone_receipt: PathBuf,
    /// The lines of `put`.
    files: Vec<Value>,
    balance: Value,
}

impl Office {
    pub fn store_files(devnet: &Devnet, old_binary: &Path) -> Self {
        let (tree, config) = (devnet.get_path("tree"), devnet.cluster.clients[1].config.clone());
        let run_old_client = |arguments: &[&dyn AsRef<OsStr>]| {
            parse_success(
                Command::new(old_binary).args(arguments).args(["--json", "--config"]).arg(&config).output().unwrap(),
            )
        };
        std::fs::create_dir(&tree).unwrap();
        for size in (2_000..2_030).chain([0, 1, 1_023, 1_024, 1_025, 280_000, 5_000_000]) {
            std::fs::write(tree.join(format!("size {size}")), generate_content(size as u64, size)).unwrap();
        }
        let mut files = run_old_client(&[&"put", &tree, &"--receipt-dir", &devnet.get_path("receipts")]);
        files.retain(|line| line["receipt_path"].is_string());
        let (checkpoint, standalone_receipt) = (devnet.get_path("checkpoint.json"), devnet.get_path("receipt.json"));
        run_old_client(&[&"checkpoint", &"--output", &checkpoint]);
        run_old_client(&[
            &"export-receipt",
            &files[0]["receipt_path"].as_str().unwrap(),
            &"--output",
            &standalone_receipt,
        ]);
        let balance = run_old_client(&[&"balance"])[0]["balance"].clone();
        Self { tree, config, checkpoint, standalone_receipt, files, balance }
    }

    /// Checks the receipts, the checkpoint, the manifest, the key and the balance with the new binary.
    pub fn assert_intact(&self, devnet: &Devnet) {
        let Self { tree, config, checkpoint, .. } = self;
        let genesis = &devnet.cluster.genesis;
        for file in &self.files {
            let [receipt, path] = ["receipt_path", "path"].map(|key| file[key].as_str().unwrap());
            run_command(&[&"verify", &receipt, &"--genesis", genesis, &"--file", &path]);
        }
        for file in self.files.iter().step_by(6) {
            let file_id = file["file_id"].as_str().unwrap();
            run_command(&[&"audit", &file_id, &"--config", config]);
            assert!(!run_command(&[&"history", &file_id, &"--config", config]).is_empty());
        }
        let new_checkpoint = devnet.get_path("new-checkpoint.json");
        run_command(&[&"checkpoint", &"--output", &new_checkpoint, &"--config", config]);
        for checkpoint in [checkpoint, &new_checkpoint] {
            run_command(&[&"verify", &self.standalone_receipt, &"--genesis", genesis, &"--checkpoint", checkpoint]);
        }

        let output_directory = devnet.get_path("restored");
        run_command(&[
            &"restore",
            &"--output",
            &output_directory,
            &"--receipt-dir",
            &devnet.get_path("restored-receipts"),
            &"--config",
            config,
        ]);
        let restored_files = list_files(&output_directory);
        assert_eq!([restored_files.len(), self.files.len()], [list_files(tree).len(); 2]);
        for path in restored_files {
            let original = std::fs::read(tree.join(path.file_name().unwrap())).unwrap();
            assert!(std::fs::read(&path).unwrap() == original, "{} differs", path.display());
        }
        let get_balance = || run_command(&[&"balance", &"--config", config])[0]["balance"].clone();
        let receipt_directory = devnet.get_path("new-receipts");
        let quote =
            &run_command(&[&"put", tree, &"--dry-run", &"--receipt-dir", &receipt_directory, &"--config", config])[0];
        assert!(quote["new_file_count"] == 0 && quote["price"] == quote["manifest_price"], "{quote}");
        let parameters = zinvault_client::read_genesis(genesis).unwrap().parameters;
        let entry_price = quote["price"].as_u64().unwrap();
        assert!(entry_price <= parameters.compute_entry_price(MAX_KEEPING_ENTRY_BYTES, false), "{quote}");
        let list_versions = || run_command(&[&"ls", &"--versions", &"--config", config]);
        let old_versions = list_versions();
        run_command(&[&"put", tree, &"--receipt-dir", &receipt_directory, &"--config", config]);
        assert_eq!(list_versions(), old_versions, "storing the same tree again changes no version");
        let balance = self.balance.as_u64().unwrap() - entry_price;
        assert_eq!(get_balance(), balance, "storing the same tree again costs only one entry");
        std::fs::write(tree.join("new"), "stored after the upgrade").unwrap();
        run_command(&[&"put", tree, &"--receipt-dir", &devnet.get_path("receipts"), &"--config", config]);
        assert!(get_balance().as_u64() < Some(balance));
        assert_eq!(run_command(&[&"ls", &"--config", config]).len(), self.files.len() + 1);
    }
}
