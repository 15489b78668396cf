//! Verifies the parts of a multipart upload, and joins them into one file.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::sync::Arc;

use axum::http::HeaderMap;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use futures::{StreamExt, TryStreamExt};
use s3s::crypto::{Checksum, Md5};
use s3s::dto::{ChecksumType, CompletedPart};
use s3s::{S3Result, s3_error};
use tokio_util::io::ReaderStream;

use super::checksums::{CHECKSUM_TYPE_HEADER, Hasher, compare_digest, find_algorithm};
use super::object::get_header;
use super::part_store::{OpenUpload, StoredPart, UploadDescription};
use super::to_s3_error;
use crate::authorization::Grant;
use crate::http::Services;
use crate::http::body::receive_upload;
use crate::uploads::{ReceivedUpload, to_disk_error};

const READ_LENGTH: usize = 256 << 10;

fn list_stated_checksums(part: &CompletedPart) -> impl Iterator<Item = (&'static str, &String)> {
    let checksums = [
        ("crc32", &part.checksum_crc32),
        ("crc32c", &part.checksum_crc32c),
        ("crc64nvme", &part.checksum_crc64nvme),
        ("sha1", &part.checksum_sha1),
        ("sha256", &part.checksum_sha256),
    ];
    checksums.into_iter().filter_map(|(algorithm, text)| Some((algorithm, text.as_ref()?)))
}

/// Checks the file of `part` against its MD5 and the checksums in `stated`, and passes it to `hasher`. Blocks the thread.
fn verify_part(stated: &CompletedPart, part: &StoredPart, hasher: Option<&mut Hasher>) -> S3Result {
    let to_error = |error| to_s3_error(to_disk_error(error));
    let mut stated_hashers =
        list_stated_checksums(stated).map(|(it, _)| Hasher::new(it)).collect::<S3Result<Vec<_>>>()?;
    let (mut md5, mut hashers) = (Md5::new(), Vec::from_iter(stated_hashers.iter_mut().chain(hasher)));
    let mut reader = BufReader::with_capacity(READ_LENGTH, File::open(&part.path).map_err(to_error)?);
    while let bytes @ [_, ..] = reader.fill_buf().map_err(to_error)? {
        md5.update(bytes);
        hashers.iter_mut().for_each(|hasher| hasher.update(bytes));
        let length = bytes.len();
        reader.consume(length);
    }
    let found_texts = stated_hashers.into_iter().map(|hasher| BASE64.encode(hasher.finalize()));
    if hex::encode(md5.finalize()) != part.md5
        || !found_texts.eq(list_stated_checksums(stated).map(|(_, it)| it.clone()))
    {
        let number = stated.part_number.unwrap_or_default();
        return Err(s3_error!(InvalidPart, "part {number} does not match its ETag or checksum; send it again"));
    }
    Ok(())
}

/// Verifies all parts and the checksum in `headers`, and returns the object's checksum headers. Blocks the thread.
fn verify_parts(
    description: &UploadDescription,
    parts: &[(CompletedPart, StoredPart)],
    headers: &HeaderMap,
) -> S3Result<Vec<(String, String)>> {
    let Some(algorithm) = find_algorithm(headers)?.or(description.checksum_algorithm.clone()) else {
        return parts.iter().try_for_each(|(stated, part)| verify_part(stated, part, None)).map(|()| Vec::new());
    };
    let (mut hasher, is_composite) = (Hasher::new(&algorithm)?, description.is_checksum_composite);
    for (stated, part) in parts {
        if is_composite {
            let mut part_hasher = Hasher::new(&algorithm)?;
            verify_part(stated, part, Some(&mut part_hasher))?;
            hasher.update(&part_hasher.finalize());
        } else {
            verify_part(stated, part, Some(&mut hasher))?;
        }
    }
    let (name, digest) = (hasher.get_header_name(), hasher.finalize());
    let (checksum_type, suffix) = match is_composite {
        true => (ChecksumType::COMPOSITE, format!("-{}", parts.len())),
        false => (ChecksumType::FULL_OBJECT, String::new()),
    };
    if get_header(headers, CHECKSUM_TYPE_HEADER).is_some_and(|stated_type| stated_type != checksum_type) {
        return Err(s3_error!(InvalidRequest, "the upload was created with the checksum type {checksum_type}"));
    }
    if let Some(stated_text) = get_header(headers, &name) {
        compare_digest(&name, &digest, stated_text.strip_suffix(&suffix).unwrap_or(stated_text))?;
    }
    Ok(vec![(name, BASE64.encode(digest) + &suffix), (CHECKSUM_TYPE_HEADER.into(), checksum_type.into())])
}

/// Returns the file that consists of `stated_parts`, and its checksum headers.
pub(super) async fn assemble_parts(
    services: &Services,
    grant: &Grant,
    upload: Arc<OpenUpload>,
    stated_parts: Vec<CompletedPart>,
    headers: HeaderMap,
    is_private: bool,
) -> S3Result<(ReceivedUpload, Vec<(String, String)>)> {
    if stated_parts.is_empty() {
        return Err(s3_error!(MalformedXML, "the request lists no parts"));
    } else if !stated_parts.is_sorted_by(|left, right| left.part_number < right.part_number) {
        return Err(s3_error!(InvalidPartOrder));
    }
    let mut stored_parts = upload.read_parts().await;
    // Concurrent parts were checked without each other's sizes.
    upload
        .description
        .check_part_sizes(&Vec::from_iter(stored_parts.values().map(|part| part.size)), &services.uploads)?;
    let match_part = |stated: CompletedPart| {
        let (number, md5) = (stated.part_number.unwrap_or_default(), stated.e_tag.as_ref().map(|etag| etag.value()));
        let part = stored_parts.remove(&number).filter(|part| Some(&*part.md5) == md5);
        Ok((stated, part.ok_or_else(|| s3_error!(InvalidPart, "there is no part {number} with the stated ETag"))?))
    };
    let parts = stated_parts.into_iter().map(match_part).collect::<S3Result<Vec<_>>>()?;
    let size: u64 = parts.iter().map(|(_, part)| part.size).sum();
    if get_header(&headers, "x-amz-mp-object-size").is_some_and(|stated_size| stated_size.parse() != Ok(size)) {
        return Err(s3_error!(InvalidRequest, "x-amz-mp-object-size differs from the parts' {size} bytes"));
    }
    let flow_id = crate::uploads::compute_flow_id(&headers, format!("{}/", upload.description.bucket).as_bytes());
    let part_paths: Vec<_> = parts.iter().map(|(_, part)| part.path.clone()).collect();
    let verification = zinvault_client::run_blocking(move || verify_parts(&upload.description, &parts, &headers));
    let files = futures::stream::iter(part_paths).then(tokio::fs::File::open);
    let mut chunks = files
        .map_ok(|file| ReaderStream::with_capacity(file, READ_LENGTH))
        .try_flatten()
        .map_err(to_disk_error)
        .fuse()
        .boxed();
    // Each takes seconds for a gigabyte. The copy is only a temporary file until the caller submits it.
    let (checksums, received) =
        tokio::join!(verification, receive_upload(services, grant, flow_id, &mut chunks, Some(size), is_private));
    let checksums = checksums?;
    Ok((received.map_err(to_s3_error)?, checksums))
}
