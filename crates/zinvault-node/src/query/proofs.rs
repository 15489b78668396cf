//! Builds the proofs about the chain that light clients verify. Every call may block.

use std::sync::Arc;

use parking_lot::Mutex;
use zinvault_consensus::{ChainReader, ChainView};
use zinvault_ledger::header::SignedHeader;
use zinvault_ledger::ids::Height;
use zinvault_ledger::light::{ChainProof, FinalityProof, HeaderProof, TrustedVoters};
use zinvault_ledger::state::{OrderProof, ParametersProof};
use zinvault_seal::Hash;
use zinvault_store::chain::ChainStore;
use zinvault_wire::time::CHAIN_PROOF_WAIT_TIME_UNITS;
use zinvault_wire::{
    ChainProofRequest, ErrorCode, HeaderProofResponse, OrdersRequest, StateAnchor, StateRequest, StateResponse,
    TransfersRequest, TransfersResponse, WireError,
};

use crate::NodeContext;
use crate::context::report_store_error;

/// The steps from the founders to the current voters. They only grow, so each is searched for once.
pub(super) struct TrustPath {
    steps: Vec<FinalityProof>,
    /// What a verifier trusts after `steps`.
    trusted: TrustedVoters,
    /// The heights of the bases in `chain.restarts`.
    restart_heights: Vec<u64>,
    /// Fetches the proof of a voter set into the chain store, if the node does not keep it.
    load_proof: Box<dyn Fn(u64) + Send>,
}

impl TrustPath {
    pub(super) fn new(founders: TrustedVoters) -> Self {
        Self { steps: Vec::new(), trusted: founders, restart_heights: Vec::new(), load_proof: Box::new(drop) }
    }

    /// Creates the path of a running node, which fetches old proofs from their keepers.
    pub(super) fn for_node(context: Arc<NodeContext>) -> Self {
        let path = Self::new(context.genesis.build_trusted_voters());
        let restart_heights = context.config.chain.restarts.iter().map(|restart| restart.base.height).collect();
        let load_proof = move |set_id| {
            let load = context.shutdown.run_until_cancelled(crate::chain::load_proof(&context, set_id));
            tokio::runtime::Handle::current().block_on(load);
        };
        Self { restart_heights, load_proof: Box::new(load_proof), ..path }
    }

    /// Returns steps that lead to `anchor`. `read_proof` gives the last proof of a voter set.
    pub(super) fn extend_to(
        &mut self,
        anchor: &Arc<FinalityProof>,
        read_proof: impl Fn(u64) -> Result<Option<Arc<FinalityProof>>, WireError>,
    ) -> Result<Vec<FinalityProof>, WireError> {
        // The engine has verified the signatures of `anchor`.
        while self.trusted.verify_finality_with(anchor, |_| true).is_err() {
            // Bisection finds a set that is accepted while the next is not, which keeps the steps few.
            let (mut set_ids, mut furthest) = (self.trusted.voters.set_id..anchor.voters.set_id, None);
            while !set_ids.is_empty() {
                let (set_id, mut advanced) = (set_ids.start.midpoint(set_ids.end), self.trusted.clone());
                (self.load_proof)(set_id);
                match read_proof(set_id)?.filter(|proof| advanced.advance_to(proof).is_ok()) {
                    Some(proof) => (set_ids.start, furthest) = (set_id + 1, Some((proof, advanced))),
                    None => set_ids.end = set_id,
                }
            }
            let proof = match furthest.filter(|(_, advanced)| *advanced != self.trusted) {
                Some((proof, _)) => proof,
                None => self.read_restart_proof(&read_proof)?,
            };
            self.trusted.trust_verified(&proof);
            self.steps.push(Arc::unwrap_or_clone(proof));
        }
        Ok(self.steps.clone())
    }

    /// Reads the proof of the survivors that have replaced the trusted set or its successor. A verifier accepts it by
    /// `restart_set_hashes`.
    fn read_restart_proof(
        &self,
        read_proof: impl Fn(u64) -> Result<Option<Arc<FinalityProof>>, WireError>,
    ) -> Result<Arc<FinalityProof>, WireError> {
        let (trusted_height, trusted_set_id) = (self.trusted.block.height, self.trusted.voters.set_id);
        for set_id in [trusted_set_id, trusted_set_id + 1].into_iter().filter(|_| !self.restart_heights.is_empty()) {
            (self.load_proof)(set_id);
            if let Some(proof) = read_proof(set_id)?
                && self.restart_heights.iter().any(|height| (trusted_height..proof.header.height).contains(height))
            {
                return Ok(proof);
            }
        }
        Err(build_missing_error(format_args!("the finality proofs after voter set {trusted_set_id}")))
    }
}

/// Waits until the chain is long enough to answer `request`, so that the client need not poll.
pub(super) async fn wait_until_provable(context: &NodeContext, request: ChainProofRequest) {
    let last_height = request.seal_height.saturating_add(context.genesis.parameters.confirmation_depth);
    let mut views = context.chain.subscribe();
    let decision = views.wait_for(|view| {
        let provable_height = view.get_certified_block().height;
        !view.is_synced() || (last_height <= provable_height && request.outcome_height <= view.finalized.block.height)
    });
    let _ = tokio::time::timeout(CHAIN_PROOF_WAIT_TIME_UNITS * context.time_unit(), decision).await;
}

/// Proves blocks and state against the last final block of `view`, the anchor.
pub(super) struct Prover<'a> {
    store: &'a ChainStore,
    view: &'a ChainView,
    anchor: &'a Arc<FinalityProof>,
}

impl<'a> Prover<'a> {
    pub(super) fn new(store: &'a ChainStore, view: &'a ChainView) -> Result<Self, WireError> {
        let anchor = view.finality_proof.as_ref();
        let anchor =
            anchor.ok_or_else(|| WireError::new(ErrorCode::Syncing, "no block above the genesis is final yet"))?;
        Ok(Self { store, view, anchor })
    }

    pub(super) fn prove_finality(&self, set_id: Option<u64>) -> Result<FinalityProof, WireError> {
        let Some(set_id) = set_id.filter(|&set_id| set_id != self.anchor.voters.set_id) else {
            return Ok(self.clone_anchor());
        };
        let proof = self.read_finality_proof(set_id)?.map(Arc::unwrap_or_clone);
        proof.ok_or_else(|| WireError::new(ErrorCode::NotFound, format!("no finality proof of voter set {set_id}")))
    }

    pub(super) fn prove_headers(&self, heights: &[Height]) -> Result<HeaderProofResponse, WireError> {
        let headers = heights.iter().map(|&height| self.prove_header(height)).collect::<Result<_, _>>()?;
        Ok(HeaderProofResponse { anchor: self.clone_anchor(), headers })
    }

    pub(super) fn prove_chain(
        &self,
        request: ChainProofRequest,
        trust_path: &Mutex<TrustPath>,
    ) -> Result<ChainProof, WireError> {
        let ChainProofRequest { seal_height, outcome_height } = request;
        let (state, tip_height) = (&self.view.finalized.state, self.view.tip.block.height);
        self.check_final(seal_height)?;
        self.check_final(outcome_height)?;
        let last_height = seal_height + state.parameters().confirmation_depth;
        if last_height > tip_height {
            let message = format!("seal_height {seal_height} is not buried at tip height {tip_height}");
            return Err(WireError::new(ErrorCode::NotFound, message));
        }
        let headers =
            (seal_height..=last_height).map(|height| self.read_header(height)).collect::<Result<Vec<_>, _>>()?;
        // The seal block is final here. The blocks on top of it need only a certificate, which comes sooner.
        let anchor = if last_height > self.anchor.header.height {
            self.view.prove_certified_block(last_height).map(Arc::new)
        } else {
            Some(self.anchor.clone())
        };
        let anchor = anchor.ok_or_else(|| {
            WireError::new(ErrorCode::NotFound, format!("the block at height {last_height} is not certified yet"))
        })?;
        let trust_steps = trust_path.lock().extend_to(&anchor, |set_id| self.read_finality_proof(set_id))?;
        Ok(ChainProof {
            trust_steps,
            anchor: Arc::unwrap_or_clone(anchor),
            next_voters: None,
            headers,
            history_path: self.build_history_path(last_height)?,
            outcome_block: (outcome_height > last_height).then(|| self.prove_header(outcome_height)).transpose()?,
        })
    }

    pub(super) fn prove_state(&self, request: StateRequest) -> StateResponse {
        let state = &self.view.finalized.state;
        let mut operator_ids = std::collections::BTreeSet::from_iter(request.operator_ids);
        if request.include_all_operators {
            operator_ids.extend(state.list_operators().map(|operator| operator.id));
        }
        StateResponse {
            anchor: self.build_state_anchor(request.known_anchor_hash),
            accounts: request.account_ids.iter().map(|id| state.prove_account(id)).collect(),
            volumes: request.volume_ids.iter().map(|&id| state.prove_volume(id)).collect(),
            operators: operator_ids.into_iter().map(|id| (id, state.prove_operator(&id))).collect(),
        }
    }

    pub(super) fn prove_transfers(&self, request: TransfersRequest) -> Result<TransfersResponse, WireError> {
        let proof = self.view.finalized.state.prove_transfers(request.cursor);
        let proof =
            proof.ok_or_else(|| WireError::new(ErrorCode::NotFound, "protocol version 1 lists no transfers"))?;
        Ok(TransfersResponse { anchor: self.build_state_anchor(request.known_anchor_hash), proof })
    }

    pub(super) fn prove_orders(&self, request: OrdersRequest) -> Result<(StateAnchor, OrderProof), WireError> {
        let proof = self.view.finalized.state.prove_orders(&request.scopes);
        let proof =
            proof.ok_or_else(|| WireError::new(ErrorCode::NotFound, "this protocol version has no withholding"))?;
        Ok((self.build_state_anchor(request.known_anchor_hash), proof))
    }

    pub(super) fn prove_parameters(
        &self,
        known_anchor_hash: Hash,
    ) -> Result<(StateAnchor, ParametersProof), WireError> {
        let proof = self.view.finalized.state.prove_parameters();
        let proof =
            proof.ok_or_else(|| WireError::new(ErrorCode::NotFound, "protocol version 1 has fixed parameters"))?;
        Ok((self.build_state_anchor(known_anchor_hash), proof))
    }

    fn build_state_anchor(&self, known_anchor_hash: Hash) -> StateAnchor {
        if known_anchor_hash == self.view.finalized.block.hash {
            StateAnchor::Known(Box::new(self.anchor.header.clone()))
        } else {
            StateAnchor::New(Box::new(self.clone_anchor()))
        }
    }

    fn prove_header(&self, height: Height) -> Result<HeaderProof, WireError> {
        self.check_final(height)?;
        Ok(HeaderProof { header: self.read_header(height)?.header, history_path: self.build_history_path(height)? })
    }

    pub(super) fn check_final(&self, height: Height) -> Result<(), WireError> {
        let final_heights = 1..=self.anchor.header.height;
        if final_heights.contains(&height) {
            return Ok(());
        }
        Err(WireError::new(
            ErrorCode::NotFound,
            format!("height {height} is outside the final heights {final_heights:?}"),
        ))
    }

    fn clone_anchor(&self) -> FinalityProof {
        FinalityProof::clone(self.anchor)
    }

    fn read_finality_proof(&self, set_id: u64) -> Result<Option<Arc<FinalityProof>>, WireError> {
        self.store.read_finality_proof(set_id).map_err(report_store_error)
    }

    fn read_header(&self, height: Height) -> Result<SignedHeader, WireError> {
        if let Some(block) = self.view.find_recent_block(height) {
            return Ok(block.block.signed_header.clone());
        }
        let header = self.store.read_header(height).map_err(report_store_error)?;
        header.ok_or_else(|| build_missing_error(format_args!("the header at height {height}")))
    }

    /// The path is empty for the anchor and for the blocks above it.
    fn build_history_path(&self, height: Height) -> Result<Vec<Hash>, WireError> {
        if height >= self.anchor.header.height {
            return Ok(Vec::new());
        }
        let path = self.store.build_history_path(height, self.anchor.header.height).map_err(report_store_error)?;
        path.ok_or_else(|| build_missing_error(format_args!("the history path of height {height}")))
    }
}

fn build_missing_error(subject: std::fmt::Arguments<'_>) -> WireError {
    WireError::new(ErrorCode::Unavailable, format!("this node does not have {subject}"))
}
