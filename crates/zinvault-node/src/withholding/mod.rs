//! Decides who may receive which stored bytes. Every route that sends plain or sealed chunks asks [`Access`] first.

mod custodians;
mod locator;
mod missed_orders;
mod peer_protocol;
mod remote_locator;
mod stall_probe;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use zinvault_consensus::ChainView;
use zinvault_ledger::chunk_proof::ChunkProof;
use zinvault_ledger::crypto::{PublicKey, verify_signatures};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, FileId, OperatorId, VolumeId};
use zinvault_ledger::parity::SHARD_ACCOUNT_ID;
use zinvault_ledger::records::Signable;
use zinvault_ledger::withholding::OrderScope;
use zinvault_wire::{ErrorCode, OwnerRequest, SignedOwnerRequest, WireError};

pub(crate) use self::locator::locate_withheld_deals;
pub(crate) use self::missed_orders::MissedOrders;
use self::missed_orders::OrderSequences;
pub(crate) use self::peer_protocol::WithholdingRequest;
use self::stall_probe::ReachableIds;
pub(crate) use self::stall_probe::StallProbe;
use crate::NodeContext;
use crate::transfer::Refusal;

/// Starts the services that exchange orders and confirmations with other nodes.
pub(crate) fn spawn_services(context: &Arc<NodeContext>) {
    context.spawn_service("order surveys", missed_orders::run_surveys(context.clone()));
    context.spawn_service("withholding server", peer_protocol::serve_peers(context.clone()));
}

/// Who would receive the bytes.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Reader {
    /// Anybody, which includes all who read blocks.
    Public,
    Account(AccountId),
    /// The node with this transport key.
    Peer(PublicKey),
}

impl Reader {
    /// Checks that the account's current key has signed `signed` for this node.
    pub fn authenticate_owner<R>(context: &NodeContext, signed: &SignedOwnerRequest<R>) -> Result<Self, WireError>
    where
        OwnerRequest<R>: Signable,
    {
        let OwnerRequest { account_id, operator_id, .. } = signed.body;
        let account_key = context.chain.get_view().tip.state.get_account(&account_id).map(|account| account.key);
        let is_valid = context.operator_id == Some(operator_id)
            && account_key == Some(signed.signer.key)
            && verify_signatures(&[signed.to_check(&context.network_id)]);
        is_valid.then_some(Self::Account(account_id)).ok_or_else(|| {
            let message =
                format!("the current key of account {account_id} has not signed the request for this operator");
            WireError::new(ErrorCode::BadSignature, message)
        })
    }
}

/// One reader's rights as of one view.
pub(crate) struct Access {
    reader: Reader,
    view: Arc<ChainView>,
    /// The later of the clock and the tip's timestamp, which lags during a stall or a sync.
    now_ms: u64,
    missed_orders: OrderSequences,
    /// The scopes for which peers claim an order without a verifiable proof. Empty if the view is synced.
    unverified_scopes: Arc<BTreeSet<OrderScope>>,
    /// Set while the ledger is stalled.
    reachable_ids: Option<ReachableIds>,
}

impl Access {
    /// Uses the orders that the node knows now.
    pub fn new(context: &NodeContext, reader: Reader) -> Self {
        // An order leaves this list only after a view has it.
        let missed_orders = context.missed_orders.sequences.lock().clone();
        let view = context.chain.get_view();
        let reachable_ids = context.stall_probe.get_reachable_ids(view.finalized.block.height);
        let unverified_scopes =
            if view.is_synced() { Arc::default() } else { context.missed_orders.unverified_scopes.lock().clone() };
        let now_ms = zinvault_wire::time::get_current_time_ms().max(view.tip.state.timestamp_ms());
        Self { reader, view, now_ms, missed_orders, unverified_scopes, reachable_ids }
    }

    /// Like [`Self::new`], after the node has tried to learn any final orders that it lacks.
    pub async fn wait_until_current(context: &NodeContext, reader: Reader) -> Result<Self, WireError> {
        context.missed_orders.wait_until_known(context).await.map(|()| Self::new(context, reader))
    }

    /// Checks that the reader may have `positions` of a volume, which lie in the deal `entry`.
    ///
    /// An order counts from its block on, and a reinstatement once it is final.
    pub fn check_chunks(&self, volume_id: VolumeId, entry: &DealEntry, positions: Range<u64>) -> Result<(), Refusal> {
        let (state, min_height) = (&self.view.tip.state, self.view.finalized.block.height);
        let is_withheld = match entry.account_id {
            SHARD_ACCOUNT_ID => {
                !state.find_exemption(volume_id, positions, min_height).is_empty()
                    || self.is_orphan(volume_id)
                    || self.has_missed_order(entry)
            }
            // A volume outlasts most of its deals, and an expired one must not keep a withheld file public.
            _ if entry.expires_at_ms <= self.now_ms
                && (state.had_withheld_deals_since(entry.file_id, min_height)
                    || self.view.finalized.state.has_withheld_deals(entry.file_id)
                    || self.has_missed_order(entry)) =>
            {
                true
            }
            account_id => !self.is_public(entry.file_id, account_id),
        };
        let is_privileged = || match self.reader {
            Reader::Public => false,
            Reader::Account(account_id) => account_id == entry.account_id,
            Reader::Peer(peer) => self.is_custodian(volume_id, peer) || self.needs_to_recover(volume_id, peer),
        };
        if is_withheld && !is_privileged() { Err(Refusal::Withheld) } else { Ok(()) }
    }

    /// Applies [`Self::check_chunks`] to the chunk of `proof`.
    pub fn check_proof(&self, volume_id: VolumeId, proof: &ChunkProof) -> Result<(), Refusal> {
        self.check_chunks(volume_id, &proof.deal.entry, proof.position..proof.position + 1)
    }

    /// Returns whether anybody may have a file, without regard to its volume.
    pub fn is_public(&self, file_id: FileId, account_id: AccountId) -> bool {
        let state = &self.view.tip.state;
        match account_id {
            _ if self.is_missed(file_id, account_id) => false,
            SHARD_ACCOUNT_ID => !state.has_orders(),
            _ => !state.was_withheld_since(file_id, account_id, self.view.finalized.block.height),
        }
    }

    /// Returns whether the reader may have a staged file, which it requests for `volume_id`.
    ///
    /// The staging store knows no volumes, so a recent block must show that a withheld file belongs to that one.
    pub fn may_read_staged(&self, volume_id: VolumeId, file_id: FileId, account_id: AccountId) -> bool {
        let appended = self.view.recent_blocks.iter().flat_map(|block| &block.applied.appended);
        let mut entries = appended.filter(|deals| deals.volume_id == volume_id).flat_map(|deals| &deals.entries);
        self.is_public(file_id, account_id)
            || (matches!(self.reader, Reader::Peer(peer) if self.is_custodian(volume_id, peer))
                && entries.any(|entry| (entry.file_id, entry.account_id) == (file_id, account_id)))
    }

    /// Returns whether an order that the tip lacks may withhold chunks of `entry`.
    pub fn has_missed_order(&self, entry: &DealEntry) -> bool {
        self.is_missed(entry.file_id, entry.account_id)
            || entry.expires_at_ms <= self.now_ms && self.is_missed_in_any_scope(entry.file_id)
    }

    fn is_missed_in_any_scope(&self, file_id: FileId) -> bool {
        let first_scope = self.unverified_scopes.range(OrderScope { file_id, account_id: None }..).next();
        first_scope.is_some_and(|scope| scope.file_id == file_id)
            || self.missed_orders.is_file_missed(&self.view.tip.state, file_id)
    }

    fn is_missed(&self, file_id: FileId, account_id: AccountId) -> bool {
        let state = &self.view.tip.state;
        let is_missed = |account_id| {
            let scope = OrderScope { file_id, account_id };
            self.missed_orders.is_missed(state, scope) || self.unverified_scopes.contains(&scope)
        };
        match account_id {
            SHARD_ACCOUNT_ID => self.missed_orders.is_any_missed(state) || !self.unverified_scopes.is_empty(),
            _ => is_missed(None) || is_missed(Some(account_id)),
        }
    }

    /// Returns whether a shard may cover withheld deals of members that the state no longer names.
    fn is_orphan(&self, shard_id: VolumeId) -> bool {
        self.view.tip.state.has_orders() && self.view.tip.state.get_volume(shard_id).is_none()
    }

    /// Returns whether `peer` is one of the volume's custodians.
    pub fn is_custodian(&self, volume_id: VolumeId, peer: PublicKey) -> bool {
        let state = &self.view.tip.state;
        let is_peer = |id: OperatorId| state.get_operator(&id).is_some_and(|it| it.keys.transport_key == peer);
        state.iterate_custodian_ids(volume_id).any(is_peer)
    }

    /// Returns whether `peer` needs the volume's bytes although the ledger does not list it as a custodian.
    fn needs_to_recover(&self, volume_id: VolumeId, peer: PublicKey) -> bool {
        let state = &self.view.tip.state;
        state.list_operators().filter(|operator| operator.keys.transport_key == peer).any(|operator| {
            let makes_interim_copy = |ids| custodians::makes_interim_copy(state, volume_id, &operator.id, ids);
            custodians::decodes_former_group(state, volume_id, &operator.id)
                || self.reachable_ids.as_deref().is_some_and(makes_interim_copy)
        })
    }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::Hash;
    use zinvault_ledger::batch::{Batch, VerifiedBatch};
    use zinvault_ledger::parameters::Parameters;
    use zinvault_ledger::test_utils::{derive_account_id, derive_account_keyring};
    use zinvault_ledger::withholding::{Order, OrderKind, WithholdingRecord};

    use super::*;
    use crate::SealerFixture;

    /// Builds the first account's first order of `kind` for `file_id`.
    fn build_order(fixture: &SealerFixture, kind: OrderKind, file_id: FileId) -> VerifiedBatch {
        let order = Order {
            kind,
            file_id,
            account_id: Some(derive_account_id(0)),
            sequence: (kind == OrderKind::Reinstate).into(),
            reason: "sealed".into(),
        };
        let keyring = derive_account_keyring(0);
        let batch = WithholdingRecord::Order(order).sign_batch(fixture.chain.state.network_id(), &[&keyring]);
        fixture.chain.verify_batch(batch)
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn staged_withheld_file_goes_only_to_the_custodians_of_its_volume() {
        let mut fixture = SealerFixture::start(Parameters::dev(), 1);
        let upload = fixture.build_upload(b"sealed filing");
        let Batch::Deals(batch) = upload.batch() else { panic!("expected a deal batch") };
        let (file_id, account_id, volume_id) = (batch.deals[0].deal.file_id, derive_account_id(0), fixture.volume_id);
        let (order, keyring) = (build_order(&fixture, OrderKind::Withhold, file_id), derive_account_keyring(0));
        let view = fixture.build_view(&[&order, &upload], Hash::ZERO);
        let state = &view.tip.state;
        let get_custodian = |volume_id| {
            let custodian_id = state.list_custodian_ids(volume_id).into_iter().next().unwrap();
            Reader::Peer(state.get_operator(&custodian_id).unwrap().keys.transport_key)
        };
        let other_id = state.list_volumes().map(|volume| volume.id).find(|id| *id != volume_id).unwrap();
        for (reader, requested_id, expected) in [
            (get_custodian(volume_id), volume_id, true),
            (get_custodian(other_id), other_id, false),
            (Reader::Peer(keyring.public_key()), volume_id, false),
            (Reader::Public, volume_id, false),
        ] {
            let access = Access { view: view.clone(), ..Access::new(fixture.get_context(), reader) };
            assert_eq!(access.may_read_staged(requested_id, file_id, account_id), expected, "{reader:?}");
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn expired_deal_of_another_account_does_not_keep_a_withheld_file_public() {
        let fixture = SealerFixture::start(Parameters::dev(), 1);
        let (file_id, other_id, volume_id) = (Hash::ZERO, derive_account_id(1), fixture.volume_id);
        let order = build_order(&fixture, OrderKind::Withhold, file_id);
        let view = fixture.build_view(&[&order], Hash::ZERO);
        let now_ms = view.tip.state.timestamp_ms();
        let founding_entry = fixture.get_context().genesis.list_founding_deals().into_iter().next().unwrap().entries[0];
        for (file_id, expires_at_ms, reader, expected) in [
            (file_id, now_ms + 1, Reader::Public, Ok(())),
            (file_id, now_ms, Reader::Public, Err(Refusal::Withheld)),
            (file_id, now_ms, Reader::Account(other_id), Ok(())),
            (founding_entry.file_id, now_ms, Reader::Public, Ok(())),
        ] {
            let entry = DealEntry { file_id, account_id: other_id, expires_at_ms, ..founding_entry };
            let access = Access { view: view.clone(), now_ms, ..Access::new(fixture.get_context(), reader) };
            assert_eq!(access.check_chunks(volume_id, &entry, 0..1), expected, "{reader:?}, {entry:?}");
        }

        // The tip precedes the expiry, and in the second case also the order.
        let entry = DealEntry { file_id, account_id: other_id, expires_at_ms: now_ms + 1, ..founding_entry };
        let build_access = || Access { now_ms: now_ms + 1, ..Access::new(fixture.get_context(), Reader::Public) };
        let unverified_scopes = Arc::new([OrderScope { file_id, account_id: Some(derive_account_id(0)) }].into());
        for access in [Access { view, ..build_access() }, Access { unverified_scopes, ..build_access() }] {
            assert_eq!(access.check_chunks(volume_id, &entry, 0..1), Err(Refusal::Withheld));
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn expired_deal_stays_withheld_until_the_reinstatement_is_final() {
        // `final_index` counts the final orders.
        for (final_index, is_served) in [(0, false), (1, false), (2, true)] {
            let mut fixture = SealerFixture::start(Parameters::dev(), 1);
            let mut views = vec![fixture.get_context().chain.get_view()];
            for kind in [OrderKind::Withhold, OrderKind::Reinstate] {
                let order = build_order(&fixture, kind, Hash([1; 32]));
                views.push(fixture.build_view(&[&order], Hash::ZERO));
                assert_eq!(fixture.chain.produce_block(vec![order]).skipped, []);
            }
            let view = ChainView { finalized: views[final_index].tip.clone(), ..ChainView::clone(&views[2]) };
            let founding_entry = fixture.chain.genesis.list_founding_deals().into_iter().next().unwrap().entries[0];
            let entry = DealEntry {
                file_id: Hash([1; 32]),
                account_id: derive_account_id(1),
                expires_at_ms: 0,
                ..founding_entry
            };
            let access = Access { view: view.into(), ..Access::new(fixture.get_context(), Reader::Public) };
            let result = access.check_chunks(fixture.volume_id, &entry, 0..1);
            assert_eq!(result.is_ok(), is_served, "final_index {final_index}");
        }
    }
}
