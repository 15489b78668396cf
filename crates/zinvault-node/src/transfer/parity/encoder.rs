//! Streams the bytes of all shards of a group.

use futures::stream::BoxStream;
use futures::{StreamExt, future, stream};
use zinvault_ledger::parity::{GroupMember, Region};
use zinvault_ledger::state::State;

use super::code::encode_stripe;
use super::input::GroupInput;
use super::{CONCURRENT_STRIPES, STRIPE_BYTES};
use crate::{NodeContext, run_blocking};

pub(crate) struct Encoder {
    pub(super) members: Vec<GroupMember>,
    /// One for each of `members`.
    pub(super) inputs: Vec<GroupInput>,
}

impl Encoder {
    pub fn from_state(context: &NodeContext, state: &State, members: &[GroupMember]) -> anyhow::Result<Self> {
        let inputs = members.iter().map(|it| GroupInput::from_state(context, state, it.volume_id, Some(it.prefix)));
        Ok(Self { members: members.to_vec(), inputs: inputs.collect::<Result<_, _>>()? })
    }

    /// Yields the shards' stripes in order.
    pub fn stream_stripes(&self, shard_count: usize) -> BoxStream<'_, anyhow::Result<Vec<Vec<u8>>>> {
        let stripes = Region::ALL.into_iter().flat_map(|region| {
            let length = region.compute_length(&self.members);
            (0..length).step_by(STRIPE_BYTES as usize).map(move |it| (region, it..length.min(it + STRIPE_BYTES)))
        });
        let results = stream::iter(Vec::from_iter(stripes)).map(move |(region, range)| async move {
            let reads = Vec::from_iter(self.inputs.iter().map(|input| input.read_range(region, range.clone())));
            let members = future::try_join_all(reads).await?;
            run_blocking(move || encode_stripe(&members, shard_count)).await
        });
        results.buffered(CONCURRENT_STRIPES).boxed()
    }
}
