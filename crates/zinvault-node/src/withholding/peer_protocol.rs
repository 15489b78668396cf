//! The protocol in which nodes list new orders.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::batch::MAX_BATCH_LENGTH;
use zinvault_ledger::codec;
use zinvault_ledger::ids::Height;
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
    let answer_request = |_, request| {
        let context = context.clone();
        run_blocking(move || match request {
            WithholdingRequest::ListOrders { finalized_height, first_index } => {
                codec::encode(&list_orders(&context, finalized_height, first_index).ok_or(Refusal::Unreadable))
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
