//! The upload: `POST` to [`UPLOAD_PATH`] with the signed deal in [`DEAL_HEADER`] and the file's bytes as the body.
//! If the deal has a catalog entry, the entry's bytes precede the file's.
//!
//! The operator answers `200` with an encoded [`UploadResponse`] once all three holders have the bytes on disk and
//! have acknowledged the deal. Sending a deal again, to any operator and under any expiry tick, is harmless. An
//! operator that refuses a small file reads the body first, so that the client sees the error and keeps its connection.
//!
//! Any operator takes any upload, and relays it if it is not the entry holder. A client saves that hop by following the
//! [`UploadOrder`], and saves the bytes of a refused upload by sending an [`AdmissionRequest`] first.
//!
//! A client that cannot sign yet, because it still looks for an earlier deal, sends a small file to
//! [`EARLY_UPLOAD_PATH`]. That body ends with the encoded [`SignedDeal`]. Earlier releases answer `NotFound`.
//!
//! One TCP connection does not fill a long link. A client therefore sends a streamed file to [`PARALLEL_UPLOAD_PATH`],
//! with a [`Resumption`] and only the catalog entry as the body, and meanwhile its segments in up to
//! [`MAX_SEGMENT_CONNECTIONS`] requests to [`UPLOAD_SEGMENTS_PATH`]. Earlier releases answer `NotFound`.

use borsh::{BorshDeserialize, BorshSerialize};
use http::HeaderMap;
use zinvault_ledger::deal::SignedDeal;
use zinvault_ledger::ids::{DealId, Height, VolumeId};
use zinvault_ledger::state::State;
use zinvault_ledger::upload_order::{DEAL_OVERHEAD_BYTES, TARGET_VOLUME_RATE, UploadVolume};
use zinvault_ledger::{Hash, codec};

use crate::{ErrorCode, WireError};

/// The route of uploads.
pub const UPLOAD_PATH: &str = "/rpc/v1/upload";
/// The route of uploads whose segments arrive in other requests.
pub const PARALLEL_UPLOAD_PATH: &str = "/rpc/v1/parallel-upload";
/// The route of those requests. A body has any number of segments, each after its index as a little-endian `u64`.
pub const UPLOAD_SEGMENTS_PATH: &str = "/rpc/v1/upload-segments";
/// The request header of [`UPLOAD_SEGMENTS_PATH`] that holds an encoded [`UploadOffsetRequest`] in hexadecimal.
pub const UPLOAD_HEADER: &str = "zinvault-upload";
/// The most requests that a client uses for the segments of one file.
pub const MAX_SEGMENT_CONNECTIONS: usize = 8;
/// The route of uploads whose deal follows their bytes.
pub const EARLY_UPLOAD_PATH: &str = "/rpc/v1/early-upload";
/// The request header of [`EARLY_UPLOAD_PATH`] with the number of bytes before the deal.
pub const DEAL_OFFSET_HEADER: &str = "zinvault-deal-offset";
/// The longest body of a request to [`EARLY_UPLOAD_PATH`].
pub const MAX_EARLY_REQUEST_LENGTH: usize = 2 << 20;
/// The highest value of [`DEAL_OFFSET_HEADER`] that leaves room for any deal.
pub const MAX_DEAL_OFFSET: u64 = (MAX_EARLY_REQUEST_LENGTH - MAX_SIGNED_DEAL_LENGTH) as u64;
/// The request header that holds the encoded [`SignedDeal`] in hexadecimal.
pub const DEAL_HEADER: &str = "zinvault-deal";
/// The optional request header with the id of the volume whose entry holder the client expects the operator to be.
pub const VOLUME_HEADER: &str = "zinvault-volume";
/// The optional request header of a streamed file that holds the encoded [`Resumption`] in hexadecimal.
pub const RESUMPTION_HEADER: &str = "zinvault-resumption";
/// The optional header of an [`UploadResponse`] with the longest wait, in milliseconds, that a holder of its volume
/// expects for the sealing of a new filing. A hint.
pub const SEALING_WAIT_HEADER: &str = "zinvault-sealing-wait";
/// A file up to this size is held in memory on its way. A larger one is streamed.
pub const MAX_BUFFERED_FILE_SIZE: u64 = 4 << 20;
/// A node ends an upload whose body arrives more slowly than this.
pub const MIN_BODY_BYTES_PER_SECOND: u64 = 16 << 10;

const MAX_SIGNED_DEAL_LENGTH: usize = 1024;

/// Asks any node where uploads go.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadOrderRequest;

/// The order of the open volumes at a node's tip. A hint.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadOrder {
    pub tip_height: Height,
    pub round_trip_ms: u64,
    /// See [`State::list_upload_volumes`].
    pub volumes: Vec<UploadVolume>,
}

impl From<&State> for UploadOrder {
    fn from(state: &State) -> Self {
        let round_trip_ms = state.pace().round_trip_ms;
        Self { tip_height: state.height(), round_trip_ms, volumes: state.list_upload_volumes() }
    }
}

/// Asks an operator whether it would take an upload. If so, it reserves the capacity for a few seconds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AdmissionRequest {
    pub deal: SignedDeal,
    /// See [`VOLUME_HEADER`].
    pub volume_id: Option<VolumeId>,
}

/// Lets a later request continue an interrupted one for the same deal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resumption {
    /// A secret between the client and one operator, so that nobody else who knows the deal can add bytes.
    pub token: Hash,
    /// The body omits this many of the file's first bytes. It is 0, or the answer to an [`UploadOffsetRequest`].
    pub offset: u64,
}

/// Asks an operator how many bytes it has of an interrupted upload: whole segments, or the whole file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadOffsetRequest {
    pub deal_id: DealId,
    /// See [`Resumption::token`].
    pub token: Hash,
}

/// The limit on one volume's small files, by the generic cell rate algorithm. Times are those of any monotonic clock.
#[derive(Debug, Clone, Copy, Default)]
pub struct VolumeRateLimiter {
    /// The time, in microseconds, at which the files so far would have passed at [`Self::MAX_RATE`].
    drained_us: u64,
}

impl VolumeRateLimiter {
    /// In bytes a second. The margin above the mean lets the active volumes absorb each other's peaks.
    const MAX_RATE: u64 = TARGET_VOLUME_RATE * 3 / 2;
    const BURST_MS: u64 = 1_500;
    const SENDER_BURST_MS: u64 = 500;

    /// Counts a file of `size` bytes.
    pub fn add_file(&mut self, now_ms: u64, size: u64) {
        let duration_us = size.saturating_add(DEAL_OVERHEAD_BYTES).saturating_mul(1_000_000) / Self::MAX_RATE;
        self.drained_us = self.drained_us.max(now_ms.saturating_mul(1_000)).saturating_add(duration_us);
    }

    /// Like [`Self::add_file`], for a sender that may exceed the limit. Only its recent excess counts.
    pub fn add_excess_file(&mut self, now_ms: u64, size: u64) {
        self.drained_us = self.drained_us.min(now_ms.saturating_add(Self::BURST_MS).saturating_mul(1_000));
        self.add_file(now_ms, size);
    }

    /// Returns whether the files so far no longer limit any further one.
    pub fn is_idle(&self, now_ms: u64) -> bool {
        self.drained_us <= now_ms.saturating_mul(1_000)
    }

    /// Returns the time from which the entry holder takes another file.
    pub fn get_ready_ms(&self) -> u64 {
        (self.drained_us / 1_000).saturating_sub(Self::BURST_MS)
    }

    /// Returns the time from which a sender sends another file. It is later, so that a lone sender is never refused.
    pub fn get_sender_ready_ms(&self) -> u64 {
        (self.drained_us / 1_000).saturating_sub(Self::SENDER_BURST_MS)
    }
}

/// States that three holders have acknowledged the deal. A hint: only a receipt shows that the file is saved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadResponse {
    pub volume_id: VolumeId,
}

/// Encodes the value of [`DEAL_HEADER`].
pub fn encode_deal_header(deal: &SignedDeal) -> String {
    hex::encode(codec::encode(deal))
}

/// Decodes the deal in [`DEAL_HEADER`], without checking its signature.
pub fn decode_deal_header(headers: &HeaderMap) -> Result<SignedDeal, WireError> {
    decode_header(headers, DEAL_HEADER)
}

/// Encodes the value of [`RESUMPTION_HEADER`].
pub fn encode_resumption_header(resumption: &Resumption) -> String {
    hex::encode(codec::encode(resumption))
}

/// Decodes [`RESUMPTION_HEADER`], if it is present.
pub fn decode_resumption_header(headers: &HeaderMap) -> Result<Option<Resumption>, WireError> {
    headers.contains_key(RESUMPTION_HEADER).then(|| decode_header(headers, RESUMPTION_HEADER)).transpose()
}

/// Encodes the value of [`UPLOAD_HEADER`].
pub fn encode_upload_header(upload: &UploadOffsetRequest) -> String {
    hex::encode(codec::encode(upload))
}

/// Decodes [`UPLOAD_HEADER`].
pub fn decode_upload_header(headers: &HeaderMap) -> Result<UploadOffsetRequest, WireError> {
    decode_header(headers, UPLOAD_HEADER)
}

fn decode_header<T: BorshDeserialize>(headers: &HeaderMap, name: &str) -> Result<T, WireError> {
    let to_error = |cause: &dyn std::fmt::Display| {
        WireError::new(ErrorCode::BadRequest, format!("invalid {name} header: {cause}"))
    };
    let value = headers.get(name).ok_or_else(|| to_error(&"it is missing"))?;
    let bytes = hex::decode(value.as_bytes()).map_err(|error| to_error(&error))?;
    codec::decode(&bytes, MAX_SIGNED_DEAL_LENGTH).map_err(|error| to_error(&error))
}

/// Removes the deal from the end of `body`, a request to [`EARLY_UPLOAD_PATH`], without checking its signature.
pub fn split_early_upload(headers: &HeaderMap, body: &mut Vec<u8>) -> Result<SignedDeal, WireError> {
    let to_error = |message: String| WireError::new(ErrorCode::BadRequest, message);
    let offset = headers.get(DEAL_OFFSET_HEADER).and_then(|value| value.to_str().ok()?.parse::<usize>().ok());
    let offset = offset.filter(|&offset| offset <= body.len()).ok_or_else(|| {
        to_error(format!("the {DEAL_OFFSET_HEADER} header must be a number up to the body's length of {}", body.len()))
    })?;
    let deal: SignedDeal = codec::decode(&body[offset..], MAX_SIGNED_DEAL_LENGTH)
        .map_err(|error| to_error(format!("invalid deal at offset {offset}: {error}")))?;
    if deal.deal.body_length() != offset as u64 {
        return Err(to_error(format!("the deal follows {offset} bytes, expected {}", deal.deal.body_length())));
    }
    body.truncate(offset);
    Ok(deal)
}

/// Decodes [`VOLUME_HEADER`], if it is present.
pub fn decode_volume_header(headers: &HeaderMap) -> Result<Option<VolumeId>, WireError> {
    let parse_id = |value: &http::HeaderValue| {
        let message = || format!("the {VOLUME_HEADER} header is {value:?}, expected a volume id");
        let volume_id = value.to_str().ok().and_then(|text| text.parse().ok());
        volume_id.ok_or_else(|| WireError::new(ErrorCode::BadRequest, message()))
    };
    headers.get(VOLUME_HEADER).map(parse_id).transpose()
}
