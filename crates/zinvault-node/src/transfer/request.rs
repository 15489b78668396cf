//! The requesting side of the replica and audit protocols.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_net::{MAX_BODY_LENGTH, PeerNetwork, Protocol, RequestError};

use super::messages::Refusal;

/// Why one peer gave no usable response.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PeerError {
    #[error(transparent)]
    NoResponse(#[from] RequestError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("invalid response: {0}")]
    Invalid(String),
}

impl PeerError {
    pub(crate) fn invalid(cause: impl std::fmt::Display) -> Self {
        Self::Invalid(cause.to_string())
    }
}

/// Sends one request and decodes its response, without verifying it.
pub(crate) async fn send_request<T: BorshDeserialize>(
    network: &PeerNetwork,
    peer: PublicKey,
    protocol: Protocol,
    request: &impl BorshSerialize,
    timeout: Duration,
) -> Result<T, PeerError> {
    let body = network.request(peer, protocol, codec::encode(request), timeout).await?;
    Ok(codec::decode::<Result<T, Refusal>>(&body, MAX_BODY_LENGTH).map_err(PeerError::invalid)??)
}
