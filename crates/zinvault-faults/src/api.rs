//! Requests to gateways and nodes. Each one is recorded in the history.

use std::collections::BTreeMap;
use std::fs;
use std::io::Read;
use std::path::PathBuf;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use ureq::{Agent, Body, http};

use crate::cluster::ClusterInfo;
use crate::history::{Block, Event, Receipt, Record, Recorder, Replica, get_time_ms};

/// A file whose content is derived from `content_seed`, with the account and the gateway that upload it.
#[derive(Debug, Clone)]
pub struct Upload {
    pub account: usize,
    pub gateway: usize,
    pub file_id: String,
    pub size: usize,
    content_seed: u64,
}

impl Upload {
    pub fn new(account: usize, gateway: usize, content_seed: u64, size: usize) -> Self {
        let upload = Self { account, gateway, file_id: String::new(), size, content_seed };
        Self { file_id: hash_bytes(&upload.generate_content()), ..upload }
    }

    fn generate_content(&self) -> Vec<u8> {
        let mut content = vec![0; self.size];
        blake3::Hasher::new().update(&self.content_seed.to_le_bytes()).finalize_xof().fill(&mut content);
        content
    }
}

fn hash_bytes(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_string()
}

struct Response {
    url: String,
    /// The status line's code, or 0 if none arrived.
    head_status: u16,
    /// As `head_status`, but also 0 if the body was cut short.
    status: u16,
    body: Vec<u8>,
}

pub struct Api<'a> {
    pub info: ClusterInfo,
    pub recorder: &'a Recorder,
    /// Every receipt that arrived, with the file that has its HTTP body.
    pub receipts: Mutex<Vec<(Receipt, PathBuf)>>,
    /// For each file in an upload or a block, whether a client sent it.
    is_sent_by_file: Mutex<BTreeMap<String, bool>>,
    receipt_directory: PathBuf,
    agent: Agent,
}

impl<'a> Api<'a> {
    pub fn new(info: ClusterInfo, recorder: &'a Recorder, receipt_directory: PathBuf) -> Self {
        let config = Agent::config_builder().http_status_as_error(false).proxy(None).max_redirects(0);
        let agent = config.timeout_global(Some(Duration::from_secs(30))).max_idle_connections(64).build().into();
        Self { info, recorder, receipts: Mutex::default(), is_sent_by_file: Mutex::default(), receipt_directory, agent }
    }

    fn read_response(&self, url: String, result: Result<http::Response<Body>, ureq::Error>) -> Response {
        let mut body = Vec::new();
        let head_status = result.as_ref().map_or(0, |response| response.status().as_u16());
        let error = result.and_then(|response| Ok(response.into_body().into_reader().read_to_end(&mut body)?)).err();
        let status = if error.is_some() { 0 } else { head_status };
        if !(200..300).contains(&status) && url.contains("/v1/files") {
            let message = error.map_or_else(|| String::from_utf8_lossy(&body).into(), |error| error.to_string());
            self.recorder.record_event(Event::Diagnostic { url: url.clone(), status, message });
        }
        Response { url, head_status, status, body }
    }

    fn send_get(&self, url: String, headers: impl IntoIterator<Item = (&'static str, String)>) -> Response {
        let request =
            headers.into_iter().fold(self.agent.get(&url), |request, (name, value)| request.header(name, value));
        self.read_response(url, request.call())
    }

    fn parse_success<T: DeserializeOwned>(&self, response: &Response) -> Option<T> {
        let record_error = |error: &serde_json::Error| {
            self.recorder
                .record_event(Event::MalformedResponse { url: response.url.clone(), message: error.to_string() });
        };
        matches!(response.status, 200 | 201)
            .then(|| serde_json::from_slice(&response.body).inspect_err(record_error).ok())?
    }

    fn build_authorization(&self, account: usize) -> (&'static str, String) {
        ("Authorization", format!("Bearer {}", self.info.clients[account].token))
    }

    fn build_file_url(&self, gateway: usize, upload: &Upload, suffix: &str) -> String {
        format!("{}/v1/files/{}{suffix}", self.info.gateways[gateway].url, upload.file_id)
    }

    fn save_receipt(&self, response: &Response) {
        if let Some(receipt) = self.parse_success::<Receipt>(response) {
            let mut receipts = self.receipts.lock();
            let path = self.receipt_directory.join(format!("{}-{}.json", receipt.file_id, receipts.len()));
            fs::write(&path, &response.body).expect("cannot write to the receipt directory");
            self.recorder.record_event(Event::Receipt(receipt.clone()));
            receipts.push((receipt, path));
        }
    }

    /// Sends the file without waiting for its receipt, and returns the status.
    pub fn send_upload(&self, upload: &Upload) -> u16 {
        let (start_ms, content, gateway) = (get_time_ms(), upload.generate_content(), upload.gateway);
        let url = format!("{}/v1/files?wait=false", self.info.gateways[gateway].url);
        self.is_sent_by_file.lock().insert(upload.file_id.clone(), true);
        let (name, value) = self.build_authorization(upload.account);
        let result = self.agent.post(&url).header(name, value).send(&content[..]);
        let response = self.read_response(url, result);
        let (account_id, file_id) = (self.info.clients[upload.account].account_id.clone(), upload.file_id.clone());
        let (sha256, size, status) = (format!("{:x}", Sha256::digest(&content)), upload.size as u64, response.status);
        self.recorder.record_response(start_ms, Event::Upload { gateway, account_id, file_id, sha256, size, status });
        self.save_receipt(&response);
        status
    }

    /// Asks `gateway` for the receipt, and returns the status.
    pub fn poll_receipt(&self, gateway: usize, upload: &Upload) -> u16 {
        let (start_ms, account_id) = (get_time_ms(), self.info.clients[upload.account].account_id.clone());
        let response =
            self.send_get(self.build_file_url(gateway, upload, &format!("/receipt?account_id={account_id}")), None);
        let (file_id, status) = (upload.file_id.clone(), response.status);
        self.recorder.record_response(start_ms, Event::ReceiptPoll { gateway, account_id, file_id, status });
        self.save_receipt(&response);
        status
    }

    /// Reads the file or its inclusive byte `range`, and returns whether the whole response arrived.
    pub fn read_file(&self, gateway: usize, upload: &Upload, range: Option<(usize, usize)>) -> bool {
        let (start_ms, content) = (get_time_ms(), upload.generate_content());
        let header = range.map(|(first, last)| ("Range", format!("bytes={first}-{last}")));
        // The gateway's cache would hide a lost file. Half of the ranges, which show no file to be readable, may use it.
        let bypass_header = range.is_none_or(|(first, _)| first % 2 == 1).then(|| ("Cache-Control", "no-cache".into()));
        let Response { head_status, status, body, .. } =
            self.send_get(self.build_file_url(gateway, upload, ""), header.into_iter().chain(bypass_header));
        let received = if matches!(head_status, 200 | 206) { &body[..] } else { &[] };
        let mut expected = range.map_or(&content[..], |(first, last)| &content[first..=last]);
        let is_complete = matches!(status, 200 | 206);
        if !is_complete {
            expected = &expected[..received.len().min(expected.len())];
        }
        let (file_id, expected_hash, received_hash) =
            (upload.file_id.clone(), hash_bytes(expected), hash_bytes(received));
        self.recorder
            .record_response(start_ms, Event::Read { gateway, file_id, range, status, expected_hash, received_hash });
        is_complete
    }

    /// Returns the copies in the file's status, or none after an error.
    pub fn get_replicas(&self, gateway: usize, upload: &Upload) -> Vec<Replica> {
        #[derive(Default, Deserialize)]
        struct FileStatus {
            state: String,
            replicas: Vec<Replica>,
        }
        let start_ms = get_time_ms();
        let response = self.send_get(self.build_file_url(gateway, upload, "/status"), None);
        let FileStatus { state, replicas } = self.parse_success(&response).unwrap_or_default();
        let (file_id, status, is_saved) = (upload.file_id.clone(), response.status, state == "saved");
        let event = Event::FileStatus { gateway, file_id, status, is_saved, replicas: replicas.clone() };
        self.recorder.record_response(start_ms, event);
        replicas
    }

    /// Records and returns the account's balance, if its gateway answers.
    pub fn record_balance(&self, account: usize) -> Option<u64> {
        #[derive(Deserialize)]
        struct Account {
            account_id: String,
            balance: u64,
        }
        let url = format!("{}/v1/account", self.info.gateways[self.info.clients[account].gateway].url);
        let response = self.send_get(url, Some(self.build_authorization(account)));
        let Account { account_id, balance } = self.parse_success(&response)?;
        self.recorder.record_event(Event::Balance { account_id, balance });
        Some(balance)
    }

    /// Lists the files in the recorded blocks that no client sent.
    pub fn list_unsent_files(&self) -> Vec<String> {
        self.is_sent_by_file
            .lock()
            .iter()
            .filter(|(_, is_sent)| !**is_sent)
            .map(|(file_id, _)| file_id.clone())
            .collect()
    }

    /// Records the file if it belongs to a catalog. Returns `false` if it cannot be read yet.
    pub fn classify_file(&self, file_id: &str) -> bool {
        let response = self.send_get(format!("{}/v1/files/{file_id}", self.info.gateways[0].url), None);
        if response.status == 200 && response.body.starts_with(b"zinvault-catalog/") {
            self.recorder.record_event(Event::CatalogFile { file_id: file_id.to_owned() });
        }
        matches!(response.status, 200 | 404)
    }

    pub fn get_tip_height(&self, node: usize) -> Option<u64> {
        let response = self.send_get(format!("{}/v1/status", self.info.nodes[node].process.url), None);
        self.parse_success::<serde_json::Value>(&response)?["tip_height"].as_u64()
    }

    /// Records the node's block at `height`, and returns its depth.
    pub fn record_block(&self, node: usize, height: u64) -> Option<u64> {
        let start_ms = get_time_ms();
        let response = self.send_get(format!("{}/v1/blocks/{height}", self.info.nodes[node].process.url), None);
        let block: Block = self.parse_success(&response)?;
        for record in &block.records {
            if let Record::Deal { file_id, .. } = record {
                self.is_sent_by_file.lock().entry(file_id.clone()).or_default();
            }
        }
        let depth = block.depth;
        self.recorder.record_response(start_ms, Event::Block { node, block });
        Some(depth)
    }
}
