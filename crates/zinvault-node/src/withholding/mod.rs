//! Decides who may receive which stored bytes. Every route that sends plain or sealed chunks asks [`Access`] first.

mod locator;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use zinvault_consensus::{ChainView, UnsyncedReason};
use zinvault_ledger::chunk_proof::ChunkProof;
use zinvault_ledger::crypto::{PublicKey, verify_signatures};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, FileId, OperatorId, VolumeId};
use zinvault_ledger::parity::SHARD_ACCOUNT_ID;
use zinvault_ledger::records::Signable;
use zinvault_ledger::volume::Volume;
use zinvault_wire::{ErrorCode, OwnerRequest, SignedOwnerRequest, WireError};

pub(crate) use self::locator::locate_withheld_deals;
use crate::NodeContext;
use crate::transfer::Refusal;

/// A node that has no peer this many time units after its start may be the only one up, and serves what it has.
const DIAL_TIME_UNITS: u32 = 2;
/// Below the time that a client waits for a response.
const MAX_SYNC_WAIT: Duration = Duration::from_secs(6);
const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(50);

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

/// Returns whether the node may have missed an order, and can expect to learn of it soon.
fn is_catching_up(context: &NodeContext, view: &ChainView) -> bool {
    matches!(view.unsynced_reason, Some(UnsyncedReason::WaitingForPeers | UnsyncedReason::CatchingUp { .. }))
        && (context.start_time.elapsed() < DIAL_TIME_UNITS * context.time_unit()
            || !context.network.list_peers().is_empty())
}

/// One reader's rights as of one view.
pub(crate) struct Access {
    reader: Reader,
    view: Arc<ChainView>,
    is_catching_up: bool,
}

impl Access {
    pub fn new(context: &NodeContext, reader: Reader) -> Self {
        let view = context.chain.get_view();
        Self { reader, is_catching_up: is_catching_up(context, &view), view }
    }

    /// Like [`Self::new`], for a client's read, which waits briefly while the node catches up.
    pub async fn wait_until_current(context: &NodeContext, reader: Reader) -> Result<Self, WireError> {
        let start_time = Instant::now();
        loop {
            let access = Self::new(context, reader);
            if !access.is_catching_up {
                return Ok(access);
            }
            if start_time.elapsed() > MAX_SYNC_WAIT {
                context.require_synced()?;
            }
            tokio::time::sleep(SYNC_POLL_INTERVAL).await;
        }
    }

    /// Checks that the reader may have `positions` of a volume, which lie in the deal `entry`.
    ///
    /// An order counts from its block on, and a reinstatement once it is final.
    pub fn check_chunks(&self, volume_id: VolumeId, entry: &DealEntry, positions: Range<u64>) -> Result<(), Refusal> {
        let (state, min_height) = (&self.view.tip.state, self.view.finalized.block.height);
        let is_withheld = match entry.account_id {
            SHARD_ACCOUNT_ID => {
                !state.find_exemption(volume_id, positions, min_height).is_empty() || self.is_orphan(volume_id)
            }
            account_id => state.was_withheld_since(entry.file_id, account_id, min_height),
        };
        let is_privileged = || match self.reader {
            Reader::Public => false,
            Reader::Account(account_id) => account_id == entry.account_id,
            Reader::Peer(peer) => self.is_custodian(volume_id, peer),
        };
        match (is_withheld || self.is_catching_up) && !is_privileged() {
            false => Ok(()),
            true if is_withheld => Err(Refusal::Withheld),
            true => Err(Refusal::Unreadable),
        }
    }

    /// Applies [`Self::check_chunks`] to the chunk of `proof`.
    pub fn check_proof(&self, volume_id: VolumeId, proof: &ChunkProof) -> Result<(), Refusal> {
        self.check_chunks(volume_id, &proof.deal.entry, proof.position..proof.position + 1)
    }

    /// Returns whether anybody may have a staged file, whose volume is not known.
    pub fn is_public(&self, file_id: FileId, account_id: AccountId) -> bool {
        let state = &self.view.tip.state;
        match account_id {
            SHARD_ACCOUNT_ID => !state.has_orders(),
            _ => !state.was_withheld_since(file_id, account_id, self.view.finalized.block.height),
        }
    }

    /// Returns whether a shard may cover withheld deals of members that the state no longer names.
    fn is_orphan(&self, shard_id: VolumeId) -> bool {
        self.view.tip.state.has_orders() && self.view.tip.state.get_volume(shard_id).is_none()
    }

    /// Returns whether `peer` needs the volume's bytes: to keep a copy, or to encode or decode its parity group.
    pub fn is_custodian(&self, volume_id: VolumeId, peer: PublicKey) -> bool {
        let state = &self.view.tip.state;
        let Some(volume) = state.get_volume(volume_id) else { return false };
        let is_peer = |id: &OperatorId| state.get_operator(id).is_some_and(|it| it.keys.transport_key == peer);
        let has_copy = |volume: &Volume| {
            volume.replicas.iter().any(|replica| is_peer(&replica.operator_id))
                || volume.standbys.copies.iter().any(|standby| is_peer(&standby.operator_id))
        };
        let forming_groups = state.forming_groups().iter();
        let forming_groups = forming_groups.filter(|group| group.members.iter().any(|it| it.volume_id == volume_id));
        has_copy(volume)
            || volume.list_group_ids().flat_map(|group_id| state.list_group_volumes(group_id)).any(has_copy)
            || forming_groups.flat_map(|group| &group.signers).any(|signer| is_peer(&signer.operator_id))
    }
}
