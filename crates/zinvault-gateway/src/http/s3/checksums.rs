//! The checksums of a body, in headers or trailers. `s3s` checks none of them, nor the length of a chunked body.

use axum::http::HeaderMap;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use futures::{Stream, StreamExt};
use s3s::crypto::{Checksum, Crc32, Crc32c, Crc64Nvme, Md5, Sha1, Sha256};
use s3s::dto::StreamingBlob;
use s3s::{S3Error, S3Request, S3Result, TrailingHeaders, s3_error};
use zinvault_client::wire::{ErrorCode, WireError};

use super::admission::SharedBodyState;
use super::object::get_header;
use crate::admission::Reservation;

pub(super) const CHECKSUM_PREFIX: &str = "x-amz-checksum-";
pub(super) const CHECKSUM_TYPE_HEADER: &str = "x-amz-checksum-type";

/// [`Checksum`] as a trait object.
trait DynamicChecksum: Send + Sync {
    fn add_bytes(&mut self, bytes: &[u8]);
    fn compute_digest(self: Box<Self>) -> Vec<u8>;
}

impl<C: Checksum + Send + Sync> DynamicChecksum for C {
    fn add_bytes(&mut self, bytes: &[u8]) {
        self.update(bytes);
    }

    fn compute_digest(self: Box<Self>) -> Vec<u8> {
        self.finalize().as_ref().to_vec()
    }
}

/// Computes one of S3's additional checksums.
pub(super) struct Hasher {
    /// In lower case.
    pub algorithm: String,
    checksum: Box<dyn DynamicChecksum>,
}

impl Hasher {
    pub fn new(algorithm: &str) -> S3Result<Self> {
        let algorithm = algorithm.to_lowercase();
        let checksum: Box<dyn DynamicChecksum> = match &*algorithm {
            "crc32" => Box::new(Crc32::new()),
            "crc32c" => Box::new(Crc32c::new()),
            "crc64nvme" => Box::new(Crc64Nvme::new()),
            "sha1" => Box::new(Sha1::new()),
            "sha256" => Box::new(Sha256::new()),
            _ => return Err(s3_error!(NotImplemented, "the checksum algorithm {algorithm:?} is not implemented")),
        };
        Ok(Self { algorithm, checksum })
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.checksum.add_bytes(bytes);
    }

    pub fn get_header_name(&self) -> String {
        format!("{CHECKSUM_PREFIX}{}", self.algorithm)
    }

    pub fn finalize(self) -> Vec<u8> {
        self.checksum.compute_digest()
    }
}

/// Finds the algorithm of the one checksum that `headers` contain or announce as a trailer.
pub(super) fn find_algorithm(headers: &HeaderMap) -> S3Result<Option<String>> {
    let trailer_names = get_header(headers, "x-amz-trailer").into_iter().flat_map(|names| names.split(','));
    let names = headers.keys().map(|name| name.as_str()).chain(trailer_names).map(|name| name.trim().to_lowercase());
    let mut algorithms = names.filter_map(|name| Some(name.strip_prefix(CHECKSUM_PREFIX)?.to_owned()));
    let is_algorithm = |suffix: &String| !["algorithm", "mode", "type"].contains(&&**suffix);
    match (algorithms.find(is_algorithm), algorithms.find(is_algorithm)) {
        (algorithm, None) => Ok(algorithm),
        _ => Err(s3_error!(InvalidRequest, "a request may have only one {CHECKSUM_PREFIX} value")),
    }
}

/// Compares `digest` with the Base64 text that the client stated for it, and returns that text.
pub(super) fn compare_digest(name: &str, digest: &[u8], stated_text: &str) -> S3Result<String> {
    let text = BASE64.encode(digest);
    if text != stated_text {
        return Err(s3_error!(BadDigest, "{name} is {stated_text:?}, but the received bytes give {text:?}"));
    }
    Ok(text)
}

/// The verified digests of a body.
pub(super) struct Digests {
    /// In hexadecimal.
    pub md5: String,
    /// A header's name and value.
    pub checksum: Option<(String, String)>,
}

/// Hashes a body, and compares it with what its request states.
pub(super) struct BodyCheck {
    md5: Md5,
    stated_md5: Option<String>,
    hasher: Option<Hasher>,
    stated_checksum: Option<String>,
}

impl BodyCheck {
    pub fn new(headers: &HeaderMap) -> S3Result<Self> {
        let get_text =
            |name: &str| headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned());
        let stated_md5 = get_text("content-md5");
        if stated_md5.as_ref().is_some_and(|text| BASE64.decode(text).map_or(true, |digest| digest.len() != 16)) {
            return Err(s3_error!(InvalidDigest, "Content-MD5 is not 16 bytes in Base64"));
        }
        let hasher = find_algorithm(headers)?.map(|algorithm| Hasher::new(&algorithm)).transpose()?;
        let stated_checksum = hasher.as_ref().and_then(|hasher| get_text(&hasher.get_header_name()));
        Ok(Self { md5: Md5::new(), stated_md5, hasher, stated_checksum })
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.md5.update(bytes);
        self.hasher.iter_mut().for_each(|hasher| hasher.update(bytes));
    }

    pub fn verify_digests(self, trailers: &HeaderMap) -> S3Result<Digests> {
        let (md5, name) = (self.md5.finalize(), self.hasher.as_ref().map(Hasher::get_header_name));
        self.stated_md5.map(|text| compare_digest("Content-MD5", &md5, &text)).transpose()?;
        let trailer_name = name.as_deref().filter(|_| self.stated_checksum.is_none());
        if let Some(other_name) = trailers.keys().find(|trailer| Some(trailer.as_str()) != trailer_name) {
            return Err(s3_error!(InvalidRequest, "the trailer {other_name} is no checksum that x-amz-trailer names"));
        }
        let verify_checksum = |(name, hasher): (String, Hasher)| {
            let stated_text = self.stated_checksum.as_deref().or(get_header(trailers, &name)).unwrap_or_default();
            compare_digest(&name, &hasher.finalize(), stated_text).map(|text| (name, text))
        };
        Ok(Digests { md5: hex::encode(md5), checksum: name.zip(self.hasher).map(verify_checksum).transpose()? })
    }
}

/// The decoded body of an object or a part.
pub(super) struct CheckedBody {
    pub size: u64,
    received_size: u64,
    chunks: StreamingBlob,
    check: BodyCheck,
    trailers: Option<TrailingHeaders>,
    state: SharedBodyState,
}

impl CheckedBody {
    /// `buffer_reservation` grows with what `s3s` buffers.
    pub fn new<T>(
        request: &S3Request<T>,
        body: Option<StreamingBlob>,
        buffer_reservation: Reservation,
    ) -> S3Result<Self> {
        let size =
            ["x-amz-decoded-content-length", "content-length"].iter().find_map(|it| get_header(&request.headers, it));
        let state = request.extensions.get::<SharedBodyState>().cloned().unwrap_or_default();
        state.lock().buffer_reservation = Some(buffer_reservation);
        Ok(Self {
            size: size.and_then(|size| size.parse().ok()).ok_or_else(|| s3_error!(MissingContentLength))?,
            received_size: 0,
            chunks: body.unwrap_or_else(|| s3s::Body::empty().into()),
            check: BodyCheck::new(&request.headers)?,
            trailers: request.trailing_headers.clone(),
            state,
        })
    }

    /// Wraps `size` bytes that the gateway itself reads.
    pub fn from_stream(chunks: StreamingBlob, size: u64) -> S3Result<Self> {
        let check = BodyCheck::new(&HeaderMap::new())?;
        Ok(Self { size, received_size: 0, chunks, check, trailers: None, state: SharedBodyState::default() })
    }

    /// Streams at most `size` bytes. They count only after [`CheckedBody::verify_body`].
    pub fn read_chunks(&mut self) -> impl Stream<Item = Result<Bytes, WireError>> + Send + Unpin {
        (&mut self.chunks).map(|result| {
            let mut state = self.state.lock();
            let build_error = |cause| WireError::new(ErrorCode::BadRequest, format!("invalid request body: {cause}"));
            let bytes = result.map_err(|error| state.error.take().unwrap_or_else(|| build_error(error.to_string())))?;
            (state.buffered_length, self.received_size) = (0, self.received_size + bytes.len() as u64);
            if self.received_size > self.size {
                return Err(build_error(format!("it exceeds its stated length of {} bytes", self.size)));
            }
            self.check.update(&bytes);
            Ok(bytes)
        })
    }

    pub fn verify_body(self) -> Result<Digests, S3Error> {
        self.state.lock().buffer_reservation = None;
        if self.received_size != self.size {
            return Err(s3_error!(IncompleteBody, "the body has {} bytes, expected {}", self.received_size, self.size));
        }
        self.check.verify_digests(&self.trailers.and_then(|trailers| trailers.take()).unwrap_or_default())
    }
}
