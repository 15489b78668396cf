//! What an operator states about who and where it is. Nobody can check it. See `docs/protocol/placement.md`.

use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::batch::check_length;
use crate::codec::hash_value;
use crate::error::{FormatError, ensure};
use crate::ids::Height;
use crate::random::read_u64;

/// The longest name, site or region, in bytes of UTF-8.
pub const MAX_DECLARED_TEXT_LENGTH: usize = 64;

/// Stands for a site in assignment. A collision gains nothing, since any operator may declare any site.
pub(crate) type SiteId = NonZeroU64;

/// An operator's name and location. An empty field is undeclared.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Declaration {
    pub name: String,
    /// Equal for operators that can fail together, such as those in one building. ASCII case is ignored.
    pub site: String,
    /// Only displayed.
    pub region: String,
}

/// Lists the characters explicitly, because a consensus rule must not depend on the Unicode version of the compiler.
fn is_unprintable(character: char) -> bool {
    matches!(character,
        '\0'..='\u{1f}' | '\u{7f}'..='\u{9f}' | '\u{ad}' | '\u{61c}' | '\u{200b}' | '\u{200e}' | '\u{200f}'
        | '\u{2028}'..='\u{202e}' | '\u{2060}'..='\u{206f}' | '\u{feff}' | '\u{e0000}'..='\u{e007f}')
}

/// Checks one field of a [`Declaration`].
pub fn validate_declared_text(field: &'static str, text: &str) -> Result<(), FormatError> {
    check_length(field, text.len(), 0, MAX_DECLARED_TEXT_LENGTH)?;
    ensure!(!text.contains(is_unprintable) && text.trim_matches(' ') == text, FormatError::UnprintableText { field });
    Ok(())
}

impl Declaration {
    /// Returns whether no field is declared.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Checks the length and the characters of each field.
    pub fn validate_format(&self) -> Result<(), FormatError> {
        validate_declared_text("name", &self.name)?;
        validate_declared_text("site", &self.site)?;
        validate_declared_text("region", &self.region)
    }

    pub(crate) fn compute_site_id(&self) -> Option<SiteId> {
        let compute_id = || NonZeroU64::MIN | read_u64(&hash_value("site", &self.site.to_ascii_lowercase()));
        (!self.site.is_empty()).then(compute_id)
    }
}

/// One site that an operator has declared.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DeclaredSite {
    pub(crate) site_id: Option<SiteId>,
    /// The ledger time from which it counts.
    pub(crate) start_ms: u64,
    /// The height of its record, or 0 if the operator registered with it.
    pub(crate) height: Height,
}

/// What assignment knows of an operator's site, and what it owes the operator for avoiding that site.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placement {
    /// Counts until `latest_site` starts.
    former_site: DeclaredSite,
    pub(crate) latest_site: DeclaredSite,
    /// The draws that the operator has passed to others, less those that it has received. See `transition::placement`.
    pub(crate) draw_balances: [i8; 2],
}

impl Placement {
    pub(crate) fn new(declaration: &Declaration) -> Self {
        let latest_site = DeclaredSite { site_id: declaration.compute_site_id(), ..DeclaredSite::default() };
        Self { latest_site, ..Self::default() }
    }

    /// Returns the site that counts at ledger time `now_ms`.
    pub(crate) fn get_site(&self, now_ms: u64) -> DeclaredSite {
        if now_ms < self.latest_site.start_ms { self.former_site } else { self.latest_site }
    }

    /// Makes the site of `declaration` count after `notice_ms`, and cancels what the old site has earned.
    ///
    /// The next draws are public, so a change with immediate effect could exclude a chosen operator from a chosen volume.
    pub(crate) fn change_site(&mut self, declaration: &Declaration, height: Height, now_ms: u64, notice_ms: u64) {
        let site_id = declaration.compute_site_id();
        if site_id != self.latest_site.site_id {
            *self = Self {
                former_site: self.get_site(now_ms),
                latest_site: DeclaredSite { site_id, start_ms: now_ms + notice_ms, height },
                draw_balances: self.draw_balances.map(|balance| balance.min(0)),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn declare_site(site: &str) -> Declaration {
        Declaration { site: site.to_owned(), ..Declaration::default() }
    }

    #[test]
    fn text_is_bounded_and_printable() {
        for text in ["", "Hôtel de Ville, rack 7", "東京", "<b>\"a\" & 'b'</b>", &"é".repeat(32)] {
            assert_eq!(declare_site(text).validate_format(), Ok(()), "{text:?}");
        }
        for text in ["a\nb", "\u{1b}[2J", "a\u{9b}", "a\u{202e}b", "a\u{200b}", " a", "a ", &"é".repeat(33)] {
            assert!(declare_site(text).validate_format().is_err(), "{text:?}");
        }
    }

    #[test]
    fn a_changed_site_counts_after_the_notice_and_a_second_change_restarts_it() {
        let get_site_id = |site| declare_site(site).compute_site_id();
        let mut placement = Placement::new(&declare_site("a"));
        placement.change_site(&declare_site("A"), 1, 0, 100);
        assert_eq!(placement, Placement::new(&declare_site("a")));
        placement.change_site(&declare_site("b"), 2, 10, 100);
        placement.change_site(&declare_site("c"), 3, 50, 100);
        assert_eq!([110, 149, 150].map(|now_ms| placement.get_site(now_ms).site_id), ["a", "a", "c"].map(get_site_id));
        assert_eq!(get_site_id(""), None);
    }
}
