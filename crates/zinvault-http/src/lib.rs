//! The HTTP server of nodes and gateways, and the server side of `zinvault-wire`'s calls.

mod accept;
mod blocking;
mod body;
mod connections;
mod integrity;
mod memory;
mod metering;
mod process_metrics;
pub mod quota;
mod shortage_log;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use borsh::BorshSerialize;
use zinvault_ledger::codec;
use zinvault_wire::{ErrorCode, MAX_REQUEST_LENGTH, Request, WireError};

pub use accept::{HttpServer, bind_listener, tune_sender};
pub use blocking::run_blocking;
pub use body::{convert_body_error, discard_body, read_body};
pub use integrity::{DigestChecks, check_body_fields};
pub use memory::{limit_arenas, release_memory_periodically};
pub use metering::MeteredSocket;
pub use process_metrics::ProcessCollector;

/// A response body in the ledger's versioned encoding.
pub struct Encoded<T>(pub T);

impl<T: BorshSerialize> IntoResponse for Encoded<T> {
    fn into_response(self) -> Response {
        codec::encode(&self.0).into_response()
    }
}

/// Adds typed calls to a router whose state is `S`.
pub trait RouterExt<S>: Sized {
    /// Serves `R::PATH` with `async fn handler(state: S, request: R) -> Result<R::Response, WireError>`.
    fn route_request<R, F>(self, handler: impl Fn(S, R) -> F + Clone + Send + Sync + 'static) -> Self
    where
        R: Request,
        F: Future<Output = Result<R::Response, WireError>> + Send + 'static;
}

impl<S: Clone + Send + Sync + 'static> RouterExt<S> for Router<S> {
    fn route_request<R, F>(self, handler: impl Fn(S, R) -> F + Clone + Send + Sync + 'static) -> Self
    where
        R: Request,
        F: Future<Output = Result<R::Response, WireError>> + Send + 'static,
    {
        let handle_body = move |State(state): State<S>, body: Body| async move {
            handler(state, decode_request(body).await?).await.map(Encoded)
        };
        self.route(R::PATH, post(handle_body))
    }
}

async fn decode_request<R: Request>(body: Body) -> Result<R, WireError> {
    let bytes = read_body(body, MAX_REQUEST_LENGTH).await?;
    codec::decode(&bytes, MAX_REQUEST_LENGTH).map_err(|error| WireError::new(ErrorCode::BadRequest, error))
}
