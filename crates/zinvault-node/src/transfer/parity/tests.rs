//! Encodes three volumes over loopback, and decodes each of them without a second volume.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use zinvault_ledger::codec;
use zinvault_ledger::parity::{ENTRY_BYTES, GroupMember, OUTBOARD_BYTES_PER_CHUNK, Region, compute_shard_size};
use zinvault_net::{PeerNetwork, Protocol};
use zinvault_seal::content::{count_segments, get_outboard_length, hash_content};
use zinvault_store::replica::test_utils::{SealedFile, seal_files};

use super::input::GroupInput;
use super::peer_protocol::{DecodingPeer, StripeRequest};
use super::stripe_decoder::StripeDecoder;
use super::{Decoder, Encoder, code};
use crate::transfer::tests::TestHolder;
use crate::transfer::{Refusal, SegmentRange, TransferError, VolumeSource, serve_protocol};

type StripeEdit = fn(Vec<u8>) -> Result<Vec<u8>, Refusal>;

struct TestGroup {
    reader: TestHolder,
    members: Vec<GroupMember>,
    /// Those of the members, and then those of the shards.
    holders: Vec<TestHolder>,
}

impl TestGroup {
    async fn start(shard_count: usize, edit_shard: impl Fn(&mut Vec<u8>)) -> Self {
        let sizes: [&[usize]; 3] = [&[0, 1, 1_025, (5 << 20) + 7, 16_385], &[1 << 20, (1 << 20) + 1, 300_000], &[9]];
        Self::start_with_sizes(sizes, shard_count, edit_shard).await
    }

    async fn start_with_sizes(sizes: [&[usize]; 3], shard_count: usize, edit_shard: impl Fn(&mut Vec<u8>)) -> Self {
        let holders =
            Vec::from_iter((1..).zip(sizes).map(|(seed, sizes)| TestHolder::start(seed, &seal_files(sizes, 0))));
        let members = holders.iter().map(|it| GroupMember { volume_id: 0, prefix: get_prefix(it) }).collect();
        let mut group = Self { reader: TestHolder::start(10, &seal_files(&[1], 0)), members, holders };
        let inputs = (0..sizes.len()).map(|index| group.create_input(index)).collect();
        let encoder = Encoder { members: group.members.clone(), inputs };
        let stripes: Vec<_> = encoder.stream_stripes(shard_count).try_collect().await.unwrap();
        for shard_index in 0..shard_count {
            let mut shard = Vec::from_iter(stripes.iter().map(|stripe| &stripe[shard_index][..])).concat();
            assert_eq!(shard.len() as u64, compute_shard_size(&group.members));
            edit_shard(&mut shard);
            group.holders.push(TestHolder::start(20 + shard_index as u8, &[SealedFile::from_content(shard, 0)]));
        }
        group
    }

    fn create_input(&self, index: usize) -> GroupInput {
        // The reader's address book has only the peers of its latest source.
        self.reader.create_source(&Vec::from_iter(self.holders.iter().map(|holder| &holder.network)));
        GroupInput::new(self.create_source(&self.holders[index..=index]), get_prefix(&self.holders[index]))
    }

    fn create_source(&self, holders: &[TestHolder]) -> VolumeSource {
        let keys = holders.iter().map(|holder| holder.network.local_key());
        VolumeSource::from_keys(&self.reader.network, 0, keys, std::time::Duration::from_secs(20))
    }

    fn create_stripe_decoder(&self, lost_indices: &[usize]) -> StripeDecoder {
        let indices = (0..self.holders.len()).filter(|index| !lost_indices.contains(index));
        let inputs = indices.map(|index| (index, self.create_input(index))).collect();
        StripeDecoder::new(self.members.clone(), self.holders.len() - self.members.len(), lost_indices[0], inputs)
    }

    /// Makes `network` answer with the stripes of member 0 after `edit_stripe`. Also returns its request count.
    fn start_decoding_peer(&self, network: &PeerNetwork, edit_stripe: StripeEdit) -> (DecodingPeer, Arc<AtomicUsize>) {
        let (decoder, request_count) = (self.create_stripe_decoder(&[0]), Arc::new(AtomicUsize::new(0)));
        let (server, counter) = (network.clone(), request_count.clone());
        tokio::spawn(async move {
            let (decoder, counter) = (&decoder, &counter);
            let answer = |_, request: StripeRequest| async move {
                counter.fetch_add(1, Ordering::Relaxed);
                let range = decoder.find_stripe_range(request.stripe_index).unwrap();
                codec::encode(&edit_stripe(decoder.fetch_and_decode(Region::Content, range).await.unwrap()))
            };
            serve_protocol(&server, Protocol::Decoding, 64, answer).await
        });
        let (key, timeout) = (network.local_key(), Duration::from_secs(60));
        (DecodingPeer { network: self.reader.network.clone(), key, volume_id: 0, timeout }, request_count)
    }

    /// Decodes all files of one member without the volumes at `lost_indices`, and compares them with its copy.
    async fn decode_member(&self, lost_indices: &[usize], reads_ahead: bool) -> Result<(), TransferError> {
        let decoder = Decoder::new(self.create_stripe_decoder(lost_indices), reads_ahead, Vec::new());
        self.compare_member(lost_indices[0], decoder).await
    }

    async fn compare_member(&self, target_index: usize, decoder: Decoder) -> Result<(), TransferError> {
        let source = self.create_source(&[]).with_decoder(Some(decoder));
        let entries = source.fetch_deal_entries(Default::default(), self.members[target_index].prefix).await?;
        let mut segments = source.fetch_segments((0..).zip(entries).map(|(deal_index, entry)| SegmentRange {
            deal_index,
            entry,
            segments: 0..count_segments(entry.size),
            needs_outboard: true,
        }));
        while let Some(segment) = segments.next_segment().await? {
            let expected = self.holders[target_index].version.read_segment(segment.deal_index, segment.segment_index);
            assert!(segment.content == expected.unwrap().content, "deal_index {} differs", segment.deal_index);
        }
        Ok(())
    }
}

fn get_prefix(holder: &TestHolder) -> zinvault_ledger::deal::VolumePrefix {
    holder.version.deals().get_prefix(holder.version.deals().deal_count()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_decodes_without_any_second_volume_but_not_without_a_third() {
    let group = TestGroup::start(2, |_| ()).await;
    for (index, lost_indices) in [[0, 1], [0, 4], [1, 3], [1, 2], [2, 0], [2, 2]].iter().enumerate() {
        group.decode_member(lost_indices, index % 2 == 0).await.unwrap();
    }
    group.decode_member(&[1, 2, 3], true).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn with_three_shards_a_member_decodes_without_any_two_more_volumes() {
    let group = TestGroup::start(3, |_| ()).await;
    for lost_indices in [[0, 1, 2], [1, 3, 4], [2, 0, 5]] {
        group.decode_member(&lost_indices, true).await.unwrap();
    }
    group.decode_member(&[1, 2, 3, 5], true).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_shard_yields_an_error() {
    let group = TestGroup::start(2, |shard| shard[5_000] ^= 1).await;
    group.decode_member(&[1], true).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn peers_share_the_decoding_and_cannot_corrupt_or_fail_it() {
    let group = TestGroup::start_with_sizes([&[(3 << 20) + 7; 8], &[300_000], &[9]], 2, |_| ()).await;
    let edits: [StripeEdit; 4] =
        [Ok, |bytes| Ok(vec![7; bytes.len()]), |bytes| Ok(bytes[1..].to_vec()), |_| Err(Refusal::NotStored)];
    for (holder, edit_stripe) in group.holders[1..].iter().zip(edits) {
        let (peer, request_count) = group.start_decoding_peer(&holder.network, edit_stripe);
        group.compare_member(0, Decoder::new(group.create_stripe_decoder(&[0]), true, vec![peer])).await.unwrap();
        assert!(request_count.load(Ordering::Relaxed) > 0);
    }
}

#[test]
fn entries_and_outboards_fit_their_regions() {
    assert_eq!(borsh::to_vec(&seal_files(&[1], 0)[0].entry).unwrap().len() as u64, ENTRY_BYTES);
    for chunk_count in (1_025..20_000).chain((11..30).map(|exponent| (1 << exponent) + 1)) {
        assert!(get_outboard_length(chunk_count << 10) <= chunk_count * OUTBOARD_BYTES_PER_CHUNK, "{chunk_count}");
    }
}

/// Stored shards must stay decodable after an update of the library.
#[test]
fn the_code_matches_its_vector() {
    let build_member = |seed: u32| Vec::from_iter((0..1_024u32).map(|index| (index * (seed + 3) / 7) as u8));
    let hash_shards = |member_count, shard_count| {
        let shards = code::encode_stripe(&Vec::from_iter((0..member_count).map(build_member)), shard_count).unwrap();
        hash_content(&shards.concat()).file_id.to_string()
    };
    assert_eq!(hash_shards(16, 2), "eedf2b483752c4d913b6daf79b3c1abbcd4a60d06d0ca1a2565b3afe46510689");
    assert_eq!(hash_shards(24, 3), "4236f64eb04edd60fcd91dd4ae609899e75f8ea5efaea90afae8e61ab77fddac");
}
