//! Which records each version has.

use crate::batch::Batch;
use crate::version::ProtocolVersion;

/// Returns whether `value` is one of the first `variant_count` variants of its enum.
pub(crate) fn is_among_variants(value: &impl borsh::BorshSerialize, variant_count: u8) -> bool {
    let mut tag = [u8::MAX];
    // The write stops with an error after the tag, because the buffer is full.
    drop(value.serialize(&mut tag.as_mut_slice()));
    tag[0] < variant_count
}

impl Batch {
    /// Returns whether blocks of `version` may contain the batch.
    pub fn is_in_version(&self, version: ProtocolVersion) -> bool {
        match version {
            ..=4 if !self.has_version4_encoding() => false,
            1 => self.has_version2_encoding() && self.is_in_version1(),
            2 => self.has_version2_encoding() && !self.is_retired(),
            3 => self.has_version3_encoding() && !self.is_retired(),
            _ => !self.is_retired(),
        }
    }

    /// Returns whether a release of version 3 can decode the batch.
    fn has_version3_encoding(&self) -> bool {
        match self {
            Self::Operator(signed) => is_among_variants(&signed.body.action, 12),
            Self::Account(signed) => is_among_variants(&signed.body.action, 11),
            _ => true,
        }
    }

    /// Returns whether a release of version 2 can decode the batch. Later variants follow the counted ones.
    fn has_version2_encoding(&self) -> bool {
        match self {
            Self::Deals(batch) => batch.deals.iter().all(|keyed| keyed.deal.catalog_entry.is_none()),
            Self::Operator(signed) => is_among_variants(&signed.body.action, 12),
            Self::Account(signed) => is_among_variants(&signed.body.action, 10),
            _ => is_among_variants(self, 5),
        }
    }
}
