//! The requests that carry an upload's bytes to operators.

use zinvault_holder::ingest::{Destination, Relay, get_request_timeout_ms};
use zinvault_ledger::records::KeyedDeal;
use zinvault_upload::{MAX_ORDER_AGE_MS, PassAction, Target, TransferError, TransferFailure};
use zinvault_wire::{ErrorCode, WireError};

use super::{Clients, Phase, Task, UploadIndex, draw_client_delay_ms};
use crate::world::{StreamKind, World, make_signer};

/// One request of one pass.
pub(super) struct Transfer {
    target: Target,
    link_delay_ms: u64,
    is_asking: bool,
    /// Once the target relays the upload, its progress and the entry holder that it has reached.
    relay: Option<Box<(Relay, Target)>>,
}

/// Where a request is when its timer fires.
pub(super) enum TransferStage {
    AtOperator,
    /// The answer is under this token in [`World::upload_results`].
    Answered(u64),
    AtRelay(Result<(), WireError>),
    AtClient(Result<(), TransferError>),
    /// The request was a probe, and its answer has reached the client.
    ProbeAnswered,
}

impl Clients {
    /// Starts the passes for which the window of the client at `gateway_index` has room.
    pub(super) fn start_waiting_passes(&mut self, world: &mut World, gateway_index: usize) {
        while let Some(index) = self.gateways.poll_waiting_upload(gateway_index) {
            self.schedule_task(world, 0, index, Task::StartPass);
        }
    }

    pub(super) fn start_pass(&mut self, world: &mut World, index: UploadIndex) {
        let upload = &self.uploads[&index];
        let pass = upload.machine.start_pass(self.gateways.get_context(upload.gateway_index));
        self.enter_phase(index, Phase::Sending(Box::new(pass)));
        self.advance_pass(world, index);
    }

    pub(super) fn advance_pass(&mut self, world: &mut World, index: UploadIndex) {
        let upload = self.uploads.get_mut(&index).expect("only unfinished uploads have tasks");
        let Phase::Sending(mut pass) = std::mem::replace(&mut upload.phase, Phase::Querying) else { return };
        let gateway_index = upload.gateway_index;
        self.gateways.refresh_order(gateway_index, MAX_ORDER_AGE_MS);
        while let Some(action) = pass.poll_action(self.gateways.get_context(gateway_index)) {
            let (PassAction::RequestAdmission(target) | PassAction::StartTransfer(target)) = action else { continue };
            let (is_asking, link_delay_ms) =
                (action == PassAction::RequestAdmission(target), draw_client_delay_ms(world));
            let byte_count = if is_asking { 0 } else { pass.deal().size };
            pass.handle_progress(&target, byte_count);
            let node = world.get_operator_index(&target.operator_id);
            let delay_ms = link_delay_ms + world.receive_client_bytes(node, byte_count);
            let transfer = Transfer { target, link_delay_ms, is_asking, relay: None };
            self.schedule_task(world, delay_ms, index, Task::Transfer(transfer, TransferStage::AtOperator));
        }
        for operator_id in pass.take_probes() {
            let node = &world.nodes[world.get_operator_index(&operator_id)];
            if node.is_running() && !node.is_paused() {
                let (target, link_delay_ms) = (Target { operator_id, volume_id: None }, draw_client_delay_ms(world));
                let transfer = Transfer { target, link_delay_ms, is_asking: true, relay: None };
                self.schedule_task(
                    world,
                    2 * link_delay_ms,
                    index,
                    Task::Transfer(transfer, TransferStage::ProbeAnswered),
                );
            }
        }
        let upload = self.uploads.get_mut(&index).expect("it was found above");
        if pass.is_finished() {
            let (step, _) = upload.machine.finish_pass(self.gateways.get_context(gateway_index), *pass);
            return self.perform_step(world, index, step);
        }
        let timeout_ms = pass.poll_timeout();
        upload.phase = Phase::Sending(pass);
        if upload.pass_timeout_ms.replace(timeout_ms) != Some(timeout_ms) {
            self.schedule_task(world, timeout_ms - world.now_ms(), index, Task::PassTimeout);
        }
    }

    pub(super) fn advance_transfer(
        &mut self,
        world: &mut World,
        index: UploadIndex,
        mut transfer: Transfer,
        stage: TransferStage,
    ) {
        let upload = self.uploads.get_mut(&index).expect("only unfinished uploads have tasks");
        let Phase::Sending(pass) = &mut upload.phase else { return };
        let deal = KeyedDeal { deal: *pass.deal(), signer: make_signer(self.arrivals[index as usize].account_key) };
        let Target { operator_id, volume_id } = transfer.relay.as_ref().map_or(transfer.target, |relay| relay.1);
        let [node, first_node] = [operator_id, transfer.target.operator_id].map(|id| world.get_operator_index(&id));
        let result = match stage {
            TransferStage::AtOperator if world.nodes[node].is_destroyed || world.nodes[node].is_paused() => return,
            TransferStage::AtOperator if !world.nodes[node].is_running() => Err(None),
            TransferStage::AtOperator if transfer.is_asking => {
                world.ask_admission(node, &deal, volume_id).map_err(Some)
            }
            TransferStage::AtOperator => match world.receive_upload(node, deal, volume_id, self.next_token) {
                Ok(Destination::Volume(_)) => {
                    self.register_task(index, |token| Task::Transfer(transfer, TransferStage::Answered(token)));
                    return;
                }
                Ok(Destination::Relay) if transfer.relay.is_some() => Err(None),
                Ok(Destination::Relay) => return self.relay_upload(world, index, transfer, &deal, None),
                Err(refusal) => Err(Some(refusal)),
            },
            TransferStage::Answered(token) => world.upload_results[&token].clone().map_err(Some),
            TransferStage::AtRelay(Err(error)) => return self.relay_upload(world, index, transfer, &deal, Some(error)),
            TransferStage::AtRelay(Ok(())) => {
                let relay = transfer.relay.take().map(|relay| relay.0).unwrap_or_default();
                world.call_holder(first_node, |holder, now_ms| holder.access_ingest(now_ms).finish_relay(relay));
                Ok(())
            }
            TransferStage::ProbeAnswered => {
                pass.handle_probe_answer(self.gateways.get_context(upload.gateway_index), &operator_id);
                return self.advance_pass(world, index);
            }
            TransferStage::AtClient(result) => {
                tracing::debug!("{} node {first_node} answers upload {index}: {result:?}", world.format_time());
                let result = result.map_err(|error| TransferFailure { error, description: String::new() });
                pass.handle_result(self.gateways.get_context(upload.gateway_index), &transfer.target, result);
                return self.advance_pass(world, index);
            }
        };
        let (delay_ms, stage) = if transfer.relay.is_some() {
            let build_error = || WireError::new(ErrorCode::NoWritableVolume, "the entry holder is unavailable");
            let result = result.map_err(|refusal| refusal.unwrap_or_else(build_error));
            (world.network.get_delay_ms(node, first_node), TransferStage::AtRelay(result))
        } else {
            let result = result.map_err(|refusal| refusal.map_or(TransferError::NotSent, TransferError::Refused));
            (transfer.link_delay_ms, TransferStage::AtClient(result))
        };
        self.schedule_task(world, delay_ms, index, Task::Transfer(transfer, stage));
    }

    /// Sends the upload from the target of `transfer` to its next entry holder.
    fn relay_upload(
        &mut self,
        world: &mut World,
        index: UploadIndex,
        mut transfer: Transfer,
        keyed: &KeyedDeal,
        last_error: Option<WireError>,
    ) {
        let node = world.get_operator_index(&transfer.target.operator_id);
        let mut relay = transfer.relay.take().map(|relay| relay.0).unwrap_or_default();
        let selection = world.call_holder(node, |holder, now_ms| {
            holder.access_ingest(now_ms).select_relay_target(&mut relay, &keyed.deal, last_error)
        });
        let (delay_ms, stage) = match selection {
            Some(Ok((volume_id, entry_holder))) => {
                let target = Target { operator_id: entry_holder.id, volume_id: Some(volume_id) };
                transfer.relay = Some(Box::new((relay, target)));
                let receiver = world.get_operator_index(&entry_holder.id);
                let delay_ms = if receiver == node {
                    Some(0)
                } else {
                    world.send_bytes(node, receiver, StreamKind::Relay, keyed.deal.size)
                };
                let error = WireError::new(ErrorCode::NoWritableVolume, "the request to the entry holder timed out");
                let timeout = (get_request_timeout_ms(&world.config.parameters), TransferStage::AtRelay(Err(error)));
                delay_ms.map_or(timeout, |delay_ms| (delay_ms, TransferStage::AtOperator))
            }
            Some(Err(error)) => (transfer.link_delay_ms, TransferStage::AtClient(Err(TransferError::Refused(error)))),
            None => return,
        };
        self.schedule_task(world, delay_ms, index, Task::Transfer(transfer, stage));
    }
}
