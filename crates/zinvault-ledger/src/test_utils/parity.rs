//! Parity groups without their bytes.

use std::collections::BTreeSet;

use crate::chunk_proof::ReplicaVersion;
use crate::codec::hash_value;
use crate::ids::Tick;
use crate::parity::{ShardDigest, ShardDigests};
use crate::state::State;
use crate::transition::Transition;

/// Derives digests that stand for the shards of the forming group `group_hash`.
pub fn derive_shard_digests(group_hash: &crate::Hash, shard_count: usize) -> ShardDigests {
    let hash_shard = |shard_index: usize| hash_value("test-shard", &(group_hash, shard_index as u64));
    (0..shard_count).map(hash_shard).map(|hash| ShardDigest { file_id: hash, sha256: hash }).collect()
}

/// Puts the closed volumes of `state` into groups by the real rules, with sealed shards whose roots are random.
pub fn protect_closed_volumes(state: &State) -> State {
    if state.protocol_version() == 1 {
        return state.clone();
    }
    let mut transition = Transition::new(state);
    loop {
        let (mut candidates, first_id) = (transition.list_candidates(), transition.state.next_volume_id());
        if state.rules().merges_groups {
            transition.form_groups(&candidates, Tick::MAX);
        } else {
            crate::version2::parity::form_groups(&mut transition, &candidates, Tick::MAX);
        }
        if transition.state.forming_groups().is_empty() {
            return transition.state;
        }
        for group in &mut transition.get_forming_groups_mut().groups {
            let digests = Some(derive_shard_digests(&group.hash, group.count_shards()));
            group.signers.iter_mut().for_each(|signer| signer.digests.clone_from(&digests));
        }
        transition.settle_forming_groups(&mut candidates);
        let mut group_ids = BTreeSet::new();
        for volume_id in first_id..transition.state.next_volume_id() {
            transition.edit_volume(volume_id, |shard| {
                let prefix = shard.prefix;
                shard.closed_height = Some(1);
                group_ids.extend(shard.list_group_ids());
                for holder in &mut shard.replicas {
                    let replica_root = hash_value("test-replica", &(volume_id, holder.operator_id));
                    holder.version = ReplicaVersion { replica_root, sealed_chunk_count: prefix.chunk_count, prefix };
                    holder.seal_deadline_ms = None;
                }
            });
        }
        transition.reconcile_groups(group_ids);
    }
}
