//! Computes and signs the shards of the forming parity group that the ledger assigns to the operator.

use zinvault_ledger::ids::{REPLICA_COUNT, Tick};
use zinvault_ledger::parity::{FormingGroup, GroupMember, MAX_SIGNER_REPLACEMENTS, ShardDigests, compute_shard_size};
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::state::State;
use zinvault_seal::Hash;

use crate::Action;
use crate::context::Context;
use crate::outbox::RecordOutbox;

/// Computes all shards of a group, and stages one of them.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EncodingTask {
    pub group_hash: Hash,
    pub members: Vec<GroupMember>,
    pub shard_count: usize,
    /// The shard that the operator will hold.
    pub shard_index: usize,
    /// That of the shard's deal.
    pub sequence: u32,
    /// The shard stays staged until this tick, unless it is sealed earlier.
    pub expiry_tick: Tick,
}

impl EncodingTask {
    fn new(state: &State, group: &FormingGroup, shard_index: usize) -> Self {
        // One timeout for the first signers, one for each replacement, and one for the sealing.
        let timeout_count = u64::from(MAX_SIGNER_REPLACEMENTS).saturating_add(2);
        let lifetime_ms = group.compute_timeout_ms(state.parameters()).saturating_mul(timeout_count);
        Self {
            group_hash: group.hash,
            members: group.members.clone(),
            shard_count: group.count_shards(),
            shard_index,
            sequence: group.first_sequence.saturating_add(shard_index as u32),
            expiry_tick: state.tick().saturating_add(state.parameters().to_ticks(lifetime_ms)),
        }
    }
}

enum Status {
    Waiting { start_ms: u64 },
    Running,
    Finished(ShardDigests),
}

#[derive(Default)]
pub(crate) struct ShardSigner {
    /// The last assignment, by group hash, shard index and shard count. It outlasts a reorg that removes it for a moment.
    assignment: Option<((Hash, usize, usize), Status)>,
}

impl ShardSigner {
    pub fn handle_result(&mut self, context: &Context, task: &EncodingTask, result: Result<ShardDigests, String>) {
        let task_key = (task.group_hash, task.shard_index, task.shard_count);
        let current = self.assignment.as_mut().filter(|(key, _)| *key == task_key);
        let Some((_, status)) = current else { return };
        *status = result.map(Status::Finished).unwrap_or_else(|error| {
            tracing::warn!(group_hash = %task.group_hash, "cannot compute the parity shards: {error}");
            Status::Waiting { start_ms: context.add_delay(context.time_unit_ms().saturating_mul(2)) }
        });
    }

    pub fn advance(&mut self, context: &mut Context, outbox: &mut RecordOutbox) {
        let view = context.view.clone();
        let open_assignment = view.tip.state.forming_groups().iter().find_map(|group| {
            let index = group.find_signer_index(&context.operator_id)?;
            group.signers.get(index)?.digests.is_none().then_some((group, index / REPLICA_COUNT))
        });
        let Some((group, shard_index)) = open_assignment else { return };
        let task_key = (group.hash, shard_index, group.count_shards());
        self.assignment.take_if(|(key, _)| *key != task_key);
        let (_, status) = self.assignment.get_or_insert((task_key, Status::Waiting { start_ms: 0 }));
        let has_space = context.free_disk_bytes / 2 >= compute_shard_size(&group.members);
        match *status {
            Status::Waiting { start_ms } if has_space && context.is_due(start_ms) => {
                *status = Status::Running;
                context.push_action(Action::EncodeShards(EncodingTask::new(&view.tip.state, group, shard_index)));
            }
            Status::Finished(ref digests) => {
                if let Some(action) = OperatorAction::from_shard_digests(group.hash, digests) {
                    outbox.push_record(action);
                }
            }
            Status::Waiting { .. } | Status::Running => {}
        }
    }
}
