//! What a conditional write or deletion requires of its path's current content.

use super::Entry;

/// The value of `If-Match` or `If-None-Match`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum EtagSet {
    Any,
    /// Without their quotes.
    Listed(Vec<String>),
}

impl EtagSet {
    /// Returns whether the set has the ETag of `entry`.
    pub fn matches_entry(&self, entry: &Entry) -> bool {
        match self {
            Self::Any => true,
            Self::Listed(etags) => etags.contains(&entry.get_etag()),
        }
    }
}

/// Requirements that must all hold. Times are seconds since the Unix epoch, the precision of HTTP dates.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Condition {
    pub if_match: Option<EtagSet>,
    pub if_none_match: Option<EtagSet>,
    pub unmodified_since_s: Option<u64>,
    pub modified_at_s: Option<u64>,
    pub size: Option<u64>,
}

impl Condition {
    /// Returns whether nothing is required.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Evaluates the condition. A path without an entry fails `if_match` only.
    pub fn is_met_by(&self, entry: Option<&Entry>) -> bool {
        let Some(entry) = entry else { return self.if_match.is_none() };
        let modified_at_s = entry.modified_at_ms / 1000;
        self.if_match.as_ref().is_none_or(|etags| etags.matches_entry(entry))
            && self.if_none_match.as_ref().is_none_or(|etags| !etags.matches_entry(entry))
            && self.unmodified_since_s.is_none_or(|time_s| modified_at_s <= time_s)
            && self.modified_at_s.is_none_or(|time_s| modified_at_s == time_s)
            && self.size.is_none_or(|size| entry.get_content_digest().size == size)
    }
}

impl Entry {
    /// Returns the ETag without its quotes.
    ///
    /// Only a file stored through S3 has an MD5. The suffix of a multipart ETag keeps clients from taking others for one.
    pub fn get_etag(&self) -> String {
        self.attributes.headers.get("etag").cloned().unwrap_or_else(|| format!("{:.32}-1", self.digest.file_id))
    }
}
