//! What all duties of one holder share.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use zinvault_consensus::ChainView;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{Signable, Signed};
use zinvault_ledger::state::State;

use crate::{Action, Signer};

/// A record that is not in a block after this many block intervals has probably been lost.
const RESUBMIT_INTERVAL_COUNT: u64 = 6;

pub(crate) struct Context {
    pub operator_id: OperatorId,
    pub signer: Box<dyn Signer>,
    /// The monotonic time of the latest input.
    pub now_ms: u64,
    /// The latest view, which may not be synced.
    pub view: Arc<ChainView>,
    /// The Unix time less the monotonic time, wrapping, as of the latest view.
    pub unix_offset_ms: u64,
    pub free_disk_bytes: u64,
    /// The bytes a second of new copies that the node's bandwidth limit allows.
    pub rate_limit: Option<u64>,
    /// How long the disk has recently taken for a sync.
    pub sync_ms: u64,
    /// How long a new filing would wait for the sealing threads.
    pub sealing_wait_ms: u64,
    /// Whether the operator takes no new work because of that.
    pub is_withdrawn: bool,
    /// The volumes whose stored versions get no seal record, because they are unusable or await a scan.
    pub unrecordable_ids: BTreeSet<VolumeId>,
    pub actions: VecDeque<Action>,
    /// The earliest time that [`Self::is_due`] has found in the future since the duties last began to advance.
    pub timeout_ms: u64,
}

impl Context {
    pub fn tip(&self) -> &State {
        &self.view.tip.state
    }

    pub fn parameters(&self) -> &Parameters {
        self.tip().parameters()
    }

    /// Returns the Unix time, which may jump and must not measure a duration.
    pub fn get_unix_ms(&self) -> u64 {
        self.now_ms.wrapping_add(self.unix_offset_ms)
    }

    pub fn time_unit_ms(&self) -> u64 {
        self.parameters().time_unit_ms()
    }

    /// Returns the time after which a seal record or an attestation that the tip lacks is submitted again.
    pub fn get_resubmit_delay_ms(&self) -> u64 {
        self.tip().pace().round_trip_ms.saturating_mul(RESUBMIT_INTERVAL_COUNT).min(self.time_unit_ms() / 2)
    }

    /// Returns the monotonic time `delay_ms` from now. It is always in the future, so that no timer spins.
    pub fn add_delay(&self, delay_ms: u64) -> u64 {
        self.now_ms.saturating_add(delay_ms.max(1))
    }

    /// Returns whether `time_ms` has been reached. If not, the duties advance again at that time.
    pub fn is_due(&mut self, time_ms: u64) -> bool {
        if time_ms > self.now_ms {
            self.timeout_ms = self.timeout_ms.min(time_ms);
        }
        time_ms <= self.now_ms
    }

    /// Returns the monotonic time `delay_ms` from now, at which the duties advance again.
    pub fn schedule_after(&mut self, delay_ms: u64) -> u64 {
        let time_ms = self.add_delay(delay_ms);
        self.timeout_ms = self.timeout_ms.min(time_ms);
        time_ms
    }

    pub fn push_action(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn sign_record<T: Signable>(&self, body: T) -> Signed<T> {
        Signed { signer: self.signer.sign_digest(&body.compute_digest(self.tip().network_id())), body }
    }
}
