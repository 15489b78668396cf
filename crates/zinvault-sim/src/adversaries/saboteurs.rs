//! Operators that handle uploads correctly and work against repair and audits.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::Rng;
use rand::seq::IteratorRandom;
use zinvault_holder::audit::CheckFailure;
use zinvault_holder::sealing::TaskKind;
use zinvault_holder::{Action as HolderAction, Event};
use zinvault_ledger::batch::{Batch, MAX_HEARTBEAT_REQUESTS};
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::operator::{Operator, OperatorProfile};
use zinvault_ledger::records::{
    AccountAction, AccountRecord, AuditDemand, OperatorAction, OperatorRecord, SealBatch, SealRecord, Signed,
};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::build_profile;

use crate::simulation::Actor;
use crate::world::{NodeIndex, World, make_signer, trust_batch};

const ROUND_INTERVAL_MS: u64 = 10_000;
/// The time after its first repair from which a member with [`Stalling::Late`] stalls.
const LATE_STALL_DELAY_MS: u64 = 300_000;
/// False progress covers a volume in this many rounds, which is about the lowest rate that others yield to.
const FALSE_PROGRESS_ROUND_COUNT: u64 = 38;

/// Which repairs a member accepts and never seals.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stalling {
    All,
    /// Those that have stalled before, for which nobody is blamed.
    Repeated,
    /// The last ones of a mass failure.
    Late,
}

struct Member {
    stalling: Stalling,
    declared_rate: u64,
    first_repair_ms: Option<u64>,
    stalled_volume_ids: BTreeSet<VolumeId>,
}

/// Each member lies about its rate, stalls repairs, neither serves nor attests those of others, floods demands and
/// requests for heartbeats, and keeps only 80% of its chunks.
pub struct Saboteurs {
    indices: Range<NodeIndex>,
    members: Vec<Member>,
    /// Whether the members send seal records for the repairs that they stall.
    pub records_false_progress: bool,
}

impl Saboteurs {
    /// Takes over the founders `indices`. In half of the runs they all make the same choices.
    pub fn new(world: &mut World, indices: Range<NodeIndex>) -> Self {
        let common_choice = world.random.random::<bool>().then(|| world.random.random_range(0..9));
        let create_member = |index: NodeIndex| {
            let node = &mut world.nodes[index];
            (node.stored_percent, node.serves_repairs) = (80, false);
            let choice = common_choice.unwrap_or_else(|| world.random.random_range(0..9));
            Member {
                stalling: [Stalling::All, Stalling::Repeated, Stalling::Late][choice % 3],
                declared_rate: [1 << 48, node.sealing_rate, node.sealing_rate / 2][choice / 3],
                first_repair_ms: None,
                stalled_volume_ids: BTreeSet::new(),
            }
        };
        Self { members: indices.clone().map(create_member).collect(), indices, records_false_progress: false }
    }
}

/// Builds the records that `member` tries in one round.
fn build_records(state: &State, operator: &Operator, member: &Member, random: &mut impl Rng) -> Option<Vec<Batch>> {
    let operator_id = operator.id;
    let mut draw_demand = || {
        let volume = state.list_operator_volumes(&operator_id).choose(random)?;
        let replica = volume.replicas.iter().filter(|replica| replica.operator_id != operator_id).choose(random)?;
        let positions = (0..replica.version.sealed_chunk_count.min(32)).collect();
        Some(AuditDemand { volume_id: volume.id, holder_id: replica.operator_id, positions })
    };
    let profile =
        OperatorProfile { sealing_rate: member.declared_rate, ..build_profile(operator.registration_index as usize) };
    let action = match profile == operator.profile {
        true => AccountAction::DemandAudit(draw_demand()?),
        false => AccountAction::UpdateOperator { operator_id, profile },
    };
    let owner = state.get_account(&operator.owner_id)?;
    let body = AccountRecord { account_id: operator.owner_id, nonce: owner.nonce, action };

    let mut actions = Vec::from_iter((0..4).filter_map(|_| draw_demand()).map(OperatorAction::DemandAudit));
    let operator_ids = state.list_operators().map(|other| other.id);
    actions.push(OperatorAction::RequestHeartbeats(operator_ids.choose_multiple(random, MAX_HEARTBEAT_REQUESTS)));
    let sign_action = |action| {
        let body = OperatorRecord { operator_id, challenge: state.latest_challenge(), action };
        Batch::Operator(Signed { body, signer: make_signer(operator.keys.signing_key) })
    };
    Some(
        actions
            .into_iter()
            .map(sign_action)
            .chain([Batch::Account(Signed { body, signer: make_signer(owner.key) })])
            .collect(),
    )
}

/// Builds a record of further progress for each repair that `member` stalls. None completes its copy.
fn build_false_progress(state: &State, operator: &Operator, member: &Member) -> Batch {
    let build_record = |&volume_id: &VolumeId| {
        let volume = state.get_volume(volume_id)?;
        let (prefix, version) =
            (volume.prefix, volume.find_replica(&operator.id).filter(|it| !it.is_holder())?.version);
        let sealed_chunk_count = version.sealed_chunk_count + prefix.chunk_count.div_ceil(FALSE_PROGRESS_ROUND_COUNT);
        let (previous_root, replica_root) = (version.replica_root, hash_value("false-progress", &version));
        let record = SealRecord { volume_id, prefix, sealed_chunk_count, previous_root, replica_root };
        (sealed_chunk_count < prefix.chunk_count).then_some(record)
    };
    let records = member.stalled_volume_ids.iter().filter_map(build_record).collect();
    let body =
        SealBatch { operator_id: operator.id, challenge: state.latest_challenge(), records, attestations: Vec::new() };
    Batch::Seals(Signed { body, signer: make_signer(operator.keys.signing_key) })
}

impl Actor for Saboteurs {
    fn handle_timer(&mut self, world: &mut World, token: u64) {
        for (index, member) in self.indices.clone().zip(&self.members) {
            let Some(view) = world.nodes[index].get_synced_view().cloned() else { continue };
            let state = &view.tip.state;
            let operator = world.nodes[index].operator_id.and_then(|operator_id| state.get_operator(&operator_id));
            let records = operator.and_then(|operator| build_records(state, operator, member, &mut world.random));
            let false_progress =
                operator.filter(|_| self.records_false_progress).map(|it| build_false_progress(state, it, member));
            let batches = records.into_iter().flatten().chain(false_progress);
            for batch in batches.map(trust_batch).filter(|it| state.check_batch(it).is_ok()) {
                world.call_engine(index, |engine, now_ms| drop(engine.submit_batch(now_ms, batch)));
            }
        }
        world.set_timer(ROUND_INTERVAL_MS, token);
    }

    fn filter_holder_action(
        &mut self,
        world: &mut World,
        index: NodeIndex,
        action: HolderAction,
    ) -> Option<HolderAction> {
        let member = index.checked_sub(self.indices.start).and_then(|offset| self.members.get_mut(offset));
        let is_suppressed = member.is_some_and(|member| match &action {
            HolderAction::StartSealing { task, view, .. } if task.kind != TaskKind::Upload => match member.stalling {
                Stalling::All => true,
                Stalling::Repeated => {
                    let volume = view.tip.state.get_volume(task.volume_id);
                    volume.is_some_and(|volume| volume.repairers().iter().any(|repairer| repairer.fault.is_some()))
                }
                Stalling::Late => {
                    world.now_ms() >= *member.first_repair_ms.get_or_insert(world.now_ms()) + LATE_STALL_DELAY_MS
                }
            },
            HolderAction::RunSpotCheck { check, .. } => {
                let volume = world.nodes[index].get_view().and_then(|view| view.tip.state.get_volume(check.volume_id));
                volume.and_then(|volume| volume.find_replica(&check.holder_id)).is_some_and(|it| !it.is_holder())
            }
            _ => false,
        });
        // A failure frees the holder's slot for the work that the member does perform.
        let cause = || "the member refuses".to_owned();
        let failure = match action {
            HolderAction::StartSealing { task, .. } if is_suppressed => {
                self.members[index - self.indices.start].stalled_volume_ids.insert(task.volume_id);
                Event::SealingFinished { volume_id: task.volume_id, result: Err(cause()) }
            }
            HolderAction::RunSpotCheck { check, .. } if is_suppressed => {
                Event::SpotCheckFinished { check, result: Err(CheckFailure { cause: cause(), report: None }) }
            }
            _ => return Some(action),
        };
        world.schedule_holder_event(index, 1_000, failure);
        None
    }

    /// Reports the storage estimates, which separate the members from the others after about ten audit periods.
    fn finish_run(&mut self, world: &mut World) {
        let state = world.final_state.clone();
        let deficient = state.list_operators().filter(|operator| operator.storage_estimate.is_deficient());
        let indices = deficient.map(|operator| world.get_operator_index(&operator.id));
        let (members, others): (Vec<_>, Vec<_>) =
            indices.filter(|&index| !world.nodes[index].is_destroyed).partition(|index| self.indices.contains(index));
        world.metrics.set_figure("underpaid_saboteurs", members.len() as f64);
        world.metrics.set_figure("underpaid_others", others.len() as f64);
    }
}
