//! The history: what clients sent and received, and which faults were active, as JSON lines.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A process of the network, by its index in `cluster.json`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Process {
    Node(usize),
    Gateway(usize),
}

/// The network's constants, which the checks need.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Setup {
    pub confirmation_depth: u64,
    pub block_interval_ms: u64,
    pub operator_ids: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Replica {
    pub operator_id: String,
    /// A file's status has none.
    #[serde(default)]
    pub replica_root: String,
}

/// A receipt without its proofs.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub file_id: String,
    pub size: u64,
    pub sha256: String,
    pub account_id: String,
    pub price: u64,
    pub block_height: u64,
    pub block_hash: String,
    pub replicas: Vec<Replica>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Record {
    Deal {
        file_id: String,
        account_id: String,
        price: u64,
        volume_id: u32,
    },
    CatalogEntry {
        file_id: String,
        account_id: String,
        price: u64,
        volume_id: u32,
    },
    Seal {
        operator_id: String,
        volume_id: u32,
        replica_root: String,
    },
    /// Refunds the volume's last `deal_count` deals and catalog entries.
    DealsReleased {
        volume_id: u32,
        deal_count: usize,
    },
    #[serde(other)]
    Other,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Ticket {
    pub kind: String,
    pub file_id: String,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Block {
    pub height: u64,
    pub hash: String,
    pub parent_hash: Option<String>,
    pub protocol_version: Option<u8>,
    pub depth: u64,
    pub finalized: bool,
    pub pruned: bool,
    pub ticket: Option<Ticket>,
    pub records: Vec<Record>,
}

/// One observation. A `status` is the HTTP status, or 0 if the connection failed or the body was cut short.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Setup(Setup),
    /// For readers of the history; no check uses it.
    Fault(String),
    /// Recorded before a kill or a pause, and after the process answers again.
    Availability {
        process: Process,
        is_up: bool,
    },
    /// The node's disk was emptied or rolled back.
    DataLoss {
        node: usize,
    },
    /// A process exited without a signal from the runner, or did not answer after its start.
    ProcessFailure {
        process: Process,
        reason: String,
    },
    FaultsEnded,
    /// Recorded once the balance includes it.
    Deposit {
        account_id: String,
        amount: u64,
    },
    /// A refused or failed file is about to be sent again, and the balance covers its price.
    Resend {
        account_id: String,
        file_id: String,
    },
    Upload {
        gateway: usize,
        account_id: String,
        file_id: String,
        sha256: String,
        size: u64,
        status: u16,
    },
    /// A file that no client sent starts as the files of a catalog do.
    CatalogFile {
        file_id: String,
    },
    ReceiptPoll {
        gateway: usize,
        account_id: String,
        file_id: String,
        status: u16,
    },
    Receipt(Receipt),
    /// The result of `zinvault verify`.
    Verification {
        account_id: String,
        file_id: String,
        error: Option<String>,
    },
    /// `received_hash` covers the bytes that arrived, and `expected_hash` the bytes that should have.
    Read {
        gateway: usize,
        file_id: String,
        range: Option<(usize, usize)>,
        status: u16,
        expected_hash: String,
        received_hash: String,
    },
    FileStatus {
        gateway: usize,
        file_id: String,
        status: u16,
        is_saved: bool,
        replicas: Vec<Replica>,
    },
    Balance {
        account_id: String,
        balance: u64,
    },
    Block {
        node: usize,
        block: Block,
    },
    /// The body of an error response or the text of a connection error; no check uses it.
    Diagnostic {
        url: String,
        status: u16,
        message: String,
    },
    /// A successful response whose body lacks a documented field.
    MalformedResponse {
        url: String,
        message: String,
    },
}

/// An event with the Unix times of its request and its response.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Entry {
    pub start_ms: u64,
    pub end_ms: u64,
    pub event: Event,
}

/// Returns Unix time, so that entries can be matched with the nodes' logs.
pub fn get_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as u64)
}

/// Appends entries to the history file, in the order of their `end_ms`.
pub struct Recorder(Mutex<File>);

impl Recorder {
    pub fn create_file(path: &Path) -> Result<Self> {
        Ok(Self(Mutex::new(File::create(path).with_context(|| format!("cannot create {}", path.display()))?)))
    }

    /// Panics if the write fails, because an incomplete history cannot be checked.
    pub fn record_response(&self, start_ms: u64, event: Event) {
        let mut file = self.0.lock();
        let mut line = serde_json::to_vec(&Entry { start_ms, end_ms: get_time_ms(), event }).expect("entry is JSON");
        line.push(b'\n');
        file.write_all(&line).expect("cannot append to the history file");
    }

    pub fn record_event(&self, event: Event) {
        self.record_response(get_time_ms(), event);
    }
}

pub fn read_history(path: &Path) -> Result<Vec<Entry>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    BufReader::new(file).lines().map(|line| Ok(serde_json::from_str(&line?)?)).collect()
}
