//! The deals that a client knows of one account, and the proof that the account has no others.
//!
//! The ledger keeps what an account has paid for deals, and refunds only unsaved ones. Every price is positive. So
//! distinct saved deals whose prices add up to that total are all of the account's deals.

use std::collections::{BTreeMap, HashSet, VecDeque};

use zinvault_ledger::ids::{Credits, DealId, FileId, Height, Tick};

/// The states that wait for the receipts of the deals that were unsaved in them.
const MAX_UNMATCHED_STATES: usize = 3;

/// What an account had paid for deals after one final block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct PaidState {
    pub height: Height,
    pub tick: Tick,
    pub paid_credits: i128,
}

#[derive(Debug, Default)]
pub(super) struct AccountDeals {
    /// Covers the file of every known deal. A collision costs only a look-up.
    file_prefixes: HashSet<u64>,
    /// The latest state whose deals are all known. It starts as that of block 0.
    matched_state: PaidState,
    has_match: bool,
    /// The known deals above `matched_state`.
    later_prices: BTreeMap<(Height, DealId), Credits>,
    /// Oldest first, and all above `matched_state`.
    unmatched_states: VecDeque<PaidState>,
}

fn get_file_prefix(file_id: &FileId) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| file_id.0[index]))
}

impl AccountDeals {
    /// Returns the latest state up to which the account provably has no deal for `file_id`.
    pub fn find_absence(&self, file_id: &FileId) -> Option<PaidState> {
        (self.has_match && !self.has_file(file_id)).then_some(self.matched_state)
    }

    /// Returns whether a known deal may be for `file_id`.
    pub fn has_file(&self, file_id: &FileId) -> bool {
        self.file_prefixes.contains(&get_file_prefix(file_id))
    }

    /// Returns whether the first state, or several in a row, have had unknown deals.
    pub fn lacks_deals(&self) -> bool {
        self.unmatched_states.len() >= if self.has_match { 2 } else { 1 }
    }

    /// Counts the items that occupy memory.
    pub fn count_items(&self) -> usize {
        self.file_prefixes.len() + self.later_prices.len()
    }

    /// Adds a saved deal. `price` includes that of its catalog entry.
    pub fn add_deal(&mut self, file_id: &FileId, deal_id: DealId, height: Height, price: Credits) {
        self.file_prefixes.insert(get_file_prefix(file_id));
        if height > self.matched_state.height {
            let known_price = self.later_prices.entry((height, deal_id)).or_default();
            *known_price = price.max(*known_price);
        }
    }

    /// Takes a proven state, and compares it and the earlier unmatched ones with the known deals.
    pub fn add_state(&mut self, state: PaidState) {
        let last_height = self.unmatched_states.back().map(|last| last.height);
        if last_height.or(self.has_match.then_some(self.matched_state.height)) < Some(state.height) {
            self.unmatched_states.push_back(state);
        }
        let is_matched = |state: &&PaidState| {
            let prices = self.later_prices.iter().take_while(|((height, _), _)| *height <= state.height);
            self.matched_state.paid_credits + prices.map(|(_, price)| i128::from(*price)).sum::<i128>()
                == state.paid_credits
        };
        if let Some(&state) = self.unmatched_states.iter().rfind(is_matched) {
            self.set_matched_state(state);
        }
        self.unmatched_states.drain(..self.unmatched_states.len().saturating_sub(MAX_UNMATCHED_STATES));
    }

    /// Takes the files and the total of a list of saved deals, and a state that was read after that list.
    pub fn import_deals(&mut self, file_ids: &[FileId], paid_credits: i128, state: PaidState) {
        if paid_credits == state.paid_credits && state.height >= self.matched_state.height {
            self.file_prefixes.extend(file_ids.iter().map(get_file_prefix));
            self.set_matched_state(state);
        }
    }

    fn set_matched_state(&mut self, state: PaidState) {
        (self.matched_state, self.has_match) = (state, true);
        self.later_prices.retain(|(height, _), _| *height > state.height);
        self.unmatched_states.retain(|unmatched| unmatched.height > state.height);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use zinvault_ledger::Hash;

    use super::*;

    struct ModelDeal {
        file_id: FileId,
        height: Height,
        price: Credits,
        is_own: bool,
        /// `None` while it may still be released.
        saved_height: Option<Height>,
    }

    /// Returns the number of heights at which a new file needed no look-up.
    fn run_history(seed: u64, foreign_probability: f64, import_probability: f64) -> usize {
        let (mut random, mut account) = (StdRng::seed_from_u64(seed), AccountDeals::default());
        let (mut deals, mut states, mut cleared_count) = (Vec::<ModelDeal>::new(), Vec::new(), 0);
        for height in 1..200 {
            if random.random_bool(0.3) {
                // Few prices, so that different sets of deals often have equal totals.
                let (file_id, price) = (Hash(random.random()), random.random_range(1..=2));
                let is_own = !random.random_bool(foreign_probability);
                deals.push(ModelDeal { file_id, height, price, is_own, saved_height: None });
            }
            deals.retain(|deal| deal.saved_height.is_some() || random.random_bool(0.9));
            for deal in deals.iter_mut().filter(|_| random.random_bool(0.5)) {
                deal.saved_height.get_or_insert(height);
                // A repeated upload gets the same receipt again.
                if deal.is_own {
                    let deal_id = DealId::new(&Default::default(), &deal.file_id, 0);
                    account.add_deal(&deal.file_id, deal_id, deal.height, deal.price);
                }
            }
            let paid_credits = deals.iter().map(|deal| i128::from(deal.price)).sum();
            states.push(PaidState { height, tick: height, paid_credits });
            if random.random_bool(import_probability) {
                let listed = Vec::from_iter(deals.iter().filter(|deal| deal.saved_height.is_some()));
                let file_ids = Vec::from_iter(listed.iter().map(|deal| deal.file_id));
                let listed_credits = listed.iter().map(|deal| i128::from(deal.price)).sum();
                account.import_deals(&file_ids, listed_credits, states[states.len() - 1]);
            }
            // A node may answer with an old state.
            account.add_state(states[states.len().saturating_sub(random.random_range(1..=3))]);
            for deal in &deals {
                assert!(account.find_absence(&deal.file_id).is_none_or(|it| it.height < deal.height), "seed {seed}");
            }
            cleared_count += usize::from(account.find_absence(&Hash::ZERO).is_some_and(|it| it.height + 10 > height));
        }
        cleared_count
    }

    #[test]
    fn no_recorded_file_is_reported_absent_and_imports_recover_from_other_writers() {
        let count_cleared = |foreign_probability, import_probability| {
            (0..200).map(|seed| run_history(seed, foreign_probability, import_probability)).sum::<usize>() / 200
        };
        let counts = [count_cleared(0.0, 0.0), count_cleared(0.2, 0.0), count_cleared(0.2, 0.3)];
        assert!(matches!(counts, [190..200, 0..60, 170..200]), "{counts:?}");
    }
}
