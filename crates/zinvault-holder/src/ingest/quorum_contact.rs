//! Whether this operator hears a quorum of the voters. If not, it may be the one that is cut off.

use zinvault_ledger::ids::Height;

use crate::context::Context;

/// A shorter partition leaves the connections open.
const MIN_PARTITION_MS: u64 = 7_500;

/// Follows certificates and not final blocks, which come late while over a quarter of the weight is silent.
#[derive(Default)]
pub(super) struct QuorumContact {
    certified_height: Height,
    /// When the last new certificate arrived.
    pub certificate_ms: u64,
    /// The last time at which that happened, or at which no block lacked a certificate.
    contact_ms: u64,
    /// When the last long time without contact ended.
    pub partition_end_ms: u64,
    is_tip_certified: bool,
}

impl QuorumContact {
    /// Returns whether a partition has just ended. Votes then arrive before all connections are back.
    pub fn handle_view(&mut self, context: &Context) -> bool {
        let (height, now_ms) = (context.view.get_certified_block().height, context.now_ms);
        if std::mem::replace(&mut self.is_tip_certified, height >= context.tip().height()) {
            self.contact_ms = now_ms;
        }
        if std::mem::replace(&mut self.certified_height, height) == height {
            return false;
        }
        let has_healed = now_ms.saturating_sub(self.contact_ms) > MIN_PARTITION_MS;
        (self.certificate_ms, self.contact_ms) = (now_ms, now_ms);
        self.partition_end_ms = if has_healed { now_ms } else { self.partition_end_ms };
        has_healed
    }
}
