//! Decodes stripes of one member on this node.

use std::ops::Range;

use anyhow::bail;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Semaphore;
use zinvault_ledger::parity::{GroupMember, Region};
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;

use super::code::decode_stripe;
use super::input::GroupInput;
use super::{CONCURRENT_STRIPES, STRIPE_BYTES};
use crate::{NodeContext, run_blocking};

pub(super) struct StripeDecoder {
    members: Vec<GroupMember>,
    shard_count: usize,
    target_index: usize,
    /// The other members and then the shards, each with its index in the code.
    inputs: Vec<(usize, GroupInput)>,
    permits: Semaphore,
}

impl StripeDecoder {
    pub fn new(
        members: Vec<GroupMember>,
        shard_count: usize,
        target_index: usize,
        inputs: Vec<(usize, GroupInput)>,
    ) -> Self {
        Self { members, shard_count, target_index, inputs, permits: Semaphore::new(CONCURRENT_STRIPES) }
    }

    /// Returns `None` if no group covers `volume`.
    pub fn from_state(context: &NodeContext, state: &State, volume: &Volume) -> Option<Self> {
        let group_id = volume.parity.coverage?.group_id;
        let members = state.find_group_members(group_id)?;
        let target_index = members.iter().position(|member| member.volume_id == volume.id)?;
        let shard_count = volume.count_group_shards(group_id);
        let shards = (group_id..).take(shard_count).map(|volume_id| (volume_id, None));
        let volumes = members.iter().map(|member| (member.volume_id, Some(member.prefix))).chain(shards).enumerate();
        let inputs = volumes.filter(|(index, _)| *index != target_index).filter_map(|(index, (volume_id, prefix))| {
            Some((index, GroupInput::from_state(context, state, volume_id, prefix).ok()?))
        });
        Some(Self::new(members.to_vec(), shard_count, target_index, inputs.collect()))
    }

    pub fn get_target(&self) -> &GroupMember {
        &self.members[self.target_index]
    }

    /// Computes the length of the target's `region`.
    pub fn compute_length(&self, region: Region) -> u64 {
        region.compute_length(std::slice::from_ref(self.get_target()))
    }

    /// Finds the range of a whole stripe of the target's content. Returns `None` beyond its end.
    pub fn find_stripe_range(&self, stripe_index: u64) -> Option<Range<u64>> {
        let (start, length) = (stripe_index.checked_mul(STRIPE_BYTES)?, self.compute_length(Region::Content));
        (start < length).then(|| start..length.min(start + STRIPE_BYTES))
    }

    /// Reads all inputs at once and uses the first that arrive, so further lost volumes cause no delay.
    pub async fn fetch_and_decode(&self, region: Region, range: Range<u64>) -> anyhow::Result<Vec<u8>> {
        let _permit = self.permits.acquire().await?;
        let (member_count, shard_count, target_index) = (self.members.len(), self.shard_count, self.target_index);
        let (offset, mut reads) = (region.compute_offset(&self.members), FuturesUnordered::new());
        for (index, input) in &self.inputs {
            let read = match *index < member_count {
                true => input.read_range(region, range.clone()),
                false => input.read_range(Region::Content, offset + range.start..offset + range.end),
            };
            reads.push(async move { read.await.map(|bytes| (*index, bytes)) });
        }
        let (mut stripes, mut last_error) = (Vec::new(), None);
        while stripes.len() < member_count {
            match reads.next().await {
                Some(Ok(stripe)) => stripes.push(stripe),
                Some(Err(error)) => last_error = Some(error),
                None => bail!(
                    "{} volumes of the group are readable, expected {member_count}: {last_error:?}",
                    stripes.len()
                ),
            }
        }
        drop(reads);
        run_blocking(move || decode_stripe(member_count, shard_count, target_index, &stripes)).await
    }
}
