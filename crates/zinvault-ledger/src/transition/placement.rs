//! Spreads the copies of a volume over owners and sites, without changing anybody's share. See `journal/decisions/distinct-holders.md`.
//!
//! Every draw first ignores both. If it hits an owner or a site that the volume has, the drawn operator passes the draw
//! to another one, which then owes a draw. Debts are bounded, so no declaration gains more than that bound, once.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::Transition;
use super::assignment::Candidate;
use crate::declaration::SiteId;
use crate::ids::{AccountId, OperatorId, REPLICA_COUNT};
use crate::operator::Operator;
use crate::random::RandomStream;

/// The draws that all operators of a small network may owe together. In a large one, each may owe one.
const MAX_TOTAL_DEBT: usize = 128;
/// A site with at most this percentage of the capacity gets at most two copies of a volume.
const MAX_SITE_PERCENT: u128 = 60;
/// An owner with at most this percentage gets one copy, which raises the others' shares by at most a third.
const MAX_OWNER_PERCENT: u128 = 50;
/// The same bound for the two largest owners together.
const MAX_OWNER_PAIR_PERCENT: u128 = 75;

/// What an operator shares with others that can fail together with it.
#[derive(Clone, Copy)]
pub(crate) struct FailureDomains {
    owner_id: AccountId,
    site_id: Option<SiteId>,
}

/// The index in `Placement::draw_balances`. Only holders have weight, so the two kinds of draw are never exchanged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CopyRole {
    Holder,
    Standby,
}

/// The owners and the site that are so large that limiting their copies would hand the network to the rest.
#[derive(Clone, Default)]
pub(crate) struct DominantDomains {
    owner_ids: Vec<AccountId>,
    site_id: Option<SiteId>,
}

/// How much an operator shares with the other copies of a volume. Less is better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Overlap {
    /// Whether a holder would be the second of its owner or the third of its site, unless that one is dominant.
    is_forbidden: bool,
    owner_count: usize,
    site_count: usize,
}

impl Overlap {
    fn exceeds_limits(&self) -> bool {
        self.owner_count > 0 || self.site_count >= REPLICA_COUNT - 1
    }
}

/// The copies beside which one more is placed.
pub(crate) struct PeerCopies {
    role: CopyRole,
    copies: Vec<(OperatorId, FailureDomains)>,
}

/// Sums the capacities by key, largest first.
fn sum_capacities<K: Ord>(capacities: impl Iterator<Item = (K, u64)>) -> Vec<(Reverse<u128>, K)> {
    let mut sums = BTreeMap::new();
    capacities.for_each(|(key, capacity_bytes)| *sums.entry(key).or_default() += u128::from(capacity_bytes));
    let mut sums = Vec::from_iter(sums.into_iter().map(|(key, sum)| (Reverse(sum), key)));
    sums.sort_unstable();
    sums
}

impl DominantDomains {
    fn from_capacities(capacities: &[(FailureDomains, u64)]) -> Self {
        let total_bytes: u128 = capacities.iter().map(|&(_, capacity_bytes)| u128::from(capacity_bytes)).sum();
        let exceeds = |byte_count: u128, percent: u128| 100 * byte_count > percent * total_bytes;
        let sites = sum_capacities(capacities.iter().filter_map(|(it, bytes)| Some((it.site_id?, *bytes))));
        let owners = sum_capacities(capacities.iter().map(|(it, bytes)| (it.owner_id, *bytes)));
        let pair = &owners[..owners.len().min(2)];
        let is_pair_dominant = exceeds(pair.iter().map(|(sum, _)| sum.0).sum(), MAX_OWNER_PAIR_PERCENT);
        let owner_percent = MAX_OWNER_PERCENT / if is_pair_dominant { 2 } else { 1 };
        Self {
            owner_ids: pair.iter().filter(|(sum, _)| exceeds(sum.0, owner_percent)).map(|(_, id)| *id).collect(),
            site_id: sites.first().filter(|(sum, _)| exceeds(sum.0, MAX_SITE_PERCENT)).map(|(_, id)| *id),
        }
    }
}

impl Transition<'_> {
    pub(crate) fn get_failure_domains(&self, operator: &Operator) -> FailureDomains {
        FailureDomains { owner_id: operator.owner_id, site_id: operator.placement.get_site(self.now_ms()).site_id }
    }

    /// Reads all operators, but at most once in a block, and only if some copies exceed the limits.
    fn get_dominant_domains(&self) -> &DominantDomains {
        self.dominant_domains.get_or_init(|| {
            let takes_copies = |it: &&Operator| {
                it.is_assignable()
                    && it.usage.reserved_bytes + self.parameters.volume_bytes <= it.active_capacity_bytes
                    && it.probation_end_ms <= self.now_ms()
                    && !self.is_unresponsive(it)
            };
            let operators = self.state.list_operators().filter(takes_copies);
            let capacities = operators.map(|it| (self.get_failure_domains(it), it.active_capacity_bytes));
            DominantDomains::from_capacities(&Vec::from_iter(capacities))
        })
    }

    /// Looks up the domains of `operator_ids`. The result is empty in a version that ignores them.
    pub(crate) fn list_peer_copies(
        &self,
        role: CopyRole,
        operator_ids: impl IntoIterator<Item = OperatorId>,
    ) -> PeerCopies {
        let operator_ids = operator_ids.into_iter().filter(|_| self.state.rules().spreads_copies);
        let operators = operator_ids.filter_map(|operator_id| self.state.get_operator(&operator_id));
        PeerCopies { role, copies: operators.map(|it| (it.id, self.get_failure_domains(it))).collect() }
    }

    fn measure_overlap(&self, peers: &PeerCopies, FailureDomains { owner_id, site_id }: FailureDomains) -> Overlap {
        let owner_count = peers.copies.iter().filter(|(_, peer)| peer.owner_id == owner_id).count();
        let site_count = peers.copies.iter().filter(|(_, peer)| site_id.is_some() && peer.site_id == site_id).count();
        let is_forbidden = peers.role == CopyRole::Holder
            && (owner_count > 0 && !self.get_dominant_domains().owner_ids.contains(&owner_id)
                || site_count >= REPLICA_COUNT - 1 && self.get_dominant_domains().site_id != site_id);
        Overlap { is_forbidden, owner_count, site_count }
    }

    /// Returns whether an operator with `domains` may join `peers` although another choice exists.
    pub(crate) fn is_placement_allowed(&self, peers: &PeerCopies, domains: FailureDomains) -> bool {
        !self.measure_overlap(peers, domains).is_forbidden
    }

    /// Returns whether three of `candidates` may hold one volume. It tries only their order.
    pub(crate) fn has_allowed_triple(&self, candidates: &[&Candidate]) -> bool {
        let mut peers = PeerCopies { role: CopyRole::Holder, copies: Vec::new() };
        !self.state.rules().spreads_copies
            || candidates.iter().any(|candidate| {
                if self.is_placement_allowed(&peers, candidate.domains) {
                    peers.copies.push((candidate.id, candidate.domains));
                }
                peers.copies.len() == REPLICA_COUNT
            })
    }

    /// Returns the operator that gets the copy for which `drawn_id` was drawn from `band`.
    ///
    /// One of `alternatives` is taken only to avoid an owner's second copy or a site's third. The result breaks those
    /// limits only if all of them would. Both lists are in order of registration.
    #[expect(clippy::expect_used, reason = "the draw returns one of its candidates")]
    pub(crate) fn place_copy<'a>(
        &mut self,
        drawn_id: OperatorId,
        peers: &PeerCopies,
        band: &[&'a Candidate],
        alternatives: &[&'a Candidate],
    ) -> &'a Candidate {
        let role_index = peers.role as usize;
        let drawn = *band.iter().find(|candidate| candidate.id == drawn_id).expect("the draw is from `band`");
        let get_balance = |candidate: &Candidate| candidate.draw_balances.get()[role_index];
        let overlap = self.measure_overlap(peers, drawn.domains);
        // Repaying only a volume's last holder keeps creditors from being drawn together.
        let is_repaying = get_balance(drawn) < 0 && peers.copies.len() >= REPLICA_COUNT - 1;
        if overlap == Overlap::default() && !is_repaying {
            return drawn;
        }

        let max_debt = (MAX_TOTAL_DEBT / self.state.voters().voters.len().max(1)).clamp(1, i8::MAX as usize) as i8;
        let list_recipients = |candidates: &[&'a Candidate], is_improvement: &dyn Fn(Overlap) -> bool| {
            let others = candidates.iter().filter(|it| peers.copies.iter().all(|(peer_id, _)| *peer_id != it.id));
            let ranked = Vec::from_iter(others.filter_map(|&candidate| {
                let (new_overlap, balance) = (self.measure_overlap(peers, candidate.domains), get_balance(candidate));
                let is_forced = overlap.is_forbidden && !new_overlap.is_forbidden;
                let is_useful = is_improvement(new_overlap) && (balance > -max_debt || is_forced);
                let rank = (new_overlap.is_forbidden, balance <= -max_debt, new_overlap, balance <= 0);
                (is_useful || is_repaying && balance > 0 && new_overlap <= overlap).then_some((rank, candidate))
            }));
            let best_rank = ranked.iter().map(|&(rank, _)| rank).min();
            Vec::from_iter(ranked.into_iter().filter(|&(rank, _)| Some(rank) == best_rank).map(|(_, it)| it))
        };
        let mut recipients = list_recipients(band, &|new_overlap| new_overlap < overlap);
        let remaining = recipients.first().map_or(overlap, |it| self.measure_overlap(peers, it.domains));
        if remaining.exceeds_limits() {
            let is_improvement = |new: Overlap| !new.exceeds_limits() || remaining.is_forbidden && !new.is_forbidden;
            let mut outsiders = list_recipients(alternatives, &is_improvement);
            outsiders.retain(|it| is_improvement(self.measure_overlap(peers, it.domains)));
            recipients = if outsiders.is_empty() { recipients } else { outsiders };
        }

        let peer_ids = Vec::from_iter(peers.copies.iter().map(|(peer_id, _)| peer_id));
        let seed = (self.state.network_id(), self.state.globals.assignment_count, drawn_id, peer_ids);
        let recipient_id = self.draw_with_stream(RandomStream::new("placement", &seed), &recipients, u64::MAX);
        let Some(recipient) = recipients.into_iter().find(|candidate| Some(candidate.id) == recipient_id) else {
            // The creditors have left or changed their sites, and their debtors must not stay unable to take a draw.
            if is_repaying && band.iter().chain(alternatives).all(|candidate| get_balance(candidate) <= 0) {
                self.change_draw_balance(drawn, role_index, 1);
            }
            return drawn;
        };
        self.change_draw_balance(drawn, role_index, 1);
        if get_balance(recipient) > -max_debt {
            self.change_draw_balance(recipient, role_index, -1);
        }
        recipient
    }

    fn change_draw_balance(&mut self, candidate: &Candidate, role_index: usize, change: i8) {
        let now_ms = self.now_ms();
        let placement = &mut self.get_operator_mut(&candidate.id).placement;
        // Credit that an operator earns in one site is not paid in the next.
        let max_balance = if now_ms < placement.latest_site.start_ms { 0 } else { i8::MAX };
        let balance = &mut placement.draw_balances[role_index];
        *balance = balance.saturating_add(change).min(max_balance);
        candidate.draw_balances.set(placement.draw_balances);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lists the indices of the dominant ones among owners with `capacities`.
    fn list_dominant_owners(capacities: &[u64]) -> Vec<u8> {
        let build_domains = |index| FailureDomains { owner_id: AccountId([index; 32]), site_id: None };
        let capacities = Vec::from_iter((0..).map(build_domains).zip(capacities.iter().copied()));
        DominantDomains::from_capacities(&capacities).owner_ids.iter().map(|owner_id| owner_id.0[0]).collect()
    }

    #[test]
    fn an_owner_is_dominant_only_if_its_limit_would_raise_other_shares_by_over_a_third() {
        for capacities in [&[1, 1, 1][..], &[50, 25, 25], &[40, 35, 25], &[4, 1, 1, 1, 1], &[]] {
            assert_eq!(list_dominant_owners(capacities), [0; 0], "{capacities:?}");
        }
        assert_eq!(list_dominant_owners(&[51, 20, 20, 9]), [0]);
        assert_eq!(list_dominant_owners(&[80, 20]), [0]);
        assert_eq!(list_dominant_owners(&[12, 44, 44]), [1, 2]);
    }
}
