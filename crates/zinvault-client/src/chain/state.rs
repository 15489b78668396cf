//! Reads accounts, volumes and the operator directory from the state of a recent final block.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use zinvault_ledger::Hash;
use zinvault_ledger::account::Account;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::{AccountId, OperatorId, VolumeId};
use zinvault_ledger::operator::{Membership, Operator};
use zinvault_ledger::state::{MapKey, MapValue, StateProof, Transfer, TransferCounters, TransferCursor};
use zinvault_ledger::volume::Volume;

use super::LightClient;
use crate::ClientError;
use crate::transport::{Batcher, CallError, Node, QueryBatch};
use crate::wire::{ErrorCode, MAX_BATCH_LENGTH, StateAnchor, StateRequest, StateResponse, TransfersRequest, WireError};
use crate::withholding::OrderReader;

/// How far the state may lag behind the checkpoint. A receipt's seal records lie at least two blocks below the final
/// block that proves it, so state within this bound shows the charge and the copies of every receipt.
pub(crate) const MAX_STATE_LAG_BLOCKS: u64 = 1;
const BRIEF_REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
const CUSTODIAN_LOOKUP_TIMEOUT: Duration = Duration::from_secs(18);

/// The block whose state was read.
#[derive(Clone, Copy)]
pub(crate) struct StateOrigin {
    pub height: zinvault_ledger::ids::Height,
    pub tick: zinvault_ledger::ids::Tick,
}

/// An account, or the proof that it does not exist.
pub(crate) type AccountEntry = (StateOrigin, Option<Account>);

/// Batches concurrent reads of the state.
pub(crate) struct StateReader {
    pub accounts: Batcher<AccountId, AccountEntry>,
    /// From a near node, and without a quorum's word that no later block is final.
    pub unconfirmed_accounts: Batcher<AccountId, AccountEntry>,
    pub volumes: Batcher<VolumeId, Option<Volume>>,
    pub orders: OrderReader,
}

impl StateReader {
    /// Spawns the batching tasks.
    pub fn spawn(light_client: &Arc<LightClient>) -> Self {
        let (account_client, volume_client) = (light_client.clone(), light_client.clone());
        let near_client = light_client.clone();
        Self {
            unconfirmed_accounts: Batcher::spawn(move |batch| read_unconfirmed_accounts(near_client.clone(), batch)),
            orders: OrderReader::spawn(light_client),
            accounts: Batcher::spawn(move |batch| read_accounts(account_client.clone(), batch)),
            volumes: Batcher::spawn(move |batch| read_volumes(volume_client.clone(), batch)),
        }
    }

    /// Finds the holders of the parity shards of `volume_ids`, which may decode withheld positions.
    /// Returns `None` if the ledger has no withholding order, or if its state cannot be read.
    pub async fn find_recovery_custodians(&self, volume_ids: &[VolumeId]) -> Option<BTreeSet<OperatorId>> {
        self.orders.may_have_orders().then_some(())?;
        let list_holder_ids = async {
            let mut holder_ids = BTreeSet::new();
            for &volume_id in volume_ids {
                let volume = self.volumes.run_query(volume_id).await.ok()?;
                for shard_id in Vec::from_iter(volume.iter().flat_map(|volume| volume.list_shard_ids())) {
                    let shard = self.volumes.run_query(shard_id).await.ok()?;
                    holder_ids.extend(shard.iter().flat_map(|shard| shard.holder_ids()));
                }
            }
            Some(holder_ids)
        };
        tokio::time::timeout(CUSTODIAN_LOOKUP_TIMEOUT, list_holder_ids).await.ok()?
    }
}

async fn read_accounts(light_client: Arc<LightClient>, batch: QueryBatch<AccountId, AccountEntry>) {
    let ids = list_distinct_keys(&batch);
    if let Err(error) = Box::pin(light_client.confirm_checkpoint()).await
        && !light_client.allows_unconfirmed_accounts.load(std::sync::atomic::Ordering::Relaxed)
    {
        return send_results(batch, &ids, Err(error));
    }
    let request = StateRequest { account_ids: ids.clone(), ..StateRequest::default() };
    let result = light_client.fetch_state(request, |header, response| verify_accounts(header, &ids, response));
    // A balance is compared with prices.
    send_results(batch, &ids, tokio::try_join!(result, light_client.refresh_prices()).map(|(accounts, ())| accounts));
}

async fn read_unconfirmed_accounts(light_client: Arc<LightClient>, batch: QueryBatch<AccountId, AccountEntry>) {
    let (ids, known_block) = (list_distinct_keys(&batch), light_client.get_known_final_block().await);
    let request = StateRequest { account_ids: ids.clone(), ..StateRequest::default() };
    let near_nodes = light_client.directory.list_nearest_nodes(1);
    let result = light_client
        .fetch_state_from(near_nodes, known_block, request, |header, response| verify_accounts(header, &ids, response));
    send_results(batch, &ids, result.await);
}

fn verify_accounts(
    header: &Header,
    ids: &[AccountId],
    response: &StateResponse,
) -> Result<Vec<AccountEntry>, CallError> {
    let origin = StateOrigin { height: header.height, tick: header.tick };
    let accounts = verify_entries(&header.state_root, ids, &response.accounts)?;
    Ok(accounts.into_iter().map(|account| (origin, account)).collect())
}

async fn read_volumes(light_client: Arc<LightClient>, batch: QueryBatch<VolumeId, Option<Volume>>) {
    let ids = list_distinct_keys(&batch);
    let request = StateRequest { volume_ids: ids.clone(), ..StateRequest::default() };
    let result = light_client
        .fetch_state(request, |header, response| verify_entries(&header.state_root, &ids, &response.volumes));
    send_results(batch, &ids, result.await);
}

pub(crate) fn list_distinct_keys<K: Copy + Ord, V>(batch: &QueryBatch<K, V>) -> Vec<K> {
    batch.iter().map(|(key, _)| *key).collect::<BTreeSet<_>>().into_iter().collect()
}

pub(crate) fn send_results<K: Ord, V: Clone>(
    batch: QueryBatch<K, V>,
    sorted_keys: &[K],
    result: Result<Vec<V>, ClientError>,
) {
    for (key, sender) in batch {
        let index = sorted_keys.partition_point(|sorted_key| *sorted_key < key);
        let _ = sender.send(result.as_ref().map(|values| values[index].clone()).map_err(ClientError::clone));
    }
}

pub(crate) fn verify_entries<K, V>(
    state_root: &Hash,
    keys: &[K],
    proofs: &[StateProof<K, V>],
) -> Result<Vec<Option<V>>, CallError>
where
    K: MapKey,
    V: MapValue,
{
    if proofs.len() != keys.len() {
        return Err(CallError::Invalid(format!("the response has {} proofs, expected {}", proofs.len(), keys.len())));
    }
    let entries = keys.iter().zip(proofs).map(|(key, proof)| proof.verify(state_root, key).map(|entry| entry.cloned()));
    entries.collect::<Result<_, _>>().map_err(CallError::from_invalid)
}

impl LightClient {
    /// Sends `request` until `verify_proofs` accepts a response under the state root of a recent final block.
    async fn fetch_state<T: Send>(
        &self,
        request: StateRequest,
        verify_proofs: impl Fn(&Header, &StateResponse) -> Result<T, CallError> + Sync,
    ) -> Result<T, ClientError> {
        self.fetch_state_from(Vec::new(), self.get_recent_final_block().await, request, verify_proofs).await
    }

    /// Like [`Self::fetch_state`], for a state that is not much older than `known_block`. It asks `first_nodes` first.
    async fn fetch_state_from<T: Send>(
        &self,
        first_nodes: Vec<Arc<Node>>,
        known_block: BlockRef,
        mut request: StateRequest,
        verify_proofs: impl Fn(&Header, &StateResponse) -> Result<T, CallError> + Sync,
    ) -> Result<T, ClientError> {
        request.known_anchor_hash = known_block.hash;
        let (request, verify_proofs) = (&request, &verify_proofs);
        let call_node = |node: Arc<Node>| async move {
            let response = node.send_request(request).await?;
            let header = self.verify_state_anchor(&node, &response.anchor, known_block).await?;
            verify_proofs(header, &response)
        };
        let mut hedge = self.hedge_across_nodes(call_node);
        hedge.prioritize_nodes(first_nodes);
        hedge.get_first_response("the ledger state").await
    }

    /// Returns the header of `anchor`, if it is final and not much older than `known_block`.
    pub async fn verify_state_anchor<'a>(
        &self,
        node: &Node,
        anchor: &'a StateAnchor,
        known_block: BlockRef,
    ) -> Result<&'a Header, CallError> {
        let header = match anchor {
            StateAnchor::Known(header) if header.compute_hash() == known_block.hash => header,
            StateAnchor::Known(_) => return Err(CallError::from_invalid("the anchor has no finality proof")),
            StateAnchor::New(anchor) => self.verify_anchor(node, anchor).await.map(|()| &anchor.header)?,
        };
        if header.height + MAX_STATE_LAG_BLOCKS < known_block.height {
            let (found, expected) = (header.height, known_block.height);
            // Honest nodes differ by several final blocks, because one lock quorum can finalize them all.
            let message = format!("the state is that of height {found}, expected {expected}");
            return Err(CallError::Refused(WireError::new(ErrorCode::Syncing, message)));
        }
        Ok(header)
    }

    /// Reads one page of transfers. The page of an account is never empty.
    pub async fn fetch_transfers(
        &self,
        cursor: TransferCursor,
    ) -> Result<(TransferCounters, Vec<Transfer>), ClientError> {
        let known_block = self.get_recent_final_block().await;
        let call_node = |node: Arc<Node>| async move {
            let response = node.send_request(&TransfersRequest { known_anchor_hash: known_block.hash, cursor }).await?;
            let header = self.verify_state_anchor(&node, &response.anchor, known_block).await?;
            let page = response.proof.verify(&header.state_root, cursor).map_err(CallError::from_invalid)?;
            match cursor {
                TransferCursor::Account(index) if page.1.is_empty() => {
                    Err(CallError::Invalid(format!("the state lacks transfer {index}")))
                }
                _ => Ok(page),
            }
        };
        self.hedge_across_nodes(call_node).get_first_response("the deposits and withdrawals").await
    }

    /// Reads one operator.
    pub async fn fetch_operator(&self, operator_id: OperatorId) -> Result<Option<Operator>, ClientError> {
        Ok(self.fetch_operators(vec![operator_id], false).await?.remove(&operator_id))
    }

    /// Reads those of `operator_ids` that exist. With `include_all_operators`, a node adds all others, or claims to.
    pub async fn fetch_operators(
        &self,
        operator_ids: Vec<OperatorId>,
        include_all_operators: bool,
    ) -> Result<BTreeMap<OperatorId, Operator>, ClientError> {
        let request = StateRequest { operator_ids: operator_ids.clone(), include_all_operators, ..Default::default() };
        let verify_proofs = |Header { state_root, .. }: &Header, response: &StateResponse| {
            let (mut operators, mut missing_ids) = (BTreeMap::new(), BTreeSet::from_iter(&operator_ids));
            for (operator_id, proof) in &response.operators {
                let operator = proof.verify(state_root, operator_id).map_err(CallError::from_invalid)?;
                operators.extend(operator.map(|operator| (*operator_id, operator.clone())));
                missing_ids.remove(operator_id);
            }
            missing_ids.is_empty().then_some(operators).ok_or(CallError::from_invalid("the proof is missing"))
        };
        self.fetch_state(request, verify_proofs).await
    }

    /// Updates the directory, at most once per time unit. An operator is changed or removed only by a proof.
    pub async fn refresh_directory(&self) -> Result<(), ClientError> {
        let mut fetch_time = self.directory_fetch_time.lock().await;
        if fetch_time.is_some_and(|time| time.elapsed() < self.network.time_unit()) {
            return Ok(());
        }
        let known_urls = self.directory.get_operator_urls();
        let operator_ids = known_urls.keys().copied().take(MAX_BATCH_LENGTH).collect();
        let request = StateRequest { operator_ids, include_all_operators: true, ..StateRequest::default() };
        let result = self.fetch_state(request, |Header { state_root, .. }, response| {
            let (mut urls, mut ids_by_key) = (known_urls.clone(), BTreeMap::new());
            for (operator_id, proof) in &response.operators {
                let operator = proof.verify(state_root, operator_id).map_err(CallError::from_invalid)?;
                ids_by_key.extend(operator.map(|operator| (operator.keys.signing_key, *operator_id)));
                match operator.filter(|operator| !matches!(operator.membership, Membership::Unbonding { .. })) {
                    Some(operator) => urls.insert(*operator_id, operator.profile.url.clone()),
                    None => urls.remove(operator_id),
                };
            }
            Ok((urls, ids_by_key))
        });
        let (urls, ids_by_key) = result.await?;
        self.directory.set_operator_urls(&urls);
        self.directory.set_signing_keys(ids_by_key, &self.get_checkpoint().voters);
        *fetch_time = Some(Instant::now());
        Ok(())
    }

    /// Tries [`LightClient::refresh_directory`] for a short time, for a caller that can continue without it.
    pub async fn refresh_directory_briefly(&self) {
        let _ = tokio::time::timeout(BRIEF_REFRESH_TIMEOUT, Box::pin(self.refresh_directory())).await;
    }

    /// Lists the nodes of `operator_ids`, after refreshing the directory if it lacks one of them.
    pub async fn resolve_operators(&self, operator_ids: &BTreeSet<OperatorId>) -> Vec<Arc<Node>> {
        if self.directory.find_operators(operator_ids).len() < operator_ids.len() {
            self.refresh_directory_briefly().await;
        }
        self.directory.find_operators(operator_ids)
    }
}
