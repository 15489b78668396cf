//! What each client remembers between its uploads.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::parameters::Parameters;
use zinvault_upload::{ChainPosition, Context, Slot};
use zinvault_wire::UploadOrder;

use super::UploadIndex;

struct Gateway {
    context: Context,
    order_fetch_ms: Option<u64>,
    waiting_uploads: BTreeMap<Slot, UploadIndex>,
}

/// The clients, by [`super::Arrival::gateway_index`]. They share one view of the chain.
pub(super) struct Gateways {
    pub now_ms: u64,
    pub chain: ChainPosition,
    pub order: UploadOrder,
    parameters: Parameters,
    operator_ids: Arc<[OperatorId]>,
    seed: u64,
    gateways: BTreeMap<usize, Gateway>,
}

impl Gateways {
    pub fn new(parameters: Parameters, operator_ids: Arc<[OperatorId]>, seed: u64) -> Self {
        let (chain, order, gateways) = Default::default();
        Self { now_ms: 0, chain, order, parameters, operator_ids, seed, gateways }
    }

    pub fn get_context(&mut self, gateway_index: usize) -> &mut Context {
        &mut self.get_gateway(gateway_index).context
    }

    /// Gives the client the current order, unless its own is at most `max_age_ms` old.
    pub fn refresh_order(&mut self, gateway_index: usize, max_age_ms: u64) {
        let now_ms = self.now_ms;
        if self.get_gateway(gateway_index).order_fetch_ms.is_none_or(|fetch_ms| fetch_ms + max_age_ms < now_ms) {
            let (order, gateway) = (self.order.clone(), self.get_gateway(gateway_index));
            gateway.context.set_upload_order(order);
            gateway.order_fetch_ms = Some(now_ms);
        }
    }

    pub fn add_waiting_upload(&mut self, gateway_index: usize, slot: Slot, index: UploadIndex) {
        self.get_gateway(gateway_index).waiting_uploads.insert(slot, index);
    }

    /// Returns the next upload for which the client's window has room.
    pub fn poll_waiting_upload(&mut self, gateway_index: usize) -> Option<UploadIndex> {
        let gateway = self.get_gateway(gateway_index);
        gateway.waiting_uploads.remove(&gateway.context.window.poll_slot()?)
    }

    fn get_gateway(&mut self, gateway_index: usize) -> &mut Gateway {
        let gateway = self.gateways.entry(gateway_index).or_insert_with(|| {
            let mut context = Context::new(self.parameters.clone(), self.seed.wrapping_add(gateway_index as u64));
            context.router.set_operator_ids(self.operator_ids.clone());
            Gateway { context, order_fetch_ms: None, waiting_uploads: BTreeMap::new() }
        });
        (gateway.context.now_ms, gateway.context.chain) = (self.now_ms, self.chain);
        gateway
    }
}
