//! The protocol in which nodes list new orders, and custodians confirm audits of withheld chunks.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::batch::MAX_BATCH_LENGTH;
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::Height;
use zinvault_ledger::records::{AuditAnswer, KeyedSignature, Signable};
use zinvault_net::Protocol;
use zinvault_wire::ProvenOrders;

use crate::transfer::{Refusal, serve_protocol};
use crate::{NodeContext, run_blocking};

const MAX_PAGE_LENGTH: usize = 512;

/// A request of [`Protocol::Withholding`]. Every response is a `Result` whose error is a [`Refusal`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum WithholdingRequest {
    /// Yields the next [`OrderPage`] of the final orders above `finalized_height`.
    ListOrders { finalized_height: Height, first_index: u64 },
    /// Has the sender's complete answer to one of its open obligations. Yields a `KeyedSignature` of its confirmation.
    ConfirmAnswer(AuditAnswer),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum OrderPage {
    Orders(Box<ProvenOrders>),
    /// The sender has no further order. It may lack some unless it is synced.
    End {
        is_synced: bool,
    },
}

pub(super) async fn serve_peers(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let answer_request = |peer, request| {
        let context = context.clone();
        run_blocking(move || match request {
            WithholdingRequest::ListOrders { finalized_height, first_index } => {
                codec::encode(&list_orders(&context, finalized_height, first_index).ok_or(Refusal::Unreadable))
            }
            WithholdingRequest::ConfirmAnswer(answer) => {
                codec::encode(&confirm_answer(&context, peer, &answer).ok_or(Refusal::NotStored))
            }
        })
    };
    serve_protocol(&context.network, Protocol::Withholding, MAX_BATCH_LENGTH, answer_request).await
}

fn list_orders(context: &NodeContext, finalized_height: Height, first_index: u64) -> Option<OrderPage> {
    let view = context.chain.get_view();
    let state = &view.finalized.state;
    if finalized_height < state.height() {
        let scopes = state.list_scopes_withheld_after(finalized_height).skip(first_index as usize);
        let scopes = Vec::from_iter(scopes.take(MAX_PAGE_LENGTH));
        if !scopes.is_empty() {
            let (anchor, proof) = (view.finality_proof.as_deref()?.clone(), state.prove_orders(&scopes)?);
            return Some(OrderPage::Orders(ProvenOrders { anchor, scopes, proof }.into()));
        }
    }
    Some(OrderPage::End { is_synced: view.is_synced() })
}

fn confirm_answer(context: &NodeContext, peer: PublicKey, answer: &AuditAnswer) -> Option<KeyedSignature> {
    let state = &context.chain.get_view().tip.state;
    let is_peer = |id| state.get_operator(id).is_some_and(|operator| operator.keys.transport_key == peer);
    let replica = state.get_volume(answer.volume_id)?.replicas.iter().find(|replica| is_peer(&replica.operator_id))?;
    let obligation = replica.obligations.iter().find(|obligation| obligation.id == answer.obligation_id)?;
    let confirmation = state.confirm_answer(&replica.operator_id, obligation, answer).ok()?;
    Some(confirmation.sign(&context.network_id, &context.keyring).signer)
}
