//! One voter's engine under any sequence of messages. It never halts, and finalizes only the fixture's blocks.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_consensus::finality::{FinalityMessage, RoundRequest, RoundSnapshot, VoteBatch};
use zinvault_consensus::{
    Action, Backend, Delivery, Engine, EngineConfig, Flood, MemoryStore, MeshMessage, Message, PeerId, Request,
    SigningMark, Status, StoredChain, serve_request,
};
use zinvault_ledger::Hash;
use zinvault_ledger::certificate::{Certificate, VoteKind};
use zinvault_ledger::crypto::{Keyring, Signature, SignatureCheck, SigningDigest};
use zinvault_ledger::test_utils::derive_operator_keyring;

use super::Case;
use crate::fixture::{FIXTURE, FixtureBlock, OPERATOR_COUNT};

const OWN_INDEX: usize = 0;
const DISHONEST_INDEX: usize = 1;
/// Bounds the virtual time, and so the work, of one input.
const MAX_STEP_COUNT: usize = 128;
const TICK_MS: u64 = 50;

static KEYRINGS: LazyLock<[Keyring; OPERATOR_COUNT]> = LazyLock::new(|| std::array::from_fn(derive_operator_keyring));

/// Accepts any vote of one voter, which has a quarter of the weight, and the other voters' votes in the fixture.
struct DishonestVoterBackend<'a> {
    honest_digests: &'a BTreeSet<Hash>,
}

impl Backend for DishonestVoterBackend<'_> {
    fn sign_vote(&self, _: &Keyring, _: &SigningDigest) -> Signature {
        Signature::ZERO
    }

    fn verify_votes(&self, checks: &[SignatureCheck]) -> bool {
        let dishonest_key = KEYRINGS[DISHONEST_INDEX].public_key();
        checks.iter().all(|check| check.key == dishonest_key || self.honest_digests.contains(check.digest.as_hash()))
    }
}

/// An input is a concatenation of steps.
#[derive(BorshSerialize, BorshDeserialize)]
enum Step {
    AdvanceTime {
        tick_count: u8,
    },
    /// Connects the peer, and makes it the sender of the following messages.
    Connect {
        peer_index: u8,
    },
    Disconnect,
    /// Delivers an item of [`list_messages`].
    DeliverValid {
        message_index: u8,
        is_gossip: bool,
    },
    Deliver {
        is_gossip: bool,
        message: Message,
    },
    /// Answers the engine's oldest unanswered request correctly.
    AnswerRequest {
        is_pruned: bool,
    },
}

/// What the steps refer to.
struct Peers {
    messages: Vec<Message>,
    honest_digests: BTreeSet<Hash>,
    /// An archive store and a pruned one.
    stores: [MemoryStore; 2],
}

fn list_block_messages(FixtureBlock { block, witness, proof, .. }: &FixtureBlock) -> Vec<Message> {
    let certificate = Arc::new(proof.certificate.clone());
    let Certificate { set_id, round, target, .. } = *certificate;
    let signatures = certificate.groups[0].signatures.clone();
    let mut votes = VoteBatch { set_id, round, kind: VoteKind::Precommit, target, signatures };
    votes.signatures.retain(|&(index, _)| {
        proof.voters.voters[usize::from(index)].signing_key == KEYRINGS[DISHONEST_INDEX].public_key()
    });
    let batches: Vec<_> = block.batches.iter().map(|batch| batch.to_shared()).collect();
    let snapshot = RoundSnapshot {
        certificates: vec![certificate.clone()],
        votes: vec![votes.clone()],
        headers: vec![Arc::new(proof.header.clone())],
    };
    let status = Status { finalized: target, tip: target, tip_witness_rank: 0 };
    let hashed_batches = block.batches.iter().map(|batch| (batch.hash(), batch.to_shared())).collect();
    let flood = Flood { batches: hashed_batches, votes: vec![votes.clone()] };
    vec![
        Message::Mesh(MeshMessage::Join { nonce: target.height }),
        Message::Mesh(MeshMessage::ProbeReply { nonce: target.height, legacy_distance: Some(1) }),
        Message::Mesh(MeshMessage::Flood(Arc::new(flood))),
        Message::Candidate { block: block.block.clone(), batches: batches.clone() },
        Message::Block { block: block.block.clone(), witness: *witness },
        Message::Batches { block_hash: target.hash, batches },
        Message::GetBlocks { hash: target.hash, above_height: 0 },
        Message::GetBatches { block_hash: target.hash, indices: vec![0] },
        Message::Finality(FinalityMessage::Votes(votes)),
        Message::Finality(FinalityMessage::RoundRequest(RoundRequest {
            set_id,
            round: Some(round),
            certified_height: 0,
        })),
        Message::Finality(FinalityMessage::RoundSnapshot(Arc::new(snapshot))),
        Message::Finality(FinalityMessage::Certificate(certificate)),
        Message::Status { status, expects_reply: true },
    ]
}

fn build_store() -> MemoryStore {
    let mut store = MemoryStore::default();
    FIXTURE.list_store_writes().into_iter().for_each(|write| store.apply_write(write));
    store
}

/// Lists valid messages of every kind: those of each block, then responses and batches.
pub fn list_messages() -> Vec<Message> {
    let store = build_store();
    let height = store.load_chain().snapshot.unwrap().state.height();
    let requests = [
        Request::FinalBlocks { height: 1, first_batch_index: 0 },
        Request::FinalityProof { set_id: 1 },
        Request::SnapshotInfo,
        Request::SnapshotBytes { height, offset: 0 },
    ];
    (FIXTURE.blocks.iter().flat_map(list_block_messages))
        .chain(requests.map(|request| serve_request(&store, request).unwrap()))
        .chain(requests.map(Message::Request))
        .chain(FIXTURE.list_batches().map(|batch| Message::Batch(Arc::new(batch.clone()))))
        .collect()
}

fn encode_step(step: Step) -> Vec<u8> {
    borsh::to_vec(&step).unwrap()
}

/// Encodes the steps in which three peers connect and report `status`.
fn encode_connections(status: Status) -> Vec<u8> {
    let status =
        encode_step(Step::Deliver { is_gossip: false, message: Message::Status { status, expects_reply: false } });
    [1, 2, 3].map(|peer_index| [encode_step(Step::Connect { peer_index }), status.clone()].concat()).concat()
}

/// Pairs each message with the steps after which the engine can use it: following the chain, or downloading it.
fn build_scripts(messages: &[Message]) -> Vec<(Vec<u8>, Message)> {
    let (mut scripts, mut steps) = (Vec::new(), encode_connections(Status::default()));
    let mut now_ms = FIXTURE.genesis.timestamp_ms;
    for (message_index, message) in (0..=u8::MAX).zip(messages) {
        if let Message::Candidate { block, .. } = message {
            let tick_count = block.header().timestamp_ms.saturating_sub(now_ms).div_ceil(TICK_MS);
            steps.extend(encode_step(Step::AdvanceTime { tick_count: tick_count.try_into().unwrap() }));
            now_ms += tick_count * TICK_MS;
        }
        scripts.push((steps.clone(), message.clone()));
        if matches!(
            message,
            Message::Block { .. } | Message::Batches { .. } | Message::Finality(FinalityMessage::Certificate(_))
        ) {
            steps.extend(encode_step(Step::DeliverValid { message_index, is_gossip: message.get_topic().is_some() }));
        }
    }
    let tip = FIXTURE.get_tip().block.to_ref();
    let mut steps = encode_step(Step::AdvanceTime { tick_count: u8::MAX }).repeat(8);
    steps.extend(encode_connections(Status { finalized: tip, tip, tip_witness_rank: 0 }));
    for _ in 0..10 {
        let responses = messages.iter().filter(|message| matches!(message, Message::Response { .. }));
        scripts.extend(responses.map(|response| (steps.clone(), response.clone())));
        steps.extend(encode_step(Step::AnswerRequest { is_pruned: true }));
    }
    scripts
}

pub fn list_cases() -> Vec<Case> {
    let network_id = FIXTURE.genesis_state.network_id();
    let checks = FIXTURE
        .blocks
        .iter()
        .flat_map(|entry| entry.proof.certificate.verify_structure(network_id, &entry.proof.voters).unwrap());
    let honest_digests = checks.map(|check| *check.digest.as_hash()).collect();
    let mut peers = Peers { messages: list_messages(), honest_digests, stores: [build_store(), build_store()] };
    peers.stores[1].prune_blocks(u64::MAX);
    let (scripts, peers) = (build_scripts(&peers.messages), Arc::new(peers));
    // Both kinds of script must get past the handover to the second voter set.
    for (steps, _) in [&scripts[peers.messages.len() - 1], scripts.last().unwrap()] {
        assert!(peers.run_steps(steps) > 12);
    }
    let append_message =
        |steps: &[u8], message| [steps, &encode_step(Step::Deliver { is_gossip: false, message })].concat();
    let check_steps = move |steps: &[u8]| {
        peers.run_steps(steps);
        true
    };
    let step_seeds: Vec<_> = scripts.iter().map(|(steps, message)| append_message(steps, message.clone())).collect();
    let message_seeds: Vec<_> = (0u16..).zip(scripts.iter().map(|(_, message)| message.clone())).collect();
    vec![
        Case::new(step_seeds, check_steps.clone()),
        // A script index replaces the steps, so that nearly every mutation alters the message.
        Case::from_values(message_seeds, move |(script_index, message)| {
            check_steps(&append_message(&scripts[usize::from(script_index) % scripts.len()].0, message))
        }),
    ]
}

impl Peers {
    /// Runs a new engine up to the first step that does not decode, and returns its final height.
    fn run_steps(&self, mut input: &[u8]) -> u64 {
        let config = EngineConfig::new(
            Arc::new(FIXTURE.genesis.clone()),
            FIXTURE.genesis_state.clone(),
            vec![KEYRINGS[OWN_INDEX].clone()],
        );
        let (mut now_ms, mut peer) = (FIXTURE.genesis.timestamp_ms, PeerId::ZERO);
        let backend = DishonestVoterBackend { honest_digests: &self.honest_digests };
        let mut engine =
            Engine::new(now_ms, config, backend, StoredChain::default(), Some(SigningMark::default())).unwrap();
        let mut requests = VecDeque::new();
        for step in std::iter::from_fn(|| Step::deserialize(&mut input).ok()).take(MAX_STEP_COUNT) {
            let mut deliver_message = |peer, is_gossip, message: &Message| {
                engine.handle_message(
                    now_ms,
                    peer,
                    if is_gossip { Delivery::Gossip } else { Delivery::Direct },
                    message,
                );
            };
            match step {
                Step::DeliverValid { message_index, is_gossip } => {
                    deliver_message(peer, is_gossip, &self.messages[usize::from(message_index) % self.messages.len()]);
                }
                Step::Deliver { is_gossip, message } => {
                    // A response counts only from the peer that was asked.
                    let asked = requests
                        .iter()
                        .rfind(|(_, sent)| matches!(&message, Message::Response { request, .. } if request == sent));
                    deliver_message(asked.map_or(peer, |(asked_peer, _)| *asked_peer), is_gossip, &message);
                }
                Step::AnswerRequest { is_pruned } => {
                    if let Some((peer, request)) = requests.pop_front() {
                        deliver_message(
                            peer,
                            false,
                            &serve_request(&self.stores[usize::from(is_pruned)], request).unwrap(),
                        );
                    }
                }
                Step::AdvanceTime { tick_count } => {
                    now_ms += u64::from(tick_count) * TICK_MS;
                    engine.handle_timeout(now_ms);
                }
                Step::Connect { peer_index } => {
                    peer = KEYRINGS[usize::from(peer_index) % OPERATOR_COUNT].transport_public_key();
                    engine.handle_peer_connected(now_ms, peer);
                }
                Step::Disconnect => engine.handle_peer_disconnected(now_ms, peer),
            }
            while let Some(action) = engine.poll_action() {
                match action {
                    Action::Send { peer, message: Message::Request(request) } => requests.push_back((peer, request)),
                    Action::Serve { request, .. } => drop(serve_request(&self.stores[0], request)),
                    Action::Halt(conflict) => panic!("the engine halts with {conflict:?}"),
                    _ => {}
                }
            }
        }
        let finalized = engine.build_view().finalized.block;
        assert!(finalized.height == 0 || FIXTURE.get_block(finalized.height).unwrap().block.to_ref() == finalized);
        finalized.height
    }
}
