//! Several small uploads in one request: `POST` to [`UPLOAD_GROUP_PATH`] with an encoded [`UploadGroup`] as the body.
//!
//! The headers are those of a single upload, without the deal. The operator treats each upload by itself, and answers
//! `200` with a JSON array that has `null` for each accepted one, and the error of each other. An operator that
//! sends [`crate::SEALING_WAIT_HEADER`] has this route.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::codec;
use zinvault_ledger::deal::SignedDeal;

use crate::{ErrorCode, WireError};

/// The route of an [`UploadGroup`].
pub const UPLOAD_GROUP_PATH: &str = "/rpc/v1/upload-group";
/// The longest encoded [`UploadGroup`].
pub const MAX_GROUP_LENGTH: usize = 1 << 20;
/// The most uploads in an [`UploadGroup`].
pub const MAX_GROUPED_UPLOADS: usize = 64;

/// Each deal with its body: the catalog entry, and then the file.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadGroup(pub Vec<(SignedDeal, Vec<u8>)>);

impl UploadGroup {
    /// Decodes a request's body, and checks its limits and the length of each upload.
    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let build_error = |message| WireError::new(ErrorCode::BadRequest, message);
        let Self(uploads) = codec::decode(bytes, MAX_GROUP_LENGTH).map_err(|error| build_error(error.to_string()))?;
        if !(1..=MAX_GROUPED_UPLOADS).contains(&uploads.len()) {
            let count = uploads.len();
            return Err(build_error(format!("the group has {count} uploads, expected 1 to {MAX_GROUPED_UPLOADS}")));
        }
        for (index, (signed, body)) in uploads.iter().enumerate() {
            let (length, expected_length) = (body.len() as u64, signed.deal.body_length());
            if length != expected_length {
                return Err(build_error(format!("upload {index} has {length} bytes, expected {expected_length}")));
            }
        }
        Ok(Self(uploads))
    }
}
