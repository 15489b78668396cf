//! `CompleteMultipartUpload`: the parts become one file with one deal and one receipt.

use std::fs::File;
use std::io::{BufRead, BufReader};

use axum::http::HeaderMap;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use futures::{StreamExt, TryStreamExt};
use s3s::crypto::{Checksum, Md5};
use s3s::dto::{ChecksumType, CompleteMultipartUploadInput, CompleteMultipartUploadOutput, CompletedPart};
use s3s::{S3Request, S3Response, S3Result, s3_error};
use tokio_util::io::ReaderStream;
use zinvault_client::catalog::Entry;

use super::checksums::{CHECKSUM_PREFIX, Hasher, compare_digest, find_algorithm};
use super::object::{ETAG_HEADER, build_file_id_header, get_etag, get_header};
use super::part_store::{StoredPart, UploadDescription};
use super::session::{Session, build_path};
use super::to_s3_error;
use crate::http::body::receive_upload;
use crate::uploads::to_disk_error;

const CHECKSUM_TYPE_HEADER: &str = "x-amz-checksum-type";
const READ_LENGTH: usize = 256 << 10;

/// Computes S3's ETag of a multipart object from those of its parts.
fn compute_etag(parts: &[CompletedPart]) -> Option<String> {
    let digests: Option<Vec<_>> = parts.iter().map(|part| hex::decode(part.e_tag.as_ref()?.value()).ok()).collect();
    Some(format!("{}-{}", hex::encode(Md5::checksum(&digests?.concat())), parts.len()))
}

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
    if let Some(stated_text) = get_header(headers, &name) {
        compare_digest(&name, &digest, stated_text.strip_suffix(&suffix).unwrap_or(stated_text))?;
    }
    Ok(vec![(name, BASE64.encode(digest) + &suffix), (CHECKSUM_TYPE_HEADER.into(), checksum_type.into())])
}

fn build_response(bucket: String, key: String, entry: &Entry) -> S3Response<CompleteMultipartUploadOutput> {
    let get_checksum = |suffix: &str| entry.attributes.headers.get(&format!("{CHECKSUM_PREFIX}{suffix}")).cloned();
    let output = CompleteMultipartUploadOutput {
        location: Some(format!("/{bucket}/{}", urlencoding::encode(&key))),
        bucket: Some(bucket),
        key: Some(key),
        e_tag: Some(get_etag(entry)),
        checksum_crc32: get_checksum("crc32"),
        checksum_crc32c: get_checksum("crc32c"),
        checksum_crc64nvme: get_checksum("crc64nvme"),
        checksum_sha1: get_checksum("sha1"),
        checksum_sha256: get_checksum("sha256"),
        checksum_type: get_checksum("type").map(ChecksumType::from),
        ..Default::default()
    };
    S3Response::with_headers(output, build_file_id_header(entry))
}

impl Session<'_> {
    /// The parts stay until the object has its receipt and name, so a client may time out and send this again.
    pub async fn complete_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> S3Result<S3Response<CompleteMultipartUploadOutput>> {
        let CompleteMultipartUploadInput { bucket, key, upload_id, multipart_upload, mpu_object_size, .. } =
            request.input;
        let (stated_parts, path) =
            (multipart_upload.and_then(|it| it.parts).unwrap_or_default(), build_path(&bucket, &key));
        let etag = compute_etag(&stated_parts).unwrap_or_default();
        let upload = match self.get_upload(&bucket, &key, &upload_id) {
            Ok(upload) => upload,
            // An earlier attempt may have succeeded after its client left.
            Err(error) => {
                let entry = self.find_object(&path).await?.filter(|entry| get_etag(entry).value() == etag);
                return entry.map(|entry| build_response(bucket, key, &entry)).ok_or(error);
            }
        };
        if stated_parts.is_empty() {
            return Err(s3_error!(MalformedXML, "the request lists no parts"));
        } else if !stated_parts.is_sorted_by(|left, right| left.part_number < right.part_number) {
            return Err(s3_error!(InvalidPartOrder));
        }
        let mut stored_parts = upload.read_parts().await;
        let match_part = |stated: CompletedPart| {
            let (number, md5) =
                (stated.part_number.unwrap_or_default(), stated.e_tag.as_ref().map(|etag| etag.value()));
            let part = stored_parts.remove(&number).filter(|part| Some(&*part.md5) == md5);
            Ok((stated, part.ok_or_else(|| s3_error!(InvalidPart, "there is no part {number} with the stated ETag"))?))
        };
        let parts = stated_parts.into_iter().map(match_part).collect::<S3Result<Vec<_>>>()?;
        let size: u64 = parts.iter().map(|(_, part)| part.size).sum();
        if mpu_object_size.is_some_and(|stated_size| stated_size != size as i64) {
            return Err(s3_error!(InvalidRequest, "x-amz-mp-object-size differs from the parts' {size} bytes"));
        }
        let write = self.begin_write(path, &request.headers).await?;

        let (upload_id, mut attributes) = (upload.id, upload.description.attributes.clone());
        let part_paths: Vec<_> = parts.iter().map(|(_, part)| part.path.clone()).collect();
        let checksums =
            zinvault_client::run_blocking(move || verify_parts(&upload.description, &parts, &request.headers));
        attributes.headers.extend(checksums.await?.into_iter().chain([(ETAG_HEADER.into(), etag)]));
        let files = futures::stream::iter(part_paths).then(tokio::fs::File::open);
        let mut chunks = files
            .map_ok(|file| ReaderStream::with_capacity(file, READ_LENGTH))
            .try_flatten()
            .map_err(to_disk_error)
            .fuse()
            .boxed();
        let received = receive_upload(&self.backend.services, self.account_id(), &mut chunks, Some(size)).await;
        let entry = self.save_object(write, received.map_err(to_s3_error)?, attributes).await?;
        self.backend.parts.remove_upload(&upload_id).await;
        Ok(build_response(bucket, key, &entry))
    }
}
