//! One synced engine without any file data, whose peers the test plays.

use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate, PrecommitGroup, VoteKind, compute_vote_digest};
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::test_utils::{GENESIS_TIMESTAMP_MS, TestChain};
use zinvault_ledger::transition::BuiltBlock;

use super::{OPERATOR_COUNT, build_config, derive_peer_id};
use crate::finality::FinalityMessage;
use crate::*;

pub struct Probe {
    pub engine: Engine,
    pub now_ms: u64,
}

impl Probe {
    pub fn start(chain: &TestChain, keyrings: Vec<Keyring>) -> Self {
        Self::restore(GENESIS_TIMESTAMP_MS, build_config(chain, keyrings), StoredChain::default())
    }

    /// Restarts with the first `record_count` journal records among the untaken actions, and with the initial mark.
    pub fn restart_with_journal(&mut self, record_count: usize) {
        let records = self.take_actions().into_iter().filter_map(|action| match action {
            Action::Persist(StoreWrite::Journal(record)) => Some(record),
            _ => None,
        });
        let stored = StoredChain { journal: records.take(record_count).collect(), ..StoredChain::default() };
        *self = Self::restore(self.now_ms, self.engine.chain.config.clone(), stored);
    }

    fn restore(now_ms: u64, config: EngineConfig, stored: StoredChain) -> Self {
        let mut engine = Engine::new(now_ms, config, RealBackend, stored, Some(SigningMark::default())).unwrap();
        let status = Message::Status { status: Status::default(), expects_reply: false };
        for index in 0..OPERATOR_COUNT {
            engine.handle_peer_connected(now_ms, derive_peer_id(index));
            engine.handle_message(now_ms, derive_peer_id(index), Delivery::Direct, &status);
        }
        assert!(engine.build_view().is_synced());
        Self { engine, now_ms }
    }

    pub fn advance_to(&mut self, time_ms: u64) {
        while self.now_ms < time_ms {
            self.now_ms = self.engine.poll_timeout().clamp(self.now_ms + 1, time_ms);
            self.engine.handle_timeout(self.now_ms);
        }
    }

    pub fn deliver_message(&mut self, message: &Message) -> Verdict {
        let delivery = if message.get_topic().is_some() { Delivery::Gossip } else { Delivery::Direct };
        self.engine.handle_message(self.now_ms, derive_peer_id(0), delivery, message)
    }

    /// Delivers `built` with the witness of `rank`, no earlier than its timestamp.
    pub fn deliver_block(&mut self, chain: &TestChain, built: &BuiltBlock, rank: u16) -> Verdict {
        self.advance_to(built.block.header().timestamp_ms);
        self.deliver_message(&Message::Block {
            block: Arc::new(built.block.clone()),
            witness: witness_block(chain, built, rank),
        })
    }

    /// Delivers a certificate for `built` that all voters but this node have signed.
    pub fn deliver_certificate(&mut self, chain: &TestChain, built: &BuiltBlock) -> Verdict {
        let (target, voters) = (get_block_ref(built), built.applied.state.voters());
        let round = target.height;
        let digest =
            compute_vote_digest(chain.state.network_id(), &voters.compute_hash(), round, VoteKind::Precommit, &target);
        let signatures =
            (0..).zip(voters.voters.iter().map(|voter| chain.get_keyring(&voter.signing_key).sign(&digest)));
        let is_other = |(index, _): &(u16, _)| {
            self.engine.chain.find_keyring(&voters.voters[usize::from(*index)].signing_key).is_none()
        };
        let groups = vec![PrecommitGroup { target, signatures: signatures.filter(is_other).collect() }];
        let certificate = Certificate { set_id: voters.set_id, round, target, groups, ancestry: Vec::new() };
        self.deliver_message(&Message::Finality(FinalityMessage::Certificate(Arc::new(certificate))))
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        std::iter::from_fn(|| self.engine.poll_action()).collect()
    }

    pub fn get_tip(&self) -> BlockRef {
        self.engine.build_view().tip.block
    }
}

pub fn get_block_ref(built: &BuiltBlock) -> BlockRef {
    built.block.header().into()
}

pub fn witness_block(chain: &TestChain, built: &BuiltBlock, rank: u16) -> WitnessProof {
    let mut fork = chain.clone();
    fork.state = built.applied.state.clone();
    fork.witness_tip(rank).unwrap()
}

/// Builds the lottery winner's empty child of the tip, stamped `delay_ms` after its due time.
pub fn build_delayed_block(chain: &TestChain, delay_ms: u64) -> BuiltBlock {
    let mut template = chain.run_lottery();
    template.timestamp_ms += delay_ms;
    chain.build_block(template, Vec::new())
}

pub fn build_candidate_message(built: &BuiltBlock) -> Message {
    Message::Candidate {
        block: Arc::new(built.block.clone()),
        batches: built.batches.iter().map(|batch| batch.to_shared()).collect(),
    }
}
