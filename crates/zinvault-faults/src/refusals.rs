//! A client whose uploads are refused (402, 429) and fail (410): its account is nearly empty, and its gateway has a
//! low limit. It abandons most such files, which must cost nothing, and sends the others again after a deposit.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;

use crate::api::{Api, Upload};
use crate::cluster::{ClientInfo, Cluster, run_command};
use crate::faults::GATEWAY_COUNT;
use crate::history::{Event, Process};

/// The gateway after those of the other clients.
pub const LIMITED_GATEWAY: usize = GATEWAY_COUNT;
const FILE_SIZE: usize = 10_000;
/// The price of five files, which is more than a round sends again and less than the gateway accepts.
const DEPOSIT_CREDITS: u64 = 100_000;
/// One account may use half of this limit.
const MAX_PENDING_UPLOADS: usize = 16;
const BURST_UPLOAD_COUNT: usize = 14;
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// An account that exists only at [`LIMITED_GATEWAY`], and has only the credits that the runner deposits.
pub struct LimitedAccount {
    /// The index in `ClusterInfo::clients`, after all others.
    pub index: usize,
    public_key: String,
    binary: PathBuf,
    directory: PathBuf,
}

impl LimitedAccount {
    /// Generates a key in `directory`, and restarts [`LIMITED_GATEWAY`] with that account and a low limit.
    pub fn configure_gateway(cluster: &mut Cluster, binary: &Path, directory: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Key {
            public_key: String,
            account_id: String,
        }
        let directory = directory.canonicalize()?;
        let (key_path, token) = (directory.join("limited-account.key"), "limited".to_owned());
        let output = run_command(Command::new(binary).args(["key", "generate", "--json"]).arg(&key_path))?;
        let Key { public_key, account_id } = serde_json::from_slice(&output)?;
        let gateway = &cluster.info.gateways[LIMITED_GATEWAY];
        let config = format!(
            "listen = {:?}\ngenesis = {:?}\ndata_dir = {:?}\nlimits.max_pending_uploads = {MAX_PENDING_UPLOADS}\n\
             accounts = [{{ token = {token:?}, key_file = {key_path:?} }}]\n",
            gateway.get_address(),
            cluster.info.genesis,
            directory.join("limited-gateway"),
        );
        fs::write(gateway.find_config_path()?, config)?;
        cluster.kill_processes(&[Process::Gateway(LIMITED_GATEWAY)])?;
        cluster.restart_processes(&[Process::Gateway(LIMITED_GATEWAY)], &[])?;
        let clients = &mut cluster.info.clients;
        clients.push(ClientInfo { account_id, token, config: clients[0].config.clone(), gateway: LIMITED_GATEWAY });
        Ok(Self { index: clients.len() - 1, public_key, binary: binary.to_owned(), directory })
    }

    /// Returns once the deposit is final.
    fn submit_deposit(&self, api: &Api, sequence: u64) -> Result<()> {
        let path = self.directory.join(format!("deposit-{sequence}.json"));
        if !path.exists() {
            let mut command = Command::new(&self.binary);
            command.args(["deposit", "sign", "--reference=fault-runner", "--account-key", &self.public_key]);
            command.args([format!("--sequence={sequence}"), format!("--amount={DEPOSIT_CREDITS}")]);
            command.arg("--treasury-key").arg(&api.info.treasury_key).arg("--genesis").arg(&api.info.genesis);
            run_command(command.arg("--output").arg(&path))?;
        }
        let config = &api.info.clients[self.index].config;
        run_command(Command::new(&self.binary).args(["deposit", "submit", "--config"]).arg(config).arg(path)).map(drop)
    }
}

/// The client of a [`LimitedAccount`]. Its methods return `None` if the run is finished before they are.
pub struct LimitedClient<'a> {
    pub api: &'a Api<'a>,
    pub account: &'a LimitedAccount,
    pub have_faults_ended: &'a AtomicBool,
    pub is_finished: &'a AtomicBool,
    pub record_saved_upload: &'a dyn Fn(Upload),
}

impl LimitedClient<'_> {
    /// Repeats until the faults end: deposit, send one file of each kind of failure again, and overspend in a burst.
    pub fn run_rounds(&self, mut rng: ChaCha8Rng) -> Option<()> {
        let mut draw_upload = || Upload::new(self.account.index, LIMITED_GATEWAY, rng.random(), FILE_SIZE);
        let mut failures_by_status = BTreeMap::new();
        for sequence in 0.. {
            self.deposit_credits(sequence)?;
            self.resend_uploads(
                [402, 410, 429].iter().filter_map(|status| failures_by_status.remove(status)).collect(),
            )?;
            if self.have_faults_ended.load(SeqCst) {
                break;
            }
            // The second burst finds the account empty.
            for upload_count in [BURST_UPLOAD_COUNT, 2] {
                let uploads: Vec<_> = (0..upload_count).map(|_| draw_upload()).collect();
                let statuses: Option<Vec<_>> =
                    uploads.iter().map(|upload| self.send_until(upload, &[202, 402, 429])).collect();
                for (upload, status) in uploads.into_iter().zip(statuses?) {
                    let status = if status == 202 { self.wait_for_result(&upload)? } else { status };
                    failures_by_status.insert(status, upload);
                }
            }
        }
        Some(())
    }

    fn poll_until<T>(&self, mut get_result: impl FnMut() -> Option<T>) -> Option<T> {
        while !self.is_finished.load(SeqCst) {
            match get_result() {
                None => sleep(POLL_INTERVAL),
                result => return result,
            }
        }
        None
    }

    fn get_account_id(&self) -> String {
        self.api.info.clients[self.account.index].account_id.clone()
    }

    fn deposit_credits(&self, sequence: u64) -> Option<()> {
        let old_balance = self.poll_until(|| self.api.record_balance(self.account.index))?;
        self.poll_until(|| {
            // The command may fail although the deposit is credited, so only the balance decides.
            if let Err(error) = self.account.submit_deposit(self.api, sequence) {
                let (url, message) = ("zinvault deposit".to_owned(), format!("{error:#}"));
                self.api.recorder.record_event(Event::Diagnostic { url, status: 0, message });
            }
            self.api.record_balance(self.account.index).filter(|&balance| balance > old_balance)
        })?;
        self.api.recorder.record_event(Event::Deposit { account_id: self.get_account_id(), amount: DEPOSIT_CREDITS });
        Some(())
    }

    fn resend_uploads(&self, uploads: Vec<Upload>) -> Option<()> {
        for upload in &uploads {
            self.api
                .recorder
                .record_event(Event::Resend { account_id: self.get_account_id(), file_id: upload.file_id.clone() });
            self.send_until(upload, &[202, 402])?;
        }
        uploads.iter().try_for_each(|upload| self.wait_for_result(upload).map(drop))
    }

    fn send_until(&self, upload: &Upload, final_statuses: &[u16]) -> Option<u16> {
        self.poll_until(|| Some(self.api.send_upload(upload)).filter(|status| final_statuses.contains(status)))
    }

    fn wait_for_result(&self, upload: &Upload) -> Option<u16> {
        let status = self.poll_until(|| {
            Some(self.api.poll_receipt(LIMITED_GATEWAY, upload)).filter(|status| matches!(status, 200 | 404 | 410))
        })?;
        if status == 200 {
            (self.record_saved_upload)(upload.clone());
        }
        Some(status)
    }
}
