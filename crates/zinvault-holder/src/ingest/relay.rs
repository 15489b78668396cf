//! Where an operator sends an upload for which it is not the entry holder.

use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::VolumeId;
use zinvault_upload::{Attempts, Selection, Target};
use zinvault_wire::{ErrorCode, RetryScope, WireError};

use super::{CoHolder, Destination, Ingest};

/// After this many entry holders the client tries another operator.
const MAX_ATTEMPT_COUNT: usize = 4;

/// The progress of one relayed upload.
#[derive(Debug, Default)]
pub struct Relay {
    attempts: Attempts,
    target: Option<Target>,
}

impl Ingest<'_> {
    /// Returns the next volume for `deal` with its entry holder, which may be this operator, or the client's answer.
    ///
    /// `last_error` is the result of the previous attempt of `relay`.
    pub fn select_relay_target(
        &mut self,
        relay: &mut Relay,
        deal: &Deal,
        last_error: Option<WireError>,
    ) -> Result<(VolumeId, CoHolder), WireError> {
        self.update_for_tip();
        let (state, now_ms, router) = (self.context.tip(), self.context.now_ms, &mut self.state.router);
        let attempts = &mut relay.attempts;
        if let Some((target, error)) = relay.target.zip(last_error) {
            match error.code {
                ErrorCode::AlreadyRecorded => return Err(error),
                ErrorCode::Busy => {
                    router.record_refusal(now_ms, target, deal.account_id, error.retry.unwrap_or_default());
                    attempts.busy_targets.push(target);
                }
                // These may be true of this deal alone, so they do not count against the entry holder.
                ErrorCode::InsufficientBalance
                | ErrorCode::ArchiveFull
                | ErrorCode::BadExpiry
                | ErrorCode::BadSignature => {
                    attempts.failed_targets.push(target);
                }
                _ => {
                    router.record_failure(now_ms, target);
                    attempts.failed_targets.push(target);
                }
            }
            if attempts.busy_targets.len().saturating_add(attempts.failed_targets.len()) >= MAX_ATTEMPT_COUNT {
                return Err(error);
            }
        }
        relay.target = match router.select_target(now_ms, state.parameters(), deal, attempts) {
            Selection::Send { target, .. } => Some(target),
            Selection::Wait { end_ms, .. } => return Err(build_busy_error(now_ms, end_ms)),
            Selection::Exhausted => None,
        };
        let describe_target = |Target { operator_id: id, volume_id }| {
            Some((volume_id?, CoHolder { id, keys: state.get_operator(&id)?.keys }))
        };
        let target = relay.target.and_then(describe_target);
        target.ok_or_else(|| WireError::new(ErrorCode::NoWritableVolume, "no entry holder is available"))
    }

    /// Notes that the last target of `relay` has accepted the upload.
    pub fn finish_relay(&mut self, relay: Relay) {
        if let Some(target) = relay.target {
            self.state.router.record_admission(target);
            self.state.router.record_success(target);
        }
    }

    /// Refuses `deal` before its body is read if all entry holders have recently been busy.
    pub(super) fn admit_relay(&self, deal: &Deal) -> Result<Destination, WireError> {
        let now_ms = self.context.now_ms;
        match self.state.router.find_target(now_ms, self.context.parameters(), deal, &Attempts::default()) {
            Selection::Wait { end_ms, .. } => Err(build_busy_error(now_ms, end_ms)),
            Selection::Send { .. } | Selection::Exhausted => Ok(Destination::Relay),
        }
    }
}

fn build_busy_error(now_ms: u64, end_ms: u64) -> WireError {
    WireError::new_busy(RetryScope::Holder, end_ms.saturating_sub(now_ms), "all entry holders are busy")
}
