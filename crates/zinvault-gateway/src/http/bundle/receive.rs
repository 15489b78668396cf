//! Writes the files of a multipart body to one spool file.

use axum::body::{BodyDataStream, HttpBody};
use axum::http::HeaderMap;
use futures::TryStreamExt;
use zinvault_catalog::{ArchivePath, Attributes, BundleFile};
use zinvault_client::bundle::check_file_count;
use zinvault_client::encryption::compute_stored_size;
use zinvault_client::time::get_current_time_ms;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{FileDigest, SecretScanner};
use zinvault_http::{DigestChecks, convert_body_error};

use super::multipart::{MultipartReader, PartHead};
use crate::authorization::Grant;
use crate::http::Services;
use crate::http::body::{BUFFER_LENGTH, PartReader};
use crate::http::encryption::append_ciphertext;
use crate::http::index_filter::IndexFilter;
use crate::http::privacy::check_privacy_headers;
use crate::http::upload::get_content_type;
use crate::spool::{Spool, SpoolWriter};
use crate::uploads::{ReceivedBundle, compute_flow_id, run_blocking};

/// `Content-Length` may exceed the limit on the files' sizes by this much, which allows for the parts' headers.
const MAX_HEADER_BYTES: u64 = 1 << 20;

/// Names the file in an error about one part.
fn name_file(path: &str, error: WireError) -> WireError {
    WireError { message: format!("at the bundle's file {path:?}: {}", error.message), ..error }
}

/// What a request states for all of its files.
pub(super) struct BundleRequest<'a> {
    pub grant: &'a Grant,
    pub headers: &'a HeaderMap,
    /// The start of each path.
    pub prefix: String,
    pub encrypt: Option<bool>,
}

impl BundleRequest<'_> {
    /// Returns the path and the attributes of the part with `head`, and whether it is private.
    fn describe_part(&self, head: &PartHead) -> Result<(String, Attributes, bool), WireError> {
        let to_error = |message| WireError::new(ErrorCode::BadRequest, message);
        let file_name = head.file_name.as_ref().ok_or_else(|| to_error("each part needs a UTF-8 `filename`".into()))?;
        let path = format!("{}{file_name}", self.prefix);
        ArchivePath::new(path.clone().into()).map_err(|error| to_error(format!("invalid filename: {error}")))?;
        self.grant.check_path(path.as_bytes())?;
        check_privacy_headers(&head.headers)?;
        let is_private = self.grant.select_encryption(path.as_bytes(), self.encrypt)?;
        let mut attributes = Attributes { content_type: get_content_type(&head.headers), ..Attributes::default() };
        self.grant.label_attributes(&mut attributes);
        Ok((path, attributes, is_private))
    }
}

/// Appends the current part of `reader` to `writer`. `reserve_size` gets its length so far before each write.
async fn receive_part(
    reader: &mut MultipartReader<'_, '_>,
    head: &PartHead,
    grant: &Grant,
    is_private: bool,
    mut writer: Box<SpoolWriter>,
    mut reserve_size: impl FnMut(u64) -> Result<(), WireError>,
) -> Result<(FileDigest, Box<SpoolWriter>), WireError> {
    let (mut scanner, mut checks) = (SecretScanner::new(is_private), DigestChecks::from_headers(&head.headers)?);
    let (mut next_chunk, mut size) = (reader.read_chunk().await?, 0);
    let mut filter = IndexFilter::new(grant);
    reserve_size(0)?;
    while let Some(chunk) = next_chunk {
        size += chunk.len() as u64;
        reserve_size(size)?;
        filter.check_bytes(&chunk)?;
        checks.hash_bytes(&chunk);
        scanner.scan_bytes(&chunk);
        scanner.check_no_secret()?;
        let write = run_blocking(move || writer.write_bytes(&chunk).map(|()| writer));
        (writer, next_chunk) = tokio::try_join!(write, reader.read_chunk())?;
    }
    checks.compare_digests().map(|()| (writer.take_digest(), writer))
}

/// Admits the bundle, and then reads its body. Of a private file, the result has only the ciphertext.
pub(super) async fn receive_bundle(
    services: &Services,
    request: &BundleRequest<'_>,
    boundary: String,
    body: &mut BodyDataStream,
) -> Result<ReceivedBundle, WireError> {
    let (uploads, account_id) = (&services.uploads, request.grant.key.id);
    uploads.check_file_size(body.size_hint().lower().saturating_sub(MAX_HEADER_BYTES))?;
    // The spool's usage is public, so it grows by stored sizes and never counts `Content-Length`.
    let mut admission =
        uploads.admit_upload(account_id, compute_flow_id(request.headers, request.prefix.as_bytes()), 0)?;
    let mut chunks = body.map_err(convert_body_error);
    // The parser has a copy of each part of the body.
    let reader = PartReader::new(&services.buffer_quota, account_id, &mut chunks, 2 * BUFFER_LENGTH)?;
    let (mut reader, mut files, mut total_size) = (MultipartReader::new(reader, boundary), Vec::new(), 0);
    let create_writer = |create: fn(&Spool) -> std::io::Result<SpoolWriter>| {
        let uploads = uploads.clone();
        run_blocking(move || create(&uploads.spool).map(Box::new))
    };
    let mut writer = create_writer(Spool::create_writer).await?;
    while let Some(head) = reader.read_head().await? {
        check_file_count(files.len() + 1)?;
        let (path, mut attributes, is_private) = request.describe_part(&head)?;
        let reserve_size = |size| {
            let size = total_size + if is_private { compute_stored_size(size) } else { size };
            uploads.check_file_size(size).and_then(|()| admission.spool_bytes.try_grow_to(size))
        };
        let receive_file = async {
            if !is_private {
                return receive_part(&mut reader, &head, request.grant, is_private, writer, reserve_size).await;
            }
            let plaintext_writer = create_writer(Spool::create_plaintext_writer).await?;
            let (digest, plaintext_writer) =
                receive_part(&mut reader, &head, request.grant, is_private, plaintext_writer, reserve_size).await?;
            attributes.set_plaintext(Some(&digest));
            let mut writer =
                append_ciphertext(uploads.get_catalog(&account_id), digest, plaintext_writer, writer).await?;
            Ok((writer.take_digest(), writer))
        };
        let digest;
        (digest, writer) = receive_file.await.map_err(|error| name_file(&path, error))?;
        total_size += digest.size;
        files.push(BundleFile { path, digest, attributes });
    }
    Ok(ReceivedBundle { files, writer, admission, received_at_ms: get_current_time_ms() })
}
