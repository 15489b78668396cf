//! Checks other operators' replicas, answers for this operator's own, and keeps those intact.
//!
//! The decisions are in [`zinvault_holder::audit`]. This module supplies the network and the disk.

mod actions;
mod answers;
mod append_check;
mod attestation;
mod copy_sweep;
mod healing;
mod messages;
mod scrubber;
mod spot_check;

use std::sync::Arc;

use zinvault_net::Protocol;
use zinvault_wire::ChunkProofRequest;

pub(crate) use self::actions::Auditor;
pub(crate) use self::attestation::announce_version;
pub use self::messages::AttestationRequest;
pub(crate) use self::scrubber::ScanRequests;
pub(crate) use self::spot_check::build_proofs;
use crate::NodeContext;
use crate::holder_handle::HolderHandle;
use crate::sealer::Sealer;
use crate::transfer::{Refusal, serve_chunks, serve_stripes, serve_volumes};
use crate::withholding::{Access, locate_withheld_deals};

/// Starts the scrubber and the servers that answer other holders.
pub(crate) fn start(context: &Arc<NodeContext>, holder: &Arc<HolderHandle>, sealer: &Arc<Sealer>) -> Arc<Auditor> {
    // The store queues only the copies that it knows to be damaged, and not those that it cannot open.
    let answer = |context: &NodeContext, access: &Access, request: ChunkProofRequest| {
        let (volume_id, result) = (request.volume_id, build_proofs(&context.replicas, access, request));
        if matches!(result, Err(Refusal::Unreadable)) {
            context.scan_requests.request_scan(volume_id);
        }
        result
    };
    context.spawn_service("volume server", serve_volumes(context.clone()));
    context.spawn_service("stripe server", serve_stripes(context.clone()));
    let proof_server = serve_chunks(context.clone(), Protocol::Audit, |it: &ChunkProofRequest| it.volume_id, answer);
    context.spawn_service("proof server", proof_server);
    let attestation_server = attestation::serve_co_holders(context.clone(), holder.clone(), sealer.clone());
    context.spawn_service("attestation server", attestation_server);
    context.spawn_service("scrubber", scrubber::run_scrubber(context.clone(), holder.clone()));
    context.spawn_service("withheld deal locator", locate_withheld_deals(context.clone()));
    Auditor::new(context)
}
