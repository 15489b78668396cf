//! The near mesh beside nodes that lack it, and against peers that forward nothing.

use std::cell::Cell;
use std::rc::Rc;

use zinvault_consensus::{Action, MeshMessage, Message};
use zinvault_links::LinkModel;
use zinvault_sim::actors::{Clients, Load};
use zinvault_sim::adversaries::{Coalition, FloodDropper};
use zinvault_sim::checks::check_recovery;
use zinvault_sim::config::WorldConfig;
use zinvault_sim::report::Report;
use zinvault_sim::simulation::{Actor, Simulation};
use zinvault_sim::world::{NodeIndex, World};

const OPERATOR_COUNT: usize = 20;
const NODE_COUNT: usize = 26;
/// Lets the pace and the links settle.
const WARM_UP_MS: u64 = 60_000;

/// Makes `legacy_indices` act as a release without the mesh, and counts the batches of uploads that are gossiped.
struct LegacyNodes {
    legacy_indices: Vec<NodeIndex>,
    gossiped_batch_count: Rc<Cell<usize>>,
}

impl Actor for LegacyNodes {
    fn filter_action(&mut self, world: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        let is_legacy = |index| self.legacy_indices.contains(&index);
        let mesh_receivers = match &action {
            &Action::Send { peer, message: Message::Mesh(MeshMessage::ProbeReply { nonce, .. }) }
                if is_legacy(index) =>
            {
                return Some(Action::Send { peer, message: Message::Pong { nonce } });
            }
            Action::Send { message: Message::Ping { nonce }, .. } if is_legacy(index) => {
                return (!nonce.to_be_bytes().starts_with(b"mesh")).then_some(action);
            }
            Action::Send { peer, message: Message::Mesh(_) } => std::slice::from_ref(peer),
            Action::Relay { peers, .. } => peers,
            Action::Publish(Message::Batch(batch)) if matches!(**batch, zinvault_ledger::batch::Batch::Deals(_)) => {
                self.gossiped_batch_count.update(|count| count + 1);
                &[]
            }
            _ => &[],
        };
        for receiver in mesh_receivers.iter().map(|peer| world.get_peer_index(peer)) {
            assert!(!is_legacy(index) && !is_legacy(receiver), "node {index} sends node {receiver} {action:?}");
        }
        Some(action)
    }
}

/// Counts the floods that start with a voter's own vote.
struct VoteSeedCounter(Rc<Cell<usize>>);

impl Actor for VoteSeedCounter {
    fn filter_action(&mut self, _: &mut World, index: NodeIndex, action: Action) -> Option<Action> {
        if let Action::Send { message: Message::Mesh(MeshMessage::Flood(flood)), .. } = &action {
            let signer_indices = flood.votes.iter().flat_map(|votes| &votes.signatures).map(|(it, _)| usize::from(*it));
            assert_eq!(Vec::from_iter(signer_indices), [index]);
            self.0.update(|count| count + 1);
        }
        Some(action)
    }
}

#[test]
fn votes_start_from_the_grid_only_where_no_detour_is_faster() {
    let [independent_count, sphere_count] = [LinkModel::Independent, LinkModel::Sphere].map(|link_model| {
        // Fewer voters form one row, and send every vote directly.
        let config = WorldConfig { link_delay_ms: 0..=200, link_model, ..WorldConfig::new(0, 65, 65) };
        let (mut simulation, count) = (Simulation::new(config), Rc::new(Cell::new(0)));
        let load = Load { phases: vec![(30_000, 0), (7_000, 300)], mean_file_bytes: 16_000 };
        let clients = Clients::new(&mut simulation.world, &load);
        simulation.add_actor(clients);
        simulation.run_for(load.compute_duration_ms() - 2_000);
        simulation.add_actor(VoteSeedCounter(count.clone()));
        simulation.run_for(2_000);
        assert_eq!(Report::from(simulation.into_metrics()).violations, 0);
        count.get()
    });
    assert!(sphere_count > 5_000 && independent_count < sphere_count / 4, "{sphere_count}, {independent_count}");
}

/// Returns the report and the number of gossiped batches of deals.
fn run_load(legacy_indices: Vec<NodeIndex>, dropper_weight: Option<f64>) -> (Report, usize) {
    let load = Load { phases: vec![(WARM_UP_MS, 0), (20_000, 600)], mean_file_bytes: 16_000 };
    let config = WorldConfig { link_delay_ms: 0..=200, ..WorldConfig::new(0, NODE_COUNT, OPERATOR_COUNT) };
    let (mut simulation, gossiped_batch_count) = (Simulation::new(config), Rc::new(Cell::new(0)));
    let clients = Clients::new(&mut simulation.world, &load);
    simulation.add_actor(clients);
    simulation.add_actor(LegacyNodes { legacy_indices, gossiped_batch_count: gossiped_batch_count.clone() });
    if let Some(weight) = dropper_weight {
        let dropper = FloodDropper::new(&mut simulation.world, Coalition::with_weight(OPERATOR_COUNT, weight));
        simulation.add_actor(dropper);
    }
    simulation.run_for(load.compute_duration_ms());
    check_recovery(&mut simulation);
    let report = Report::from(simulation.into_metrics());
    assert_eq!(report.violations, 0, "{report:#?}");
    (report, gossiped_batch_count.get())
}

#[test]
fn mesh_shortens_finality_and_replaces_the_gossip_of_deals_unless_one_node_lacks_it() {
    let (without_mesh, _) = run_load((0..NODE_COUNT).collect(), None);
    let (with_mesh, gossiped_count) = run_load(Vec::new(), None);
    assert!(with_mesh.finality_lag_p50_s < 0.6 * without_mesh.finality_lag_p50_s, "{with_mesh:#?} {without_mesh:#?}");
    assert_eq!(gossiped_count, 0);
    let (mixed, gossiped_count) = run_load(vec![NODE_COUNT - 1], None);
    assert!(gossiped_count >= mixed.receipt_count / 2, "{gossiped_count} batches were gossiped: {mixed:#?}");
}

#[test]
fn nearest_peers_that_forward_nothing_make_receipts_no_slower_than_without_the_mesh() {
    let [(without_mesh, _), (with_mesh, _)] =
        [(0..NODE_COUNT).collect(), Vec::new()].map(|legacy_indices| run_load(legacy_indices, Some(0.3)));
    assert!(with_mesh.receipt_p50_s < 1.2 * without_mesh.receipt_p50_s, "{with_mesh:#?} {without_mesh:#?}");
}
