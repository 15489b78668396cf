//! Tells the network layer the operators' addresses and which connections to keep.

use std::sync::Arc;

use zinvault_consensus::list_grid_neighbors;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::state::State;

use crate::NodeContext;

/// Updates the address book and the pinned peers at each new tip. The engine itself dials the next witnesses.
pub(super) async fn follow_ledger(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let mut views = context.chain.subscribe();
    let (mut last_tip, mut addresses) = (None, Vec::new());
    loop {
        let view = views.wait_for(|view| Some(view.tip.block) != last_tip).await?.clone();
        last_tip = Some(view.tip.block);
        let state = &view.tip.state;
        let list_addresses = || state.list_operators().map(|it| (it.keys.transport_key, &it.profile.p2p_address));
        if !list_addresses().eq(addresses.iter().map(|(peer, address)| (*peer, address))) {
            addresses = list_addresses().map(|(peer, address)| (peer, address.clone())).collect();
            context.network.set_addresses(addresses.clone());
        }
        if let Some(operator_id) = context.operator_id {
            let neighbors = list_grid_neighbors(state, &operator_id);
            context
                .network
                .set_data_peers(list_co_holders(state, operator_id).chain(list_standbys(state, operator_id)));
            context.network.set_pinned_peers(list_co_holders(state, operator_id).chain(neighbors));
        }
    }
}

/// Lists the holders of the open volumes in which the operator is a holder or a standby. Every upload needs them.
fn list_co_holders(state: &State, operator_id: OperatorId) -> impl Iterator<Item = PublicKey> {
    let volumes = state.list_open_volumes().filter(move |volume| volume.find_recorded_version(&operator_id).is_some());
    let co_holder_ids = volumes.flat_map(|volume| volume.holder_ids());
    co_holder_ids.filter_map(|id| Some(state.get_operator(&id)?.keys.transport_key))
}

/// Lists the standbys of the open volumes that the operator holds, to which it forwards uploads.
fn list_standbys(state: &State, operator_id: OperatorId) -> impl Iterator<Item = PublicKey> {
    let volumes = state.list_open_volumes().filter(move |volume| volume.holder_ids().contains(&operator_id));
    let standbys = volumes.flat_map(|volume| &volume.standbys.copies);
    standbys.filter_map(|standby| Some(state.get_operator(&standby.operator_id)?.keys.transport_key))
}
