//! Uploads at a fixed rate through the first gateway, whatever happens to it, and records each receipt.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use reqwest::StatusCode;
use serde_json::Value;

use crate::harness::{Devnet, generate_content, poll_until};

const UPLOADS_PER_TIME_UNIT: u32 = 6;
const RECEIPT_TIMEOUT_UNITS: u32 = 240;

pub struct Upload {
    pub content: Vec<u8>,
    pub receipt: Value,
    pub receipt_time: Instant,
}

pub struct Load {
    stop_sender: mpsc::Sender<()>,
    /// Uploads end when this is dropped, so that those of a failed test do not reach the next network on its ports.
    _owner: Arc<()>,
    generator: JoinHandle<Vec<JoinHandle<Upload>>>,
}

impl Load {
    pub fn start(devnet: &Devnet) -> Self {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let url = devnet.build_get("/v1/files").build().unwrap().url().clone();
        let request = devnet.http.post(url).bearer_auth(&devnet.cluster.clients[0].token);
        let time_unit = devnet.get_intervals(1);
        let owner = Arc::new(());
        let weak_owner = Arc::downgrade(&owner);
        let generator = thread::spawn(move || {
            let is_running = |_: &u64| {
                stop_receiver.recv_timeout(time_unit / UPLOADS_PER_TIME_UNIT) == Err(RecvTimeoutError::Timeout)
            };
            let start_upload = |seed: u64| {
                let size = if seed.is_multiple_of(50) { 1_500_000 } else { 1_000 + 37 * seed as usize % 30_000 };
                let (content, request) = (generate_content(1_000_000 + seed, size), request.try_clone().unwrap());
                let owner = weak_owner.clone();
                thread::spawn(move || upload_file(&owner, &request, content, time_unit * RECEIPT_TIMEOUT_UNITS))
            };
            (0..).take_while(is_running).map(start_upload).collect()
        });
        Self { stop_sender, _owner: owner, generator }
    }

    /// Stops the load, and returns all uploads in the order of their receipts.
    pub fn wait_for_receipts(self) -> Vec<Upload> {
        drop(self.stop_sender);
        let mut uploads: Vec<_> = self.generator.join().unwrap().into_iter().map(|it| it.join().unwrap()).collect();
        uploads.sort_by_key(|upload| upload.receipt_time);
        uploads
    }
}

fn upload_file(
    owner: &Weak<()>,
    request: &reqwest::blocking::RequestBuilder,
    content: Vec<u8>,
    timeout: Duration,
) -> Upload {
    let receipt = poll_until(timeout, || {
        if owner.strong_count() == 0 {
            return Some(Value::Null);
        }
        let response = request.try_clone().unwrap().body(content.clone()).send().ok()?;
        match response.status() {
            StatusCode::OK | StatusCode::CREATED => response.json().ok(),
            StatusCode::ACCEPTED | StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => None,
            status => panic!("an upload has status {status}: {}", response.text().unwrap()),
        }
    });
    let receipt = receipt.unwrap_or_else(|| panic!("file {} has no receipt", blake3::hash(&content)));
    Upload { content, receipt, receipt_time: Instant::now() }
}
