//! Learns the orders that this node's own chain lacks, so that a node which is behind serves all other files.
//!
//! Without a recent final block, a node asks other operators before it serves an outsider. If none answers, it may be the last
//! holder that is up, and serves what it has. Orders come with proofs, so no peer can stop a synced node's read.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};
use zinvault_consensus::ChainView;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::light::TrustedVoters;
use zinvault_ledger::state::State;
use zinvault_ledger::withholding::{OrderScope, compute_next_sequence};
use zinvault_net::Protocol;
use zinvault_wire::time::get_current_time_ms;
use zinvault_wire::{ErrorCode, ProvenOrders, WireError, compute_order_lease};

use super::peer_protocol::{OrderPage, WithholdingRequest};
use crate::transfer::{PeerError, send_request};
use crate::{NodeContext, run_blocking};

/// A survey ends with the answers of half of the connected operators, or with this many. One honest answer suffices.
const REQUIRED_ANSWER_COUNT: usize = 4;
const MAX_CONCURRENT_REQUESTS: usize = 8;
const MAX_ASKED_OPERATORS: usize = 16;
/// A survey ends after this many time units. Its bounds let a busy peer answer, and a client get its response.
const SURVEY_TIME_UNITS: u32 = 3;
const MIN_SURVEY_DURATION: Duration = Duration::from_secs(3);
const MAX_SURVEY_DURATION: Duration = Duration::from_secs(6);
/// The first requests after a start or a pause fail for lack of an address, or on a connection that the peer has closed.
const MAX_RETRY_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// After its start, a node waits this long for a first peer before it concludes that it is alone.
const FIRST_PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds the memory for one peer's unverifiable orders.
const MAX_UNVERIFIED_SCOPES: usize = 1 << 16;

/// The `sequence` of the last proven order that withholds each scope.
#[derive(Clone, Default)]
pub(super) struct OrderSequences(Arc<BTreeMap<OrderScope, u64>>);

impl OrderSequences {
    /// Returns whether an order that `state` lacks withholds `scope`.
    pub fn is_missed(&self, state: &State, scope: OrderScope) -> bool {
        self.0.get(&scope).is_some_and(|&sequence| sequence >= compute_next_sequence(state.list_orders(scope)))
    }

    /// Like [`Self::is_missed`], for all scopes of `file_id`.
    pub fn is_file_missed(&self, state: &State, file_id: zinvault_ledger::ids::FileId) -> bool {
        let scopes = self.0.range(OrderScope { file_id, account_id: None }..).map(|(scope, _)| *scope);
        scopes.take_while(|scope| scope.file_id == file_id).any(|scope| self.is_missed(state, scope))
    }

    pub fn is_any_missed(&self, state: &State) -> bool {
        self.0.keys().any(|&scope| self.is_missed(state, scope))
    }
}

/// One round of requests to other operators.
#[derive(Clone, Copy)]
struct Survey {
    start_time: Instant,
    /// The peers that were connected at `start_time`.
    peer_count: usize,
    /// Reads before this time need no newer survey.
    expiry_time: Instant,
    /// A read after this time starts the next survey in the background.
    renewal_time: Instant,
    outcome: SurveyOutcome,
}

/// What an operator, or the best of several, has answered.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SurveyOutcome {
    NoAnswer,
    /// The operator's chain may lack orders too.
    Unsynced,
    /// The orders come from voters that this node does not know yet.
    Unverifiable,
    Synced,
}

#[derive(Default)]
pub(crate) struct MissedOrders {
    pub(super) sequences: Mutex<OrderSequences>,
    /// The scopes for which the last survey got orders that it could not verify.
    pub(super) unverified_scopes: Mutex<Arc<BTreeSet<OrderScope>>>,
    last_survey: watch::Sender<Option<Survey>>,
    survey_signal: Notify,
}

/// A recent tip would not suffice, since it may be the node's own block on an old parent.
fn has_all_final_orders(view: &ChainView) -> bool {
    let state = &view.finalized.state;
    let block_age = Duration::from_millis(get_current_time_ms().abs_diff(state.timestamp_ms()));
    let is_recent = view.fault.is_none()
        && block_age < compute_order_lease(Duration::from_millis(state.parameters().time_unit_ms()));
    view.is_synced() && is_recent
}

impl MissedOrders {
    /// Returns once the node knows every order that was final before the call, or has found that nobody answers.
    pub(super) async fn wait_until_known(&self, context: &NodeContext) -> Result<(), WireError> {
        let (request_time, mut surveys) = (Instant::now(), self.last_survey.subscribe());
        while !has_all_final_orders(&context.chain.get_view()) {
            let has_missed_peers = |survey: &Survey| {
                survey.outcome != SurveyOutcome::Synced
                    && survey.start_time < request_time
                    && survey.peer_count < context.network.list_peers().len()
            };
            let last_survey = surveys.borrow_and_update().filter(|survey| !has_missed_peers(survey));
            if last_survey.is_none_or(|survey| survey.renewal_time < request_time) {
                self.survey_signal.notify_one();
            }
            if last_survey.is_some_and(|survey| request_time <= survey.expiry_time) {
                break;
            }
            let _ = surveys.changed().await;
        }
        Ok(())
    }

    /// Verifies `orders` against the voters of `view`, and keeps those that its last final block lacks. Blocks the thread.
    pub fn add_orders(&self, view: &ChainView, orders: &ProvenOrders) -> Result<(), WireError> {
        let (state, ProvenOrders { anchor, scopes, proof }) = (&view.finalized.state, orders);
        // That state has every order of the anchor, and may no longer have its voters.
        if anchor.header.height <= state.height() {
            return Ok(());
        }
        let mut trusted = TrustedVoters::from_genesis(*state.network_id(), state.voters().as_ref().into());
        trusted.next_voter_set_hash =
            view.finalized.signed_header.as_ref().map(|it| it.header.next_voter_set_hash).unwrap_or_default();
        let verify_from_proven =
            |error| view.peer_progress.proven_voters.as_ref().ok_or(error)?.verify_finality(anchor);
        let result = trusted.verify_finality(anchor).or_else(verify_from_proven);
        result.map_err(|error| WireError::new(ErrorCode::BadRequest, error))?;
        let statuses = proof.verify(&anchor.header.state_root, scopes);
        let statuses = statuses.map_err(|error| WireError::new(ErrorCode::BadRequest, error))?;
        let mut guard = self.sequences.lock();
        let sequences = Arc::make_mut(&mut guard.0);
        for order in statuses.iter().filter_map(|status| Some(&status.find_active_order()?.order)) {
            let sequence = sequences.entry(order.scope()).or_default();
            *sequence = order.sequence.max(*sequence);
        }
        sequences.retain(|&scope, sequence| *sequence >= compute_next_sequence(state.list_orders(scope)));
        Ok(())
    }
}

/// Runs a survey whenever a read needs one, until the future is dropped.
pub(super) async fn run_surveys(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let timeout = (SURVEY_TIME_UNITS * context.time_unit()).clamp(MIN_SURVEY_DURATION, MAX_SURVEY_DURATION);
    let deadline = Instant::now() + FIRST_PEER_TIMEOUT;
    while context.network.list_peers().is_empty() && Instant::now() < deadline {
        sleep(RETRY_DELAY).await;
    }
    loop {
        context.missed_orders.survey_signal.notified().await;
        let (start_time, view) = (Instant::now(), context.chain.get_view());
        let peer_count = context.network.list_peers().len();
        let outcome = ask_operators(&context, &view, timeout).await;
        let has_answer = outcome == SurveyOutcome::Synced;
        let lease_duration = compute_order_lease(context.time_unit());
        // A survey that has waited for silent peers must outlast that wait, or no read would ever use it.
        let wait_duration = if has_answer { Duration::ZERO } else { start_time.elapsed().min(timeout) };
        let (renewal_delay, expiry_delay) = (lease_duration / 2 + wait_duration, lease_duration + 3 * wait_duration);
        context.missed_orders.last_survey.send_replace(Some(Survey {
            start_time,
            peer_count,
            expiry_time: start_time + expiry_delay,
            renewal_time: start_time + renewal_delay,
            outcome,
        }));
    }
}

async fn ask_operators(context: &Arc<NodeContext>, view: &Arc<ChainView>, timeout: Duration) -> SurveyOutcome {
    let others = view.tip.state.list_operators().filter(|operator| Some(operator.id) != context.operator_id);
    let mut peers = Vec::from_iter(others.map(|operator| operator.keys.transport_key));
    peers.shuffle(&mut rand::rng());
    peers.sort_by_cached_key(|peer| !context.network.is_connected(peer));
    // An old tip lacks the operators that have joined or rotated their keys since.
    let mut unlisted_peers = if view.is_synced() { Vec::new() } else { context.network.list_peers() };
    unlisted_peers.retain(|peer| !peers.contains(peer));
    unlisted_peers.shuffle(&mut rand::rng());
    unlisted_peers.truncate(MAX_CONCURRENT_REQUESTS);
    peers.truncate(MAX_ASKED_OPERATORS);
    let responsive_count = context.network.list_peers().iter().filter(|peer| peers.contains(peer)).count();
    let answer_count = responsive_count.div_ceil(2).clamp(1, REQUIRED_ANSWER_COUNT);
    let unverified_scopes = Mutex::new(BTreeSet::new());
    let ask_peer = |peer| fetch_orders(context.clone(), view.clone(), peer, timeout, &unverified_scopes);
    let requests = futures::stream::iter(peers).map(ask_peer);
    // Anybody can be such a peer, so its answer does not show that there is no further order.
    let unlisted_answers = FuturesUnordered::from_iter(unlisted_peers.into_iter().map(ask_peer))
        .map(|outcome| outcome.min(SurveyOutcome::Unsynced));
    let answers = futures::stream::select(requests.buffer_unordered(MAX_CONCURRENT_REQUESTS), unlisted_answers);
    let mut answers = pin!(answers.take_until(sleep(timeout)));
    let (mut best_outcome, mut synced_count) = (SurveyOutcome::NoAnswer, 0);
    while synced_count < answer_count
        && let Some(outcome) = answers.next().await
    {
        best_outcome = best_outcome.max(outcome);
        synced_count += usize::from(outcome == SurveyOutcome::Synced);
    }
    let mut unverified_scopes = std::mem::take(&mut *unverified_scopes.lock());
    if best_outcome == SurveyOutcome::Synced {
        unverified_scopes.clear();
    }
    *context.missed_orders.unverified_scopes.lock() = Arc::new(unverified_scopes);
    best_outcome
}

/// Adds the final orders that `peer` has beyond `view`. Those that fail verification go to `unverified_scopes` at
/// once, since the survey may end before the last page.
async fn fetch_orders(
    context: Arc<NodeContext>,
    view: Arc<ChainView>,
    peer: PublicKey,
    timeout: Duration,
    unverified_scopes: &Mutex<BTreeSet<OrderScope>>,
) -> SurveyOutcome {
    let (mut first_index, mut retries, mut unverified_count) = (0, 0..MAX_RETRY_COUNT, 0);
    let outcome = loop {
        let request = WithholdingRequest::ListOrders { finalized_height: view.finalized.block.height, first_index };
        match send_request(&context.network, peer, Protocol::Withholding, &request, timeout).await {
            Ok(OrderPage::End { is_synced: true }) => break SurveyOutcome::Synced,
            Ok(OrderPage::End { is_synced: false }) => break SurveyOutcome::Unsynced,
            Ok(OrderPage::Orders(page)) => {
                first_index += page.scopes.len() as u64;
                // Peers may have proven later voters since the start of the survey.
                let (context, view) = (context.clone(), context.chain.get_view());
                let add_orders = move || context.missed_orders.add_orders(&view, &page).is_err().then_some(page.scopes);
                let scopes = run_blocking(add_orders).await.unwrap_or_default();
                unverified_count += scopes.len();
                unverified_scopes.lock().extend(scopes);
                if unverified_count >= MAX_UNVERIFIED_SCOPES {
                    break SurveyOutcome::Unverifiable;
                }
            }
            Err(PeerError::NoResponse(_)) if retries.next().is_some() => sleep(RETRY_DELAY).await,
            Err(_) => break SurveyOutcome::NoAnswer,
        }
    };
    if unverified_count == 0 { outcome } else { SurveyOutcome::Unverifiable }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::codec;
    use zinvault_ledger::header::Header;
    use zinvault_ledger::parameters::Parameters;
    use zinvault_ledger::test_utils::{derive_account_id, derive_account_keyring};
    use zinvault_ledger::voters::VoterSet;

    use super::*;
    use crate::SealerFixture;
    use crate::query::tests::proofs::certify_header;
    use crate::transfer::{Refusal, serve_protocol};
    use crate::withholding::{Access, Reader};

    /// Builds a proof for `scopes` that is certified by voters whom the fixture's node does not know.
    fn build_later_orders(fixture: &SealerFixture, scopes: Vec<OrderScope>) -> (ProvenOrders, VoterSet) {
        let built = fixture.chain.build_block(fixture.chain.run_lottery(), Vec::new());
        let state = &built.applied.state;
        let mut voters = VoterSet { set_id: 50, ..VoterSet::clone(state.voters()) };
        voters.voters.truncate(1);
        let header = Header { voter_set_hash: voters.compute_hash(), ..built.block.header().clone() };
        let anchor = Arc::unwrap_or_clone(certify_header(&fixture.chain, &header, &voters));
        (ProvenOrders { anchor, proof: state.prove_orders(&scopes).unwrap(), scopes }, voters)
    }

    /// Returns whether an unsynced holder serves a file for which its peers claim an order, and another file.
    ///
    /// The peers connect after a first read. Unless `are_peers_listed`, they are no operators of the holder's tip.
    async fn read_beside_unverifiable_peers(are_peers_listed: bool, last_page_delay: Duration) -> [bool; 2] {
        let fixture = SealerFixture::start(Parameters::dev(), 1);
        let (context, file_ids) = (fixture.get_context(), [1, 2].map(|byte| zinvault_ledger::Hash([byte; 32])));
        let (orders, _) = build_later_orders(&fixture, vec![OrderScope { file_id: file_ids[0], account_id: None }]);
        let pages = [OrderPage::Orders(orders.into()), OrderPage::End { is_synced: true }];
        let responses = pages.map(|page| codec::encode(&Ok::<_, Refusal>(page)));
        context.spawn_service("order surveys", run_surveys(context.clone()));
        Access::wait_until_current(context, Reader::Public).await.unwrap();
        let networks = match are_peers_listed {
            true => fixture.start_co_holders(&context.replicas).await,
            false => vec![fixture.start_peer(&derive_account_keyring(0)).await],
        };
        for network in networks {
            let responses = responses.clone();
            let answer_request = move |_, request| {
                let is_first = matches!(request, WithholdingRequest::ListOrders { first_index: 0, .. });
                let response = responses[usize::from(!is_first)].clone();
                async move {
                    if !is_first {
                        sleep(last_page_delay).await;
                    }
                    response
                }
            };
            let server = async move { serve_protocol(&network, Protocol::Withholding, 1024, answer_request).await };
            context.spawn_service("co-holder order server", server);
        }
        let access = Access::wait_until_current(context, Reader::Public).await;
        file_ids.map(|file_id| access.as_ref().is_ok_and(|access| access.is_public(file_id, derive_account_id(0))))
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn unsynced_holder_refuses_only_the_files_of_unverifiable_orders() {
        assert_eq!(read_beside_unverifiable_peers(true, Duration::ZERO).await, [false, true]);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn unsynced_holder_learns_orders_from_new_peers_that_its_tip_does_not_list() {
        assert_eq!(read_beside_unverifiable_peers(false, Duration::ZERO).await, [false, true]);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn survey_that_times_out_keeps_the_orders_of_its_first_pages() {
        assert_eq!(read_beside_unverifiable_peers(true, 2 * MAX_SURVEY_DURATION).await, [false, true]);
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: an unsynced holder obeys an invented order")]
    async fn unsynced_holder_serves_the_file_of_an_invented_order() {
        assert!(
            read_beside_unverifiable_peers(true, Duration::ZERO).await[0],
            "known issue: an unsynced holder obeys an invented order"
        );
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn holder_that_catches_up_verifies_orders_from_the_voters_that_a_peer_has_proven() {
        let fixture = SealerFixture::start(Parameters::dev(), 1);
        let ((orders, voters), state) = (build_later_orders(&fixture, Vec::new()), &fixture.chain.state);
        let mut view = ChainView::clone(&fixture.get_context().chain.get_view());
        assert!(MissedOrders::default().add_orders(&view, &orders).is_err());
        view.peer_progress.proven_voters = Some(TrustedVoters::from_genesis(*state.network_id(), (&voters).into()));
        MissedOrders::default().add_orders(&view, &orders).unwrap();
    }
}
