//! Reads the deals of a staged file of either kind, in either format version.

use std::fs::File;
use std::path::Path;

use zinvault_fs::append_log::{Integrity, LogWriter, scan_log};
use zinvault_fs::version1::{decode_frame, decode_with_correction};
use zinvault_ledger::codec;
use zinvault_ledger::deal::Deal;

use crate::{IoContext, StoreError, StoreResult};

/// In version 1, each file's bytes follow one plain frame of this length.
const VERSION1_FRAME_LENGTH: usize = 129;

pub(super) struct RecoveredDeals {
    /// Each deal with the offset of its content, which is not verified yet.
    pub deals: Vec<(Deal, u64)>,
    pub integrity: Integrity,
    /// `None` for a file of version 1.
    pub writer: Option<LogWriter>,
}

impl RecoveredDeals {
    /// `is_shared` tells a log of small files from a large file.
    pub fn read(path: &Path, file: &File, is_shared: bool) -> StoreResult<Self> {
        let scan = scan_log(path, file).with_path("read", path)?;
        let recovered = if scan.is_recognized {
            let deals =
                scan.records.iter().map(|record| Ok((decode_deal(path, &record.payload)?, record.content.start)));
            Self { deals: deals.collect::<StoreResult<_>>()?, integrity: scan.integrity, writer: Some(scan.writer) }
        } else {
            Self::read_version1(path, file, is_shared)?
        };
        recovered.integrity.log_fault(path);
        Ok(recovered)
    }

    fn read_version1(path: &Path, file: &File, is_shared: bool) -> StoreResult<Self> {
        let file_length = file.metadata().with_path("inspect", path)?.len();
        let (mut deals, mut integrity, mut offset) = (Vec::new(), Integrity::Intact, 0u64);
        while (is_shared || deals.is_empty()) && offset.saturating_add(VERSION1_FRAME_LENGTH as u64) <= file_length {
            let mut frame = [0; VERSION1_FRAME_LENGTH];
            zinvault_fs::read_skipping_bad_sectors(path, file, &mut frame, offset).with_path("read", path)?;
            let Some(payload) = decode_with_correction(&mut frame, VERSION1_FRAME_LENGTH, &mut integrity, decode_frame)
            else {
                integrity = Integrity::RecordsLost;
                break;
            };
            let (deal, content_offset) = (decode_deal(path, &payload)?, offset + VERSION1_FRAME_LENGTH as u64);
            deals.push((deal, content_offset));
            offset = content_offset.saturating_add(deal.size);
        }
        Ok(Self { deals, integrity, writer: None })
    }
}

fn decode_deal(path: &Path, payload: &[u8]) -> StoreResult<Deal> {
    codec::decode(payload, payload.len()).map_err(|error| StoreError::corrupt(path, error))
}
