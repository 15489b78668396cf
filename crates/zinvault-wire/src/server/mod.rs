//! The server side of the protocol, for axum.

mod accept;
mod body;
mod connections;
mod integrity;
mod memory;
mod metering;
pub mod quota;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use borsh::BorshSerialize;
use zinvault_ledger::codec;

pub use accept::{HttpServer, bind_listener};
pub use body::{convert_body_error, discard_body, read_body};
pub use integrity::check_body_fields;
pub use metering::MeteredSocket;

use crate::{ErrorBody, ErrorCode, MAX_REQUEST_LENGTH, Request, WireError};

/// A response body in the ledger's versioned encoding.
pub struct Encoded<T>(pub T);

impl<T: BorshSerialize> IntoResponse for Encoded<T> {
    fn into_response(self) -> Response {
        codec::encode(&self.0).into_response()
    }
}

impl IntoResponse for WireError {
    fn into_response(self) -> Response {
        let status = self.code.to_status();
        let mut response = (status, Json(ErrorBody { error: self })).into_response();
        if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        } else if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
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
