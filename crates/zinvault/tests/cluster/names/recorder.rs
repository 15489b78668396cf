//! Runs operations on the keys of one bucket, and records what their clients are told.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Instant;

use reqwest::Method;

use super::checker::{Content, Effect, Operation};
use super::s3_client::build_s3_request;
use crate::harness::Devnet;
use crate::records_office::{build_client_command, write_file};

pub const BUCKET: &str = "records";
/// A read may lack what another process has acknowledged this recently.
const MAX_READ_LAG_MS: u64 = 2000;

/// A key's content with its ETag.
pub type Version = Option<(String, String)>;

pub struct Recorder<'a> {
    pub devnet: &'a Devnet,
    pub operations_by_key: Mutex<BTreeMap<String, Vec<Operation>>>,
    start_time: Instant,
}

impl<'a> Recorder<'a> {
    pub fn new(devnet: &'a Devnet) -> Self {
        build_s3_request(devnet, 0, Method::PUT, BUCKET, b"", None).send().unwrap().error_for_status().unwrap();
        Self { devnet, operations_by_key: Mutex::default(), start_time: Instant::now() }
    }

    fn read_clock(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64 + MAX_READ_LAG_MS
    }

    fn record_operation(&self, key: &str, start_ms: u64, is_answered: bool, effect: Effect) {
        let operation = Operation { start_ms, end_ms: is_answered.then(|| self.read_clock()), effect };
        self.operations_by_key.lock().unwrap().entry(key.to_owned()).or_default().push(operation);
    }

    pub fn count_acknowledged_changes(&self) -> usize {
        let is_change = |it: &&Operation| matches!(it.effect, Effect::Write(_) | Effect::Swap { .. });
        self.operations_by_key.lock().unwrap().values().flatten().filter(is_change).filter_map(|it| it.end_ms).count()
    }

    /// Returns `None` after an error.
    pub fn read_key(&self, gateway_index: usize, key: &str) -> Option<Version> {
        let (start_ms, path) = (self.read_clock() - MAX_READ_LAG_MS, format!("{BUCKET}/{key}"));
        let response = build_s3_request(self.devnet, gateway_index, Method::GET, &path, b"", None).send().ok()?;
        let etag = response.headers().get("etag").map(|etag| etag.to_str().unwrap().to_owned());
        let content = match response.status().as_u16() {
            200 => Some(response.text().ok()?),
            404 => None,
            _ => return None,
        };
        self.record_operation(key, start_ms, true, Effect::Read(content.clone()));
        Some(content.zip(etag))
    }

    /// Writes or deletes `key`, if it has the version `expected` where that is given. Returns the status.
    pub fn write_key(&self, gateway_index: usize, key: &str, new: Content, expected: Option<Version>) -> Option<u16> {
        let (method, body) = new.as_ref().map_or((Method::DELETE, ""), |text| (Method::PUT, text));
        let request =
            build_s3_request(self.devnet, gateway_index, method, &format!("{BUCKET}/{key}"), body.as_bytes(), None);
        let (request, effect) = match expected {
            None => (request, Effect::Write(new)),
            Some(None) => (request.header("if-none-match", "*"), Effect::Swap { expected: None, new }),
            Some(Some((text, etag))) => (request.header("if-match", etag), Effect::Swap { expected: Some(text), new }),
        };
        let (start_ms, result) = (self.read_clock(), request.send().map(|response| response.status().as_u16()));
        match (&result, effect) {
            (Ok(200 | 204), effect) => self.record_operation(key, start_ms, true, effect),
            (Ok(404 | 412), Effect::Swap { expected, .. }) => {
                self.record_operation(key, start_ms, true, Effect::FailedSwap { expected });
            }
            // A refused write must have no effect.
            (Ok(403 | 409), _) => {}
            (Err(error), _) if error.is_connect() => {}
            (Ok(503) | Err(_), effect) => self.record_operation(key, start_ms, false, effect),
            (Ok(status), effect) => panic!("{effect:?} has status {status}"),
        }
        result.ok()
    }

    /// Runs `put` on a file, which uses the log, or on a directory, which commits.
    pub fn put_key(&self, key: &str, text: String, is_directory: bool) {
        write_file(&self.devnet.get_path(&format!("{key}/{key}")), text.as_bytes());
        let suffix = if is_directory { String::new() } else { format!("/{key}") };
        let arguments = format!("put {key}{suffix} --as {BUCKET}{suffix}");
        let mut command = build_client_command(self.devnet, &self.devnet.cluster.clients[0].config, &arguments);
        let (start_ms, status) = (self.read_clock(), command.output().unwrap().status);
        self.record_operation(key, start_ms, status.success(), Effect::Write(Some(text)));
    }
}
