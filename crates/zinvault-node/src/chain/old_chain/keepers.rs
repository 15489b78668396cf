//! Ranks the voters for each segment, by rendezvous hashing with their weights.
//!
//! A voter's rank depends on its registration index, which it cannot choose, and not on its id, which it can.

use zinvault_ledger::codec::hash_value;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::state::State;
use zinvault_store::chain::Segment;

struct Candidate {
    peer: PublicKey,
    registration_index: u32,
    weight: u64,
}

impl Candidate {
    /// The lowest score has the first rank.
    fn compute_score(&self, segment: Segment) -> u128 {
        let hash = hash_value("segment-keeper", &(segment, self.registration_index));
        u128::from_le_bytes(std::array::from_fn(|index| hash.0[index])) / u128::from(self.weight.max(1))
    }
}

pub(super) struct Keepers(Vec<Candidate>);

impl Keepers {
    pub fn new(state: &State) -> Self {
        let candidates = state.voters().voters.iter().filter_map(|voter| {
            let operator = state.get_operator(&voter.operator_id)?;
            let (peer, registration_index) = (operator.keys.transport_key, operator.registration_index);
            Some(Candidate { peer, registration_index, weight: voter.weight })
        });
        Self(candidates.collect())
    }

    pub fn contains_peer(&self, peer: PublicKey) -> bool {
        self.0.iter().any(|candidate| candidate.peer == peer)
    }

    /// Lists all voters in the order of their ranks.
    pub fn rank_peers(&self, segment: Segment) -> impl Iterator<Item = PublicKey> {
        let mut candidates = Vec::from_iter(&self.0);
        candidates.sort_by_cached_key(|candidate| candidate.compute_score(segment));
        candidates.into_iter().map(|candidate| candidate.peer)
    }

    /// Lists the voters that rank before `peer`.
    pub fn list_predecessors(&self, segment: Segment, peer: PublicKey) -> Vec<PublicKey> {
        self.rank_peers(segment).take_while(|other| *other != peer).collect()
    }

    /// Returns a test of whether `peer` has one of the first `copy_count` ranks. With no more voters, every node passes.
    pub fn build_filter(&self, peer: PublicKey, copy_count: usize) -> impl Fn(Segment) -> bool {
        let own = self.0.iter().find(|candidate| candidate.peer == peer);
        move |segment| {
            self.0.len() <= copy_count
                || own.map(|own| own.compute_score(segment)).is_some_and(|own_score| {
                    self.0.iter().filter(|other| other.compute_score(segment) < own_score).nth(copy_count - 1).is_none()
                })
        }
    }
}

#[cfg(test)]
mod tests {
    use zinvault_store::chain::SegmentKind;

    use super::*;

    const COPY_COUNT: usize = 16;

    fn build_keepers(weights: impl Iterator<Item = u64>) -> Keepers {
        let build_candidate = |(registration_index, weight)| Candidate {
            peer: PublicKey(hash_value("test-peer", &registration_index).0),
            registration_index,
            weight,
        };
        Keepers((0..).zip(weights).map(build_candidate).collect())
    }

    fn list_segments() -> impl Iterator<Item = Segment> {
        (0..200).map(|index| Segment { kind: SegmentKind::Headers, index })
    }

    #[test]
    fn filter_selects_exactly_the_first_ranks() {
        let keepers = build_keepers(1..=40);
        for segment in list_segments() {
            for (rank, peer) in keepers.rank_peers(segment).enumerate() {
                assert_eq!(keepers.build_filter(peer, COPY_COUNT)(segment), rank < COPY_COUNT);
            }
        }
    }

    #[test]
    fn third_of_the_weight_gains_no_copies_by_splitting_into_many_operators() {
        let keepers = build_keepers(std::iter::repeat_n(1_000, 200).chain(std::iter::repeat_n(100, 1_000)));
        let is_honest = |peer: &PublicKey| keepers.0[..200].iter().any(|candidate| candidate.peer == *peer);
        let counts = list_segments().map(|it| keepers.rank_peers(it).take(COPY_COUNT).filter(is_honest).count());
        let honest_counts = Vec::from_iter(counts);
        assert!(honest_counts.iter().all(|&count| count >= 3), "{honest_counts:?}");
        assert!(honest_counts.iter().sum::<usize>() * 100 >= honest_counts.len() * COPY_COUNT * 64);
    }
}
