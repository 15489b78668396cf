//! The HTTP protocol between clients and nodes.
//!
//! Every call except the upload is a [`Request`]: a `POST` to its path, with request and response bodies in the
//! ledger's versioned encoding. A failure is a non-2xx status with a JSON [`WireError`]. Calls take batches, so the
//! request count grows with blocks and volumes, not with files.
//!
//! A response field is either proven, or a *hint*: a wrong hint may cost the client time, but never a wrong result.
//!
//! A node that is catching up answers [`TipRequest`], and [`SegmentRequest`] if it has no peer. It answers
//! everything else with [`ErrorCode::Syncing`].

mod catalog_log;
mod chain;
mod error;
mod files;
mod history;
mod state;
mod status;
mod submit;
mod subscription;
pub mod time;
mod upload;
mod upload_group;
mod withholding;

use borsh::{BorshDeserialize, BorshSerialize};

pub use catalog_log::*;
pub use chain::*;
pub use error::*;
pub use files::*;
pub use history::*;
pub use state::*;
pub use status::*;
pub use submit::*;
pub use subscription::*;
pub use upload::*;
pub use upload_group::*;
pub use withholding::*;

/// The longest request body that a node decodes.
pub const MAX_REQUEST_LENGTH: usize = 1 << 20;
/// The most items in any list of a request.
pub const MAX_BATCH_LENGTH: usize = 2048;

/// The body of one call.
pub trait Request: BorshSerialize + BorshDeserialize + Send + Sync + 'static {
    /// The route, which takes `POST`.
    const PATH: &'static str;
    /// The longest response body that a client decodes.
    const MAX_RESPONSE_LENGTH: usize;
    /// The body of a `200` response.
    type Response: BorshSerialize + BorshDeserialize + Send + 'static;
}

macro_rules! define_routes {
    ($($path:literal: $request:ty => $response:ty, $max_response_mib:literal;)*) => {
        $(impl Request for $request {
            const PATH: &'static str = $path;
            const MAX_RESPONSE_LENGTH: usize = $max_response_mib << 20;
            type Response = $response;
        })*
    };
}

// Path: request => response, the longest response in MiB.
define_routes! {
    "/rpc/v1/tip": TipRequest => TipResponse, 1;
    "/rpc/v1/events": EventsRequest => Vec<BlockEvents>, 32;
    "/rpc/v1/next-events": NextEventsRequest => Vec<BlockEvents>, 32;
    "/rpc/v1/receipts": ReceiptsRequest => ReceiptsResponse, 40;
    "/rpc/v1/activity": ActivityRequest => Vec<BlockActivity>, 1;
    "/rpc/v1/finality": FinalityRequest => zinvault_ledger::light::FinalityProof, 2;
    "/rpc/v1/header-proof": HeaderProofRequest => HeaderProofResponse, 8;
    "/rpc/v1/chain-proof": ChainProofRequest => zinvault_ledger::light::ChainProof, 8;
    "/rpc/v1/lookup": LookupRequest => LookupResponse, 16;
    "/rpc/v1/lookup-page": LookupPageRequest => LookupResponse, 1;
    "/rpc/v1/deals": DealsRequest => DealsResponse, 32;
    "/rpc/v1/deal-indices": DealIndicesRequest => Vec<Vec<u32>>, 2;
    "/rpc/v1/deal-proofs": DealProofsRequest => Vec<zinvault_ledger::deal::DealProof>, 8;
    "/rpc/v1/segment": SegmentRequest => SegmentResponse, 2;
    "/rpc/v1/read": ReadRequest => ReadResponse, 2;
    "/rpc/v1/recover-segment": RecoverSegmentRequest => Segment, 2;
    "/rpc/v1/deal-segment": DealSegmentRequest => SegmentResponse, 2;
    "/rpc/v1/recover-deals": RecoverDealsRequest => DealsResponse, 32;
    "/rpc/v1/recover-status": RecoverStatusRequest => DealsResponse, 32;
    "/rpc/v1/history": HistoryRequest => HistoryResponse, 4;
    "/rpc/v1/chunk-proofs": ChunkProofRequest => Vec<zinvault_ledger::chunk_proof::ChunkProof>, 1;
    "/rpc/v1/state": StateRequest => StateResponse, 32;
    "/rpc/v1/parameters": ParametersRequest => (StateAnchor, zinvault_ledger::state::ParametersProof), 4;
    "/rpc/v1/transfers": TransfersRequest => TransfersResponse, 4;
    "/rpc/v1/catalog-log": CatalogLogRequest => Vec<StoredEntry>, 4;
    "/rpc/v1/catalog-tip": CatalogTipRequest => (zinvault_ledger::ids::Height, zinvault_ledger::Hash, zinvault_ledger::state::AccountProof), 1;
    "/rpc/v1/catalog-change": CatalogChangeRequest => zinvault_ledger::ids::Height, 1;
    "/rpc/v1/key-owner": KeyOwnerRequest => Option<zinvault_ledger::ids::AccountId>, 1;
    "/rpc/v1/upload-order": UploadOrderRequest => UploadOrder, 1;
    "/rpc/v1/admission": AdmissionRequest => (), 1;
    "/rpc/v1/upload-offset": UploadOffsetRequest => u64, 1;
    "/rpc/v1/orders": OrdersRequest => (StateAnchor, zinvault_ledger::state::OrderProof), 32;
    "/rpc/v1/owner-segment": SignedOwnerRequest<SegmentRequest> => SegmentResponse, 2;
    "/rpc/v1/owner-recover-segment": SignedOwnerRequest<RecoverSegmentRequest> => Segment, 2;
    "/rpc/v1/owner-deal-segment": SignedOwnerRequest<DealSegmentRequest> => SegmentResponse, 2;
    "/rpc/v1/owner-chunk-proofs": SignedOwnerRequest<ChunkProofRequest> => Vec<zinvault_ledger::chunk_proof::ChunkProof>, 1;
    "/rpc/v1/submit": SubmitRequest => (), 1;
}
