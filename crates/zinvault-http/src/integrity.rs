//! Honours or refuses every header and trailer that encodes or checks a request body.
//!
//! A stored file cannot be recalled, so a handler must see exactly the bytes that the sender meant. A body with an
//! encoding is refused. A body that differs from a stated digest ends with an error.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::{HeaderMap, HeaderName, header};
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::body::SizeHint;
use sha2::digest::DynDigest;
use zinvault_wire::{ErrorCode, WireError};

use crate::discard_body;
use crate::metering::FramePoll;

type Hasher = Box<dyn DynDigest + Send>;

struct StatedDigest {
    field_name: HeaderName,
    algorithm: String,
    digest: Vec<u8>,
}

fn build_refusal(message: String) -> WireError {
    WireError::new(ErrorCode::BadRequest, message)
}

fn create_hasher(algorithm: &str) -> Option<Hasher> {
    match algorithm {
        "md5" => Some(Box::new(md5::Md5::default())),
        "sha256" => Some(Box::new(sha2::Sha256::default())),
        "sha512" => Some(Box::new(sha2::Sha512::default())),
        _ => None,
    }
}

fn is_digest_field(name: &str) -> bool {
    [
        "content-digest",
        "repr-digest",
        "unencoded-digest",
        "digest",
        "content-md5",
        "x-amz-content-sha256",
        "x-goog-hash",
    ]
    .contains(&name)
        || name.starts_with("x-amz-checksum-")
}

/// Returns whether a field with `name` and the list member `value` says that the body is not the plain, whole content.
fn is_encoding(name: &str, value: &str) -> bool {
    match name {
        "content-encoding" => !["identity", ""].contains(&value),
        "transfer-encoding" => value != "chunked",
        "content-transfer-encoding" => !["binary", "8bit", "7bit"].contains(&value),
        "content-type" => value.starts_with("multipart/"),
        "content-range" => true,
        _ => false,
    }
}

/// Parses one list member of a digest field. Returns `None` if it is malformed or its algorithm is not supported.
fn parse_digest(field_name: &HeaderName, member: &str) -> Option<StatedDigest> {
    let decode_base64 = |text: &str| BASE64_STANDARD.decode(text).ok();
    let (algorithm, digest) = match field_name.as_str() {
        "content-md5" => ("md5", decode_base64(member)?),
        "x-amz-content-sha256" => ("sha256", hex::decode(member).ok()?),
        name => match name.strip_prefix("x-amz-checksum-") {
            Some(algorithm) => (algorithm, decode_base64(member)?),
            None => {
                let (algorithm, value) = member.split(';').next()?.split_once('=')?;
                (algorithm, decode_base64(value.trim_matches(':'))?)
            }
        },
    };
    let algorithm = algorithm.to_ascii_lowercase().replace('-', "");
    let is_well_formed = create_hasher(&algorithm)?.output_size() == digest.len();
    is_well_formed.then(|| StatedDigest { field_name: field_name.clone(), algorithm, digest })
}

/// Returns the digests that the headers or trailers in `fields` state, or fails on a field that cannot be honoured.
fn parse_fields(fields: &HeaderMap) -> Result<Vec<StatedDigest>, WireError> {
    let mut digests = Vec::new();
    for (name, value) in fields {
        for member in String::from_utf8_lossy(value.as_bytes()).split(',').map(str::trim) {
            if is_encoding(name.as_str(), &member.to_ascii_lowercase()) {
                return Err(build_refusal(format!(
                    "`{name}: {member}` is not supported; send the whole file itself as the body, as `curl --data-binary @FILE` does"
                )));
            }
            if is_digest_field(name.as_str()) {
                digests.push(parse_digest(name, member).ok_or_else(|| {
                    build_refusal(format!(
                        "cannot check `{name}: {member}`; expected a SHA-256, SHA-512 or MD5 digest, such as `Content-Digest: sha-256=:BASE64:`"
                    ))
                })?);
            }
        }
    }
    Ok(digests)
}

/// Any trailer but a digest comes too late to be honoured, and might ask for something like privacy.
fn parse_trailers(trailers: &HeaderMap) -> Result<Vec<StatedDigest>, WireError> {
    match trailers.keys().find(|name| !is_digest_field(name.as_str())) {
        Some(name) => {
            Err(build_refusal(format!("the trailer {name} is not supported; only a digest may follow the body")))
        }
        None => parse_fields(trailers),
    }
}

/// The checks that are due at the end of a body.
pub struct DigestChecks {
    stated_digests: Vec<StatedDigest>,
    hashers: BTreeMap<String, Hasher>,
    /// The digest fields that the `Trailer` header announces.
    announced_names: Vec<String>,
}

impl DigestChecks {
    /// Fails if `headers` state a digest or an encoding that cannot be honoured.
    pub fn from_headers(headers: &HeaderMap) -> Result<Self, WireError> {
        let stated_digests = parse_fields(headers)?;
        let names = headers.get_all(header::TRAILER).iter().flat_map(|value| value.to_str().unwrap_or("").split(','));
        let announced_names: Vec<_> =
            names.map(|name| name.trim().to_ascii_lowercase()).filter(|name| is_digest_field(name)).collect();
        let trailer_algorithms: &[&str] =
            match (announced_names.is_empty(), headers.contains_key(header::TRANSFER_ENCODING)) {
                (false, _) => &["md5", "sha256", "sha512"],
                (true, true) => &["sha256"],
                (true, false) => &[],
            };
        let algorithms =
            stated_digests.iter().map(|stated| &*stated.algorithm).chain(trailer_algorithms.iter().copied());
        let hashers =
            algorithms.filter_map(|algorithm| Some((algorithm.to_owned(), create_hasher(algorithm)?))).collect();
        Ok(Self { stated_digests, hashers, announced_names })
    }

    /// Adds the next bytes of the body.
    pub fn hash_bytes(&mut self, bytes: &[u8]) {
        self.hashers.values_mut().for_each(|hasher| hasher.update(bytes));
    }

    /// Fails unless the body has every stated digest.
    pub fn compare_digests(&self) -> Result<(), WireError> {
        let is_stated = |name: &String| self.stated_digests.iter().any(|stated| stated.field_name == **name);
        if let Some(name) = self.announced_names.iter().find(|name| !is_stated(name)) {
            return Err(build_refusal(format!("the announced trailer {name} did not arrive")));
        }
        for StatedDigest { field_name, algorithm, digest } in &self.stated_digests {
            let Some(hasher) = self.hashers.get(algorithm) else {
                return Err(build_refusal(format!(
                    "cannot check {algorithm} without the header `Trailer: {field_name}`"
                )));
            };
            let (actual, expected) = (hex::encode(hasher.box_clone().finalize()), hex::encode(digest));
            if actual != expected {
                let message = format!("the body has {algorithm} {actual}, but {field_name} states {expected}");
                return Err(WireError::new(ErrorCode::DigestMismatch, message));
            }
        }
        Ok(())
    }
}

struct CheckedBody {
    body: Body,
    checks: DigestChecks,
}

impl HttpBody for CheckedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context<'_>) -> FramePoll {
        let Self { body, checks } = self.get_mut();
        let Some(frame) = ready!(Pin::new(body).poll_frame(context)?) else {
            checks.compare_digests().map_err(axum::Error::new)?;
            return Poll::Ready(None);
        };
        if let Some(bytes) = frame.data_ref() {
            checks.hash_bytes(bytes);
        } else if let Some(trailers) = frame.trailers_ref() {
            checks.stated_digests.extend(parse_trailers(trailers).map_err(axum::Error::new)?);
        }
        Poll::Ready(Some(Ok(frame)))
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// The middleware, for `axum::middleware::map_request`. A handler must read a body to its end before it acts on it.
pub async fn check_body_fields(request: Request) -> Result<Request, WireError> {
    match DigestChecks::from_headers(request.headers()) {
        Ok(checks) if checks.hashers.is_empty() => Ok(request),
        Ok(checks) => Ok(request.map(|body| Body::new(CheckedBody { body, checks }))),
        // Clients with default headers also send them on requests that have no body.
        Err(_) if request.method().is_safe() => Ok(request),
        Err(error) => {
            let (parts, body) = request.into_parts();
            discard_body(&parts.headers, body.into_data_stream());
            Err(error)
        }
    }
}
