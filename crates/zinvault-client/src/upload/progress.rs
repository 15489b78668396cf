//! The stages between the start of an upload and its receipt.

use serde::Serialize;
use zinvault_ledger::ids::REPLICA_COUNT;

use super::stages::Stage;

/// How far an upload has come. It rests on operators' hints, and a reorg or a resend moves it back.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(tag = "stage", rename_all = "snake_case")]
pub enum Progress {
    /// No holders have acknowledged the bytes yet.
    #[default]
    Sending,
    /// Three holders have the bytes on disk.
    Sent,
    /// The deal is in a block.
    Recorded,
    /// Some holders' seal records are in blocks.
    Sealed { replica_count: u8 },
    /// The block with the last seal record is under `depth` others.
    Buried { depth: u16, confirmation_depth: u16 },
}

impl std::fmt::Display for Progress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Sending => write!(formatter, "sending"),
            Self::Sent => write!(formatter, "sent"),
            Self::Recorded => write!(formatter, "recorded"),
            Self::Sealed { replica_count } => write!(formatter, "sealed {replica_count}/{REPLICA_COUNT}"),
            Self::Buried { depth, confirmation_depth } => write!(formatter, "buried {depth}/{confirmation_depth}"),
        }
    }
}

/// Receives each change of one upload's progress.
pub trait ProgressObserver: Send + Sync {
    /// Runs under a lock that all uploads share, so it must not block or call the client.
    fn report_progress(&self, progress: Progress);

    /// Runs under the same lock when `stage` and all earlier ones have ended. A resend ends them again.
    fn report_finished_stage(&self, _stage: Stage) {}

    /// Runs a few times a second while a large file is sent. `sent_length` may fall if the file is sent again.
    fn report_sent_length(&self, _sent_length: u64) {}
}

impl<F: Fn(Progress) + Send + Sync> ProgressObserver for F {
    fn report_progress(&self, progress: Progress) {
        self(progress);
    }
}
