//! Both sides of a holder's probe of a co-holder.
//!
//! A probe is an offer without deals. Earlier releases take it for padding and refuse it, which shows that they run.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use zinvault_holder::ingest::{DealOffer, HolderCondition, IngestEvent, ProbeResult};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::OperatorId;
use zinvault_net::Protocol;

use super::Ingest;
use super::messages::{AcknowledgeRequest, MAX_CONTROL_LENGTH};

static PROBE_BODY: LazyLock<Bytes> = LazyLock::new(|| {
    let offer = Arc::new(DealOffer { volume_id: 0, tip_height: 0, deals: Vec::new() });
    codec::encode(&AcknowledgeRequest { offer, contents: Vec::new() }).into()
});

impl Ingest {
    /// Returns the response if `body` is a probe.
    pub(super) fn answer_probe(&self, body: &[u8]) -> Option<Vec<u8>> {
        (*PROBE_BODY == body).then(|| codec::encode(&self.call_holder(|holder| holder.measure_condition())))
    }

    pub(super) async fn probe_holder(
        self: Arc<Self>,
        operator_id: OperatorId,
        peer: PublicKey,
        timeout_ms: u64,
    ) -> Option<IngestEvent> {
        let (network, timeout) = (&self.context.network, Duration::from_millis(timeout_ms));
        let result = match network.request(peer, Protocol::Ingest, PROBE_BODY.clone(), timeout).await {
            Ok(body) => ProbeResult::Answered(codec::decode::<HolderCondition>(&body, MAX_CONTROL_LENGTH).ok()),
            Err(_) => ProbeResult::Failed,
        };
        Some(IngestEvent::HolderProbed { operator_id, result })
    }
}

#[cfg(test)]
mod tests {
    use super::super::messages::AcknowledgeResponse;
    use super::*;

    #[test]
    fn refusal_of_an_earlier_release_is_no_condition() {
        let refusal = AcknowledgeResponse::Refused { is_busy: false, reason: "the request is padding".into() };
        assert!(codec::decode::<HolderCondition>(&codec::encode(&refusal), MAX_CONTROL_LENGTH).is_err());
    }
}
