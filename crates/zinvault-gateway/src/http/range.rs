//! The `Range` request header (RFC 9110, section 14).

use std::ops::Range;

/// The part of a file that a request selects.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Selection {
    /// Also the answer to a malformed header, another unit or several ranges, which a server may ignore.
    Whole,
    Part(Range<u64>),
    Unsatisfiable,
}

/// Applies the header value `range` to a file of `size` bytes.
pub(super) fn select_range(range: &str, size: u64) -> Selection {
    match parse_range(range, size) {
        None => Selection::Whole,
        Some(range) if range.is_empty() => Selection::Unsatisfiable,
        Some(range) => Selection::Part(range),
    }
}

fn parse_range(range: &str, size: u64) -> Option<Range<u64>> {
    match range.strip_prefix("bytes=")?.trim().split_once('-')? {
        ("", suffix_length) => Some(size.saturating_sub(parse_position(suffix_length)?)..size),
        (first, "") => Some(parse_position(first)?..size),
        (first, last) => {
            let (first, last) = (parse_position(first)?, parse_position(last)?);
            (first <= last).then(|| first..last.saturating_add(1).min(size))
        }
    }
}

fn parse_position(digits: &str) -> Option<u64> {
    let is_number = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    is_number.then(|| digits.parse().unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests {
    use super::Selection::{Part, Unsatisfiable, Whole};
    use super::*;

    #[test]
    fn every_form_of_range_selects_the_expected_bytes() {
        for (range, size, expected) in [
            ("bytes=0-0", 10, Part(0..1)),
            ("bytes=3-", 10, Part(3..10)),
            ("bytes=-4", 10, Part(6..10)),
            ("bytes=-40", 10, Part(0..10)),
            ("bytes=5-99999999999999999999999", 10, Part(5..10)),
            ("bytes=10-", 10, Unsatisfiable),
            ("bytes=-0", 10, Unsatisfiable),
            ("bytes=0-", 0, Unsatisfiable),
            ("bytes=5-4", 10, Whole),
            ("bytes=0-1,3-4", 10, Whole),
            ("bytes=-", 10, Whole),
            ("lines=1-2", 10, Whole),
        ] {
            assert_eq!(select_range(range, size), expected, "{range}");
        }
    }
}
