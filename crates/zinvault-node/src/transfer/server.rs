//! Answers peers from the stores.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::deal::{DealEntry, VolumePrefix};
use zinvault_ledger::ids::{FileId, VolumeId};
use zinvault_net::{PeerNetwork, Protocol};
use zinvault_seal::content::SEGMENT_CHUNK_COUNT;
use zinvault_store::replica::{ReplicaStore, StoredVersion, StoredVolume, VersionReader};
use zinvault_store::staging::StagedFile;

use super::messages::{FileRef, MAX_CONTENT_LENGTH, MAX_ITEM_COUNT, MAX_REQUEST_LENGTH, Query, Refusal, Request};
use crate::file_locator::list_keys;
use crate::withholding::{Access, Reader};
use crate::{NodeContext, run_blocking};

/// The requests of one protocol that are answered at a time. Further ones wait in the network's queue for each peer.
const WORKER_COUNT: usize = 4;

/// Serves the replica protocol until the future is dropped.
///
/// It also serves the files that are not sealed yet, so that standbys need not wait for the holders' sealing.
pub async fn serve_volumes(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let answer = |context: &NodeContext, access: &Access, request: Request| {
        let volume_id = request.volume_id;
        let find_staged = |id| {
            context.staging.find_file(id).filter(|staged| access.may_read_staged(volume_id, id, staged.account_id()))
        };
        answer_request(
            &context.replicas,
            find_staged,
            |entry, positions| access.check_chunks(volume_id, entry, positions),
            request,
        )
    };
    serve_chunks(context, Protocol::Replica, |request: &Request| request.volume_id, answer).await
}

/// Serves `replicas` to every peer, without a ledger.
#[cfg(any(test, feature = "test-utils"))]
pub(crate) async fn serve_volumes_unchecked(network: PeerNetwork, replicas: Arc<ReplicaStore>) -> anyhow::Result<()> {
    let answer = |_, request| {
        let replicas = replicas.clone();
        run_blocking(move || codec::encode(&answer_request(&replicas, |_| None, |_, _| Ok(()), request)))
    };
    serve_protocol(&network, Protocol::Replica, MAX_REQUEST_LENGTH, answer).await
}

/// Answers each request of `protocol` with `answer`, on a blocking thread and with the rights of its sender.
pub(crate) async fn serve_chunks<R: BorshDeserialize + Send + 'static, T: BorshSerialize + 'static>(
    context: Arc<NodeContext>,
    protocol: Protocol,
    get_volume_id: fn(&R) -> VolumeId,
    answer: fn(&NodeContext, &Access, R) -> Result<T, Refusal>,
) -> anyhow::Result<()> {
    let answer_peer = |peer, request: R| {
        let (context, reader, volume_id) = (context.clone(), Reader::Peer(peer), get_volume_id(&request));
        async move {
            let access = match Access::new(&context, reader) {
                access if access.is_custodian(volume_id, peer) => Ok(access),
                _ => Access::wait_until_current(&context, reader).await.or(Err(Refusal::Unreadable)),
            };
            run_blocking(move || codec::encode(&access.and_then(|access| answer(&context, &access, request)))).await
        }
    };
    serve_protocol(&context.network, protocol, MAX_REQUEST_LENGTH, answer_peer).await
}

/// Decodes each request of `protocol`, and responds with the bytes that `answer` returns.
pub(crate) async fn serve_protocol<R: BorshDeserialize, F: Future<Output = Vec<u8>>>(
    network: &PeerNetwork,
    protocol: Protocol,
    max_request_length: usize,
    answer: impl Fn(PublicKey, R) -> F,
) -> anyhow::Result<()> {
    let run_worker = || async {
        loop {
            let inbound = network.next_request(protocol).await;
            let Ok(request) = codec::decode(&inbound.body, max_request_length) else {
                network.report_misbehavior(inbound.peer);
                continue;
            };
            inbound.responder.respond(answer(inbound.peer, request).await);
        }
    };
    futures::future::join_all((0..WORKER_COUNT).map(|_| run_worker())).await;
    Ok(())
}

/// Encodes as its content alone, since the query determines the variant.
enum Response {
    DealEntries(Vec<zinvault_ledger::deal::DealEntry>),
    SavedProofs(Vec<zinvault_ledger::saved::SavedProof>),
    FileKeys(Vec<zinvault_ledger::file_keys::FileKey>),
    Outboard(Vec<u8>),
    Segments(Vec<(Vec<u8>, Vec<zinvault_seal::Hash>)>),
}

impl BorshSerialize for Response {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        match self {
            Self::DealEntries(entries) => entries.serialize(writer),
            Self::SavedProofs(proofs) => proofs.serialize(writer),
            Self::FileKeys(keys) => keys.serialize(writer),
            Self::Outboard(bytes) => bytes.serialize(writer),
            Self::Segments(segments) => segments.serialize(writer),
        }
    }
}

/// Returns the encoded value that `request` yields.
pub(super) fn answer_locally(replicas: &ReplicaStore, request: Request) -> Result<Vec<u8>, Refusal> {
    answer_request(replicas, |_| None, |_, _| Ok(()), request).map(|response| codec::encode(&response))
}

fn answer_request(
    replicas: &ReplicaStore,
    find_staged: impl Fn(FileId) -> Option<StagedFile>,
    check_access: impl Fn(&DealEntry, Range<u64>) -> Result<(), Refusal>,
    request: Request,
) -> Result<Response, Refusal> {
    // A file leaves the staging store only after a version has it, so the volume is read second.
    let read_volume = || replicas.get_volume(request.volume_id)?.ok_or(Refusal::NotStored);
    let read_entries = |prefix: VolumePrefix, first_index: u32| -> Result<Vec<DealEntry>, Refusal> {
        let read_page = |version: VersionReader<'_>| {
            let deal_indices = (first_index..prefix.deal_count).take(MAX_ITEM_COUNT);
            let entries = deal_indices.map(|deal_index| version.read_entry(deal_index));
            if version.has_prefix(&prefix) { entries.collect() } else { Ok(None) }
        };
        replicas.read_version(request.volume_id, read_page)?.ok_or(Refusal::NotStored)
    };
    Ok(match request.query {
        Query::DealEntries { prefix, first_index } => Response::DealEntries(read_entries(prefix, first_index)?),
        Query::FileKeys { prefix, first_index } => Response::FileKeys(list_keys(&read_entries(prefix, first_index)?)),
        Query::SavedProofs { min_chunk_count } => Response::SavedProofs(
            read_volume()?.list_saved_proofs(min_chunk_count).take(MAX_ITEM_COUNT).cloned().collect(),
        ),
        Query::Outboard { file, offset } => {
            let byte_range = offset..offset.saturating_add(MAX_CONTENT_LENGTH as u64);
            Response::Outboard(match find_staged(file.file_id) {
                Some(staged) => staged.read_unverified_outboard(byte_range)?,
                None => find_version(&*read_volume()?, file)?.read_unverified_outboard(file.deal_index, byte_range)?,
            })
        }
        Query::Segments(requested) if requested.len() > MAX_ITEM_COUNT => return Err(Refusal::TooLarge),
        Query::Segments(requested) => {
            let mut remaining_length = MAX_CONTENT_LENGTH;
            let segments = requested.into_iter().map(|(file, segment_index)| {
                let segment = match find_staged(file.file_id).map(|staged| staged.read_proven_segment(segment_index)) {
                    Some(Ok(segment)) => segment,
                    _ => {
                        let version = find_version(&*read_volume()?, file)?.clone();
                        let segment = version.read_segment(file.deal_index, segment_index)?;
                        let entry = version.deals().get(file.deal_index).ok_or(Refusal::NotStored)?;
                        let start = entry.first_chunk + segment_index * SEGMENT_CHUNK_COUNT;
                        check_access(entry, start..start + SEGMENT_CHUNK_COUNT)?;
                        segment
                    }
                };
                remaining_length = remaining_length.checked_sub(segment.content.len()).ok_or(Refusal::TooLarge)?;
                Ok((segment.content, segment.path))
            });
            Response::Segments(segments.collect::<Result<_, Refusal>>()?)
        }
    })
}

/// Finds the longest version that has `file`.
fn find_version(volume: &StoredVolume, file: FileRef) -> Result<&Arc<StoredVersion>, Refusal> {
    (volume.versions().iter())
        .filter(|version| version.deals().get(file.deal_index).is_some_and(|entry| entry.file_id == file.file_id))
        .max_by_key(|version| version.chunk_count())
        .ok_or(Refusal::NotStored)
}
