//! Calls about withheld files.  

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::Hash;
use zinvault_ledger::ids::{AccountId, OperatorId};
use zinvault_ledger::light::FinalityProof;
use zinvault_ledger::records::{Signable, Signed};
use zinvault_ledger::state::OrderProof;
use zinvault_ledger::withholding::OrderScope;

use crate::{ChunkProofRequest, DealSegmentRequest, RecoverSegmentRequest, SegmentRequest};

/// Computes how long a node may serve reads after it last knew all final orders. An order's author waits that long.
pub fn compute_order_lease(time_unit: Duration) -> Duration {
    time_unit / 2
}

/// Asks any node for the orders of some scopes, as of its last final block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrdersRequest {
    /// See [`crate::StateRequest::known_anchor_hash`].
    pub known_anchor_hash: Hash,
    pub scopes: Vec<OrderScope>,
}

/// Shows a node final orders, which it obeys even while it cannot follow the chain.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct ProvenOrders {
    pub anchor: FinalityProof,
    pub scopes: Vec<OrderScope>,
    pub proof: OrderProof,
}

/// A request that a holder also answers from the withheld deals of `account_id`, whose current key signs it.
///
/// It needs no expiry: a replay yields only the response that followed it on the same connection.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwnerRequest<R> {
    pub account_id: AccountId,
    /// The receiver, which therefore cannot pass the request on to a holder.
    pub operator_id: OperatorId,
    pub request: R,
}

/// The body of a call with an [`OwnerRequest`].
pub type SignedOwnerRequest<R> = Signed<OwnerRequest<R>>;

impl Signable for OwnerRequest<SegmentRequest> {
    const DOMAIN: &'static str = "owner-segment";
}

impl Signable for OwnerRequest<RecoverSegmentRequest> {
    const DOMAIN: &'static str = "owner-recover-segment";
}

impl Signable for OwnerRequest<DealSegmentRequest> {
    const DOMAIN: &'static str = "owner-deal-segment";
}

impl Signable for OwnerRequest<ChunkProofRequest> {
    const DOMAIN: &'static str = "owner-chunk-proofs";
}
