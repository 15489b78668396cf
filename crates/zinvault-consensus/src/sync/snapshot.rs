//! Downloads a state snapshot and verifies it against a finality certificate.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, Cursor, Read};

use zinvault_ledger::ids::Height;
use zinvault_ledger::light::ChainProofError;
use zinvault_ledger::state::{SnapshotError, State, verify_snapshot_length};

use zinvault_ledger::version::is_live;

use super::download::{Progress, Stage};
use super::proofs::is_dropped_by_restart;
use super::settling::compute_wait_ms;
use super::{SyncContext, Synchronizer};
use crate::action::PeerId;
use crate::message::{Message, MessageError, Request, SnapshotInfo, TARGET_MESSAGE_LENGTH};
use crate::storage::Snapshot;

/// A snapshot is held in memory before it can be verified. One peer's claim suffices for this length.
const MAX_UNCONFIRMED_LENGTH: u64 = 1 << 30;
/// What the limit gains with each day of the network's age: five times the growth at 2,000 uploads a minute.
const MAX_DAILY_GROWTH: u64 = 6 << 20;
const DAY_MS: u64 = 86_400_000;
/// The declined claims that double the accepted length.
const CLAIMS_PER_DOUBLING: usize = 4;
/// The total timeout grows with the length up to this factor.
const MAX_TIMEOUT_FACTOR: u64 = 64;
/// The number of parts that are requested at a time.
const MAX_AWAITED_PART_COUNT: usize = 4;
const PART_LENGTH: u64 = TARGET_MESSAGE_LENGTH as u64;

#[derive(Debug)]
pub(super) struct SnapshotDownload {
    pub start_ms: u64,
    info: SnapshotInfo,
    parts_by_offset: BTreeMap<u64, Vec<u8>>,
    awaited_requests: BTreeSet<Request>,
    next_offset: u64,
}

/// Reads consecutive parts and frees each at its end, so that the state replaces its encoding in memory.
struct PartReader(VecDeque<Cursor<Vec<u8>>>);

impl Read for PartReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(part) = self.0.front_mut() else { return Ok(0) };
        let length = part.read(buffer)?;
        if part.position() == part.get_ref().len() as u64 {
            self.0.pop_front();
        }
        Ok(length)
    }
}

impl SnapshotDownload {
    pub fn compute_timeout_factor(&self) -> u64 {
        self.info.length.div_ceil(MAX_UNCONFIRMED_LENGTH).min(MAX_TIMEOUT_FACTOR)
    }

    pub fn is_awaited(&self, request: &Request) -> bool {
        self.awaited_requests.contains(request)
    }

    fn height(&self) -> Height {
        self.info.anchor.proof.header.height
    }
}

/// Computes the longest acceptable snapshot of a block with the certified age `age_ms`. Peers take turns, so a shorter
/// snapshot is tried before the limit rises. No claim lowers it, and none raises it beyond what the age allows.
fn compute_max_length(age_ms: u64, declined_count: usize) -> u64 {
    let doubling_count = (declined_count / CLAIMS_PER_DOUBLING).min(32);
    (MAX_UNCONFIRMED_LENGTH << doubling_count).min(MAX_UNCONFIRMED_LENGTH + age_ms / DAY_MS * MAX_DAILY_GROWTH)
}

impl Synchronizer {
    pub(super) fn start_snapshot_download(
        &mut self,
        context: &mut SyncContext,
        peer: PeerId,
        info: &SnapshotInfo,
    ) -> Result<Progress, MessageError> {
        let proof = &info.anchor.proof;
        let target = proof.certificate.target;
        if target.height <= context.finalized_height() || !is_live(proof.header.protocol_version) {
            return Ok(Progress::Failed);
        }
        match self.verify_anchor_proof(context, proof) {
            Err(ChainProofError::UntrustedVoters { .. }) => return Ok(Progress::Failed),
            result => result?,
        }
        info.anchor.verify_header(context.state.network_id())?;
        let age_ms = proof.header.timestamp_ms.saturating_sub(context.config.genesis.timestamp_ms);
        if !(1..=compute_max_length(age_ms, self.declined_snapshot_count)).contains(&info.length) {
            self.declined_snapshot_count += 1;
            return Ok(Progress::Failed);
        }
        let download = SnapshotDownload {
            start_ms: context.now_ms,
            info: info.clone(),
            parts_by_offset: BTreeMap::new(),
            awaited_requests: BTreeSet::new(),
            next_offset: 0,
        };
        Ok(self.request_snapshot_parts(context, peer, Box::new(download)))
    }

    fn request_snapshot_parts(
        &mut self,
        context: &mut SyncContext,
        peer: PeerId,
        mut download: Box<SnapshotDownload>,
    ) -> Progress {
        // The first part proves the length.
        let end_offset = match download.parts_by_offset.contains_key(&0) {
            true => download.info.length,
            false => download.info.length.min(MAX_AWAITED_PART_COUNT as u64 * PART_LENGTH),
        };
        while download.awaited_requests.len() < MAX_AWAITED_PART_COUNT && download.next_offset < end_offset {
            let request = Request::SnapshotBytes { height: download.height(), offset: download.next_offset };
            download.awaited_requests.insert(request);
            download.next_offset += PART_LENGTH;
            context.send_message(peer, Message::Request(request));
        }
        Progress::Continuing(Stage::Snapshot(download))
    }

    pub(super) fn continue_snapshot_download(
        &mut self,
        context: &mut SyncContext,
        peer: PeerId,
        mut download: Box<SnapshotDownload>,
        offset: u64,
        bytes: &[u8],
    ) -> Result<Progress, MessageError> {
        let (height, length) = (download.height(), download.info.length);
        let request = Request::SnapshotBytes { height, offset };
        if bytes.len() as u64 != PART_LENGTH.min(length - offset) {
            return Err(MessageError::WrongResponse { request });
        }
        let to_message_error = |error: SnapshotError| MessageError::Snapshot { height, cause: error.to_string() };
        if offset == 0 {
            verify_snapshot_length(&download.info.anchor.proof.header, bytes, length).map_err(to_message_error)?;
        }
        download.awaited_requests.remove(&request);
        download.parts_by_offset.insert(offset, bytes.to_vec());
        if (download.parts_by_offset.len() as u64) < length.div_ceil(PART_LENGTH) {
            return Ok(self.request_snapshot_parts(context, peer, download));
        }
        let anchor = download.info.anchor;
        let wait_ms =
            if anchor.proof.certificate.is_lock_quorum() { 0 } else { compute_wait_ms(context, &anchor.proof) };
        let mut reader = PartReader(download.parts_by_offset.into_values().map(Cursor::new).collect());
        let state = State::read_snapshot(&context.config.genesis, &anchor.proof.header, &mut reader)
            .map_err(to_message_error)?;
        context.backend.verify_witness(
            state.network_id(),
            state.voters(),
            height,
            &state.get_witness_subject(),
            &anchor.witness,
        )?;
        if is_dropped_by_restart(context, &anchor.proof)
            || context.config.restarts.iter().any(|restart| restart.is_state_dropped(&context.config.genesis, &state))
        {
            return Ok(Progress::Failed);
        }
        (self.expired_snapshot_count, self.declined_snapshot_count) = (0, 0);
        if height > context.finalized_height() && !self.is_synced {
            self.verified_snapshot = Some((Snapshot { anchor, state }, download.start_ms + wait_ms));
        }
        Ok(Progress::Finished)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_rises_in_steps_to_what_the_age_allows() {
        let limits_gib = [0, 4, 12, usize::MAX].map(|count| compute_max_length(3_650 * DAY_MS, count) >> 30);
        assert_eq!(limits_gib, [1, 2, 8, 22]);
        assert_eq!(compute_max_length(0, usize::MAX), MAX_UNCONFIRMED_LENGTH);
    }
}
