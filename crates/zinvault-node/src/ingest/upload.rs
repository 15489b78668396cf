//! An upload between its first check and its acknowledgement, with the resources that it holds.

use bytes::Bytes;
use zinvault_http::quota;
use zinvault_ledger::deal::SignedDeal;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::records::KeyedDeal;
use zinvault_store::staging::VerifiedSmallFile;
use zinvault_wire::{ErrorCode, WireError};

use super::errors::convert_content_mismatch;
use super::messages::list_inline_deals;
use super::reservation::Reservation;
use super::{Ingest, REQUEST_OVERHEAD_BYTES};
use crate::run_blocking;

/// Hashing more would block a network thread for over 0.2 ms.
const MAX_INLINE_HASH_BYTES: usize = 128 << 10;

pub(super) struct Upload {
    pub deal: KeyedDeal,
    /// See [`zinvault_holder::ingest::get_max_inline_size`].
    pub is_streamed: bool,
    /// The contents of [`list_inline_deals`].
    pub inline_files: Vec<VerifiedSmallFile>,
    _buffer_permit: quota::Reservation,
    _reservation: Reservation,
}

impl Upload {
    /// Checks `signed_deal` against the ledger, and reserves the holder's capacity and the memory for it.
    pub fn reserve(
        ingest: &Ingest,
        signed_deal: SignedDeal,
        volume_id: Option<VolumeId>,
        is_streamed: bool,
    ) -> Result<Self, WireError> {
        let deal = signed_deal.deal;
        // The reservations precede the signature check, so that a refusal under overload costs no curve arithmetic.
        let deal_id = ingest.holder.call_ingest(|mut holder| holder.reserve_upload(&deal, volume_id))?;
        let _reservation = Reservation { holder: ingest.holder.clone(), deal_id };
        let buffered_bytes: u64 = list_inline_deals(deal, is_streamed).map(|inline| inline.size).sum();
        let view = ingest.context.require_synced()?;
        let is_bulk_volume = volume_id.is_some_and(|volume_id| view.tip.state.is_bulk_volume(volume_id));
        let quota = &ingest.buffer_quotas[usize::from(is_bulk_volume)];
        let _buffer_permit = quota.try_reserve(deal.account_id, buffered_bytes + REQUEST_OVERHEAD_BYTES)?;
        let account_key = view.tip.state.get_account(&deal.account_id).map(|account| account.key).unwrap_or_default();
        if !account_key.verify(&deal.compute_digest(&ingest.context.network_id), &signed_deal.signature) {
            let message = format!("the deal is not signed by {account_key}, the key of account {}", deal.account_id);
            return Err(WireError::new(ErrorCode::BadSignature, message));
        }
        let deal = KeyedDeal::new(signed_deal, account_key);
        Ok(Self { deal, is_streamed, inline_files: Vec::new(), _buffer_permit, _reservation })
    }

    /// Checks `contents` against [`list_inline_deals`]. Those of a streamed upload are staged at once.
    pub async fn add_inline_files(&mut self, ingest: &Ingest, contents: Vec<Bytes>) -> Result<(), WireError> {
        let is_short = contents.iter().map(Bytes::len).sum::<usize>() <= MAX_INLINE_HASH_BYTES;
        let files = list_inline_deals(self.deal.deal, self.is_streamed).zip(contents);
        let verify_files =
            move || Result::from_iter(files.map(|(deal, content)| VerifiedSmallFile::new(deal, content)));
        let files = if is_short { verify_files() } else { run_blocking(verify_files).await };
        self.inline_files = files.map_err(convert_content_mismatch)?;
        if self.is_streamed { ingest.stage_small_files(self.inline_files.clone()).await } else { Ok(()) }
    }
}
