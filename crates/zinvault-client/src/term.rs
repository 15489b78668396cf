//! When a paid term is long enough for a write, and when its end needs attention.

use zinvault_ledger::deal::DealEntry;

const MAX_RENEWAL_WINDOW_MS: u64 = 90 * 24 * 3600 * 1000;

/// Returns whether a write of the same bytes may use `deal`. Otherwise it pays for a new term.
pub fn has_most_of_term_left(deal: &DealEntry, now_ms: u64) -> bool {
    now_ms < deal.recorded_at_ms.midpoint(deal.expires_at_ms)
}

/// Returns whether a new deal of `term_ms` would end after `deal`. It may not once `retention_ms` has been lowered.
pub fn can_extend_term(deal: &DealEntry, term_ms: u64, now_ms: u64) -> bool {
    now_ms.max(deal.recorded_at_ms).saturating_add(term_ms) >= deal.expires_at_ms
}

/// Computes how long before its expiry a gateway warns of a file and renews it.
pub fn compute_renewal_window_ms(term_ms: u64) -> u64 {
    MAX_RENEWAL_WINDOW_MS.min(term_ms / 5 * 2)
}
