//! A deposit and a withdrawal that the old binary made as the third client. Protocol version 1 lists neither.

use std::path::{Path, PathBuf};
use std::process::Command;

use crate::harness::{Devnet, parse_success, run_command, run_failing_command};

pub struct Transfers {
    config: PathBuf,
    signature_path: PathBuf,
    balance: u64,
}

impl Transfers {
    pub fn make_transfers(devnet: &Devnet, old_binary: &Path) -> Self {
        let (config, signature_path) = (devnet.cluster.clients[2].config.clone(), devnet.get_path("deposit.json"));
        let key = run_command(&[&"key", &"show", &config.with_extension("key")]).remove(0);
        let build_old_command = |arguments: &str| {
            let mut command = Command::new(old_binary);
            command.arg("--json").args(arguments.split(' '));
            command
        };
        let mut signing = build_old_command("deposit sign --sequence=0 --amount=5 --reference=wire");
        signing.args(["--account-key", key["public_key"].as_str().unwrap(), "--output"]).arg(&signature_path);
        signing.arg("--treasury-key").arg(&devnet.cluster.treasury_key).arg("--genesis").arg(&devnet.cluster.genesis);
        parse_success(signing.output().unwrap());
        parse_success(build_old_command("deposit submit --config").arg(&config).arg(&signature_path).output().unwrap());
        let withdrawal = build_old_command("withdraw 7 --reference=bank --config").arg(&config).output().unwrap();
        let balance = parse_success(withdrawal)[0]["balance"].as_u64().unwrap();
        Self { config, signature_path, balance }
    }

    pub fn assert_not_repeated(&self) {
        let message = run_failing_command(&[&"deposit", &"submit", &self.signature_path, &"--config", &self.config]);
        assert!(message.contains("is already credited"), "{message}");
        let result = run_command(&[&"withdraw", &"7", &"--reference=bank", &"--config", &self.config]).remove(0);
        assert_eq!((&result["already_applied"], &result["balance"]), (&true.into(), &self.balance.into()));
    }
}
