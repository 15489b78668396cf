//! The three operations that list a bucket's objects.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use s3s::dto::*;
use s3s::{S3Result, s3_error};

use super::keys::encode_key;
use super::object::{get_etag, to_timestamp};
use super::response::is_xml_text;
use super::session::{Session, build_path, is_live};
use super::to_s3_error;

pub(super) const MAX_PAGE_LENGTH: i32 = 1000;

/// Resolves a parameter such as `max-keys`.
pub(super) fn resolve_page_length(requested_length: Option<i32>) -> S3Result<usize> {
    let length = requested_length.unwrap_or(MAX_PAGE_LENGTH).min(MAX_PAGE_LENGTH);
    length.try_into().map_err(|_| s3_error!(InvalidArgument, "the page length {length} is negative"))
}

pub(super) struct Query {
    pub bucket: String,
    pub prefix: String,
    pub delimiter: Option<String>,
    pub max_keys: usize,
    pub encoding_type: Option<EncodingType>,
}

#[derive(Default)]
struct Page {
    objects: Vec<Object>,
    prefixes: Vec<CommonPrefix>,
    /// The last key or common prefix, not encoded, if more follow.
    next_marker: Option<String>,
}

impl Query {
    pub fn new(
        bucket: String,
        prefix: Option<String>,
        delimiter: Option<String>,
        max_keys: Option<i32>,
        encoding_type: Option<EncodingType>,
    ) -> S3Result<Self> {
        if encoding_type.as_ref().is_some_and(|encoding| encoding.as_str() != EncodingType::URL) {
            return Err(s3_error!(InvalidArgument, "the only encoding-type is url"));
        }
        let (delimiter, max_keys) = (delimiter.filter(|text| !text.is_empty()), resolve_page_length(max_keys)?);
        Ok(Self { bucket, prefix: prefix.unwrap_or_default(), delimiter, max_keys, encoding_type })
    }

    pub fn encode_text(&self, text: &str) -> String {
        match self.encoding_type {
            Some(_) => text.split('/').map(urlencoding::encode).collect::<Vec<_>>().join("/"),
            None => text.to_owned(),
        }
    }

    pub fn encode_optional_text(&self, text: &Option<String>) -> Option<String> {
        text.as_ref().map(|text| self.encode_text(text))
    }

    /// Returns `key` up to and including its first delimiter after the prefix.
    fn find_common_prefix<'a>(&self, key: &'a str) -> Option<&'a str> {
        let delimiter = self.delimiter.as_ref()?;
        Some(&key[..self.prefix.len() + key.strip_prefix(&self.prefix)?.find(delimiter)? + delimiter.len()])
    }
}

impl Session<'_> {
    async fn read_page(&self, query: &Query, marker: &str) -> S3Result<Page> {
        let prefix = build_path(&query.bucket, &query.prefix);
        let mut entries = self.view.list_entries(self.grant.narrow_prefix(&prefix).map_err(to_s3_error)?);
        match query.find_common_prefix(marker) {
            Some(prefix) => entries.skip_past_prefix(&build_path(&query.bucket, prefix)),
            None => entries.skip_past_path(&build_path(&query.bucket, marker)),
        }
        let (mut page, mut last_item) = (Page::default(), None);
        while let Some(entry) = entries.read_entry().await {
            let key = &*encode_key(&entry.path[query.bucket.len() + 1..]);
            if !is_live(&entry) || !key.starts_with(&query.prefix) {
                continue;
            }
            if page.objects.len() + page.prefixes.len() == query.max_keys {
                page.next_marker = last_item;
                break;
            }
            let common_prefix = query.find_common_prefix(key);
            last_item = Some(common_prefix.unwrap_or(key).to_owned());
            if let Some(prefix) = common_prefix {
                entries.skip_past_prefix(&build_path(&query.bucket, prefix));
                page.prefixes.push(CommonPrefix { prefix: Some(query.encode_text(prefix)) });
                continue;
            }
            page.objects.push(Object {
                key: Some(query.encode_text(key)),
                size: Some(entry.get_content_digest().size as i64),
                e_tag: Some(get_etag(&entry)),
                last_modified: Some(to_timestamp(entry.modified_at_ms)),
                storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
                ..Object::default()
            });
        }
        self.check_view().map(|()| page)
    }

    fn add_owners(&self, page: &mut Page) {
        let owner = self.build_owner();
        page.objects.iter_mut().for_each(|object| object.owner = Some(owner.clone()));
    }

    pub async fn list_objects(&self, input: ListObjectsInput) -> S3Result<ListObjectsOutput> {
        let query = Query::new(input.bucket, input.prefix, input.delimiter, input.max_keys, input.encoding_type)?;
        let marker = input.marker.unwrap_or_default();
        let mut page = self.read_page(&query, &marker).await?;
        self.add_owners(&mut page);
        Ok(ListObjectsOutput {
            marker: Some(query.encode_text(&marker)),
            delimiter: query.encode_optional_text(&query.delimiter),
            next_marker: query.encode_optional_text(&page.next_marker),
            is_truncated: Some(page.next_marker.is_some()),
            contents: Some(page.objects),
            common_prefixes: Some(page.prefixes),
            max_keys: Some(query.max_keys as i32),
            // The AWS SDKs do not decode this field in this version of the operation.
            prefix: Some(if is_xml_text(&query.prefix) { query.prefix } else { query.encode_text(&query.prefix) }),
            name: Some(query.bucket),
            encoding_type: query.encoding_type,
            request_charged: None,
        })
    }

    pub async fn list_objects_v2(&self, input: ListObjectsV2Input) -> S3Result<ListObjectsV2Output> {
        let query = Query::new(input.bucket, input.prefix, input.delimiter, input.max_keys, input.encoding_type)?;
        let marker = match input.continuation_token.as_ref().filter(|token| !token.is_empty()) {
            Some(token) => (URL_SAFE_NO_PAD.decode(token).ok().and_then(|bytes| String::from_utf8(bytes).ok()))
                .ok_or_else(|| s3_error!(InvalidArgument, "continuation-token is not that of an earlier page"))?,
            None => input.start_after.clone().unwrap_or_default(),
        };
        let mut page = self.read_page(&query, &marker).await?;
        if input.fetch_owner == Some(true) {
            self.add_owners(&mut page);
        }
        Ok(ListObjectsV2Output {
            prefix: Some(query.encode_text(&query.prefix)),
            delimiter: query.encode_optional_text(&query.delimiter),
            start_after: query.encode_optional_text(&input.start_after),
            continuation_token: input.continuation_token,
            key_count: Some((page.objects.len() + page.prefixes.len()) as i32),
            is_truncated: Some(page.next_marker.is_some()),
            next_continuation_token: page.next_marker.map(|marker| URL_SAFE_NO_PAD.encode(marker)),
            contents: Some(page.objects),
            common_prefixes: Some(page.prefixes),
            max_keys: Some(query.max_keys as i32),
            name: Some(query.bucket),
            encoding_type: query.encoding_type,
            request_charged: None,
        })
    }

    /// Lists the current objects, as for a bucket without versioning. Tools use this to empty a bucket.
    pub async fn list_object_versions(&self, input: ListObjectVersionsInput) -> S3Result<ListObjectVersionsOutput> {
        let query = Query::new(input.bucket, input.prefix, input.delimiter, input.max_keys, input.encoding_type)?;
        let page = self.read_page(&query, input.key_marker.as_deref().unwrap_or_default()).await?;
        let to_version = |Object { key, size, e_tag, last_modified, .. }| {
            let (version_id, is_latest) = (Some("null".into()), Some(true));
            ObjectVersion { key, size, e_tag, last_modified, version_id, is_latest, ..ObjectVersion::default() }
        };
        Ok(ListObjectVersionsOutput {
            prefix: Some(query.encode_text(&query.prefix)),
            delimiter: query.encode_optional_text(&query.delimiter),
            key_marker: query.encode_optional_text(&input.key_marker),
            next_key_marker: query.encode_optional_text(&page.next_marker),
            next_version_id_marker: page.next_marker.as_ref().map(|_| "null".into()),
            is_truncated: Some(page.next_marker.is_some()),
            versions: Some(page.objects.into_iter().map(to_version).collect()),
            common_prefixes: Some(page.prefixes),
            max_keys: Some(query.max_keys as i32),
            name: Some(query.bucket),
            encoding_type: query.encoding_type,
            ..ListObjectVersionsOutput::default()
        })
    }
}
