//! What a coalition of every fourth operator gains in the month of `share_tests` by lying about its sites.
//!
//! Each member always has an owner of its own, which is the only useful lie about owners.

use std::collections::BTreeSet;

use super::Transition;
use super::share_tests::{Month, Strategy, build_uneven_genesis, run_month};
use crate::genesis::Genesis;
use crate::ids::{OperatorId, REPLICA_COUNT};
use crate::parameters::Parameters;
use crate::state::repair_queue::RepairNeed;
use crate::test_utils::build_declaration;
use crate::volume::{ReplicaStatus, Volume};

/// What the members declare.
#[derive(Debug, Clone, Copy)]
enum Lie {
    /// Each has a site of its own, and so never yields a draw.
    OwnSites,
    /// All join the first honest site, so that it must yield draws.
    InflateOneSite,
    /// They spread over the honest sites.
    Mimic,
    /// A third each joins two honest sites, so that two members exclude both. The rest have their own.
    BlockTwoSites,
}

/// Fractions of the clients' volumes or copies.
#[derive(Debug)]
struct Figures {
    holder_share: f64,
    standby_share: f64,
    whole_share: f64,
    /// The part of the replacements that members get in the volumes where they are the two other holders.
    #[expect(dead_code, reason = "only printed")]
    completion_share: f64,
    min_honest_share: f64,
    /// The volumes by their number of distinct declared sites, from one to three.
    #[expect(dead_code, reason = "only printed")]
    site_count_shares: [f64; REPLICA_COUNT],
}

fn declare_sites(genesis: &mut Genesis, site_count: usize, lie: Lie) {
    for (index, founder) in genesis.founders.iter_mut().enumerate() {
        // Twelve consecutive operators have every combination of membership and capacity.
        let (row, own_site) = (index / 12, site_count + index);
        founder.declaration = build_declaration(match lie {
            _ if index % 4 != 0 => row % site_count,
            Lie::OwnSites => own_site,
            Lie::InflateOneSite => 0,
            Lie::Mimic => row % site_count,
            Lie::BlockTwoSites => [0, 1, own_site][row % 3],
        });
    }
}

/// Replaces the honest holder of each volume with two members, and returns the fraction that members get.
fn compute_completion_share(month: &Month) -> f64 {
    let mut transition = Transition::new(&month.state);
    let (candidates, mut results) = (transition.list_candidates(), Vec::new());
    for mut volume in month.client_volumes.iter().cloned() {
        let mut honest_holders = volume.replicas.iter_mut().filter(|it| !month.is_member(&it.operator_id));
        let Some(holder) = honest_holders.next() else { continue };
        holder.status = ReplicaStatus::Draining;
        let is_counted = honest_holders.next().is_none();
        let choices = Vec::from_iter(candidates.iter().filter(|candidate| candidate.can_repair(&volume)));
        let operator_id = transition.draw_replacement(&volume, RepairNeed::Exit, choices, [].into_iter()).unwrap();
        results.extend(is_counted.then_some(operator_id));
    }
    compute_member_share(month, results)
}

fn compute_member_share(month: &Month, operator_ids: Vec<OperatorId>) -> f64 {
    operator_ids.iter().filter(|id| month.is_member(id)).count() as f64 / operator_ids.len() as f64
}

/// Without `declarations`, which are the number of honest sites and the lie, the network runs version 4.
fn measure_month(operator_count: usize, strategy: Strategy, declarations: Option<(usize, Lie)>, seed: u64) -> Figures {
    let version = if declarations.is_some() { 5 } else { 4 };
    let mut genesis = build_uneven_genesis(Parameters::production().to_version(version), operator_count);
    declarations.into_iter().for_each(|(site_count, lie)| declare_sites(&mut genesis, site_count, lie));
    genesis.timestamp_ms += seed;
    let month = run_month(&genesis, strategy);
    let volumes = &month.client_volumes;
    let count_sites = |volume: &Volume| {
        BTreeSet::from(volume.holder_ids().map(|id| &month.state.get_operator(&id).unwrap().declaration.site)).len()
    };
    let standby_ids = volumes.iter().flat_map(|volume| &volume.standbys.copies).map(|standby| standby.operator_id);
    let figures = Figures {
        holder_share: compute_member_share(&month, volumes.iter().flat_map(Volume::holder_ids).collect()),
        standby_share: compute_member_share(&month, standby_ids.collect()),
        whole_share: month.compute_whole_volume_share(),
        completion_share: compute_completion_share(&month),
        min_honest_share: month.compute_honest_share_range().0,
        site_count_shares: [1, 2, 3]
            .map(|count| volumes.iter().filter(|it| count_sites(it) == count).count() as f64 / volumes.len() as f64),
    };
    println!("{strategy:?} {declarations:?}: {figures:.4?}");
    figures
}

/// The tolerances are about four standard deviations of the draws.
fn check_lies(operator_count: usize, strategy: Strategy, declarations: &[(usize, Lie)]) {
    let old = measure_month(operator_count, strategy, None, 0);
    let tolerance = 0.12 / (operator_count as f64).sqrt();
    let results = std::thread::scope(|scope| {
        let start_month = |&it| scope.spawn(move || measure_month(operator_count, strategy, Some(it), 0));
        Vec::from_iter(Vec::from_iter(declarations.iter().map(start_month)).into_iter().map(|it| it.join().unwrap()))
    });
    for (declaration, new) in declarations.iter().zip(results) {
        let gains_nothing = new.holder_share <= old.holder_share + tolerance
            && new.whole_share <= old.whole_share + tolerance * (old.whole_share / 0.016).sqrt().max(1.0);
        // Stalls charge the honest co-holders, and with sites those are no longer a uniform sample. See the journal.
        let harms_nobody = strategy == Strategy::StallMixedVolumes
            || new.standby_share <= old.standby_share + 2.0 * tolerance && new.min_honest_share >= 0.9;
        assert!(gains_nothing && harms_nobody, "{declaration:?} gives {new:?}, and version 4 {old:?}");
    }
}

#[test]
fn false_sites_gain_no_copies_and_no_whole_volumes() {
    check_lies(96, Strategy::Nothing, &[(1, Lie::OwnSites), (2, Lie::BlockTwoSites), (4, Lie::InflateOneSite)]);
}

#[test]
#[ignore = "takes several minutes"]
fn false_sites_gain_no_copies_and_no_whole_volumes_at_full_size() {
    let lies = [Lie::OwnSites, Lie::InflateOneSite, Lie::Mimic, Lie::BlockTwoSites];
    let declarations = Vec::from_iter([1, 2, 5, 25].into_iter().flat_map(|count| lies.map(|lie| (count, lie))));
    for strategy in [Strategy::Nothing, Strategy::FillOtherVolumes, Strategy::StallMixedVolumes] {
        check_lies(600, strategy, &declarations);
    }
}

/// One month is too noisy to show a gain of a tenth.
#[test]
#[ignore = "takes several minutes"]
fn the_best_lies_gain_no_whole_volumes_in_the_mean_of_eight_networks() {
    const SEED_COUNT: u64 = 8;

    for strategy in [Strategy::FillOtherVolumes, Strategy::Nothing, Strategy::StallMixedVolumes] {
        let [old, new @ ..] = [None, Some((5, Lie::Mimic)), Some((5, Lie::OwnSites))].map(|declarations| {
            std::thread::scope(|scope| {
                let start_month = |seed| scope.spawn(move || measure_month(600, strategy, declarations, seed));
                let threads = Vec::from_iter((1..=SEED_COUNT).map(start_month));
                threads.into_iter().map(|thread| thread.join().unwrap().whole_share).sum::<f64>() / SEED_COUNT as f64
            })
        });
        println!("{strategy:?}: version 4 gives {old:.4}, and the lies {new:.4?}");
        assert!(new.iter().all(|share| *share <= 1.08 * old));
    }
}
