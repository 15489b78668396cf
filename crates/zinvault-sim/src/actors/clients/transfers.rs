//! The requests that carry an upload's bytes to operators.

use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::records::KeyedDeal;
use zinvault_upload::{Candidate, PassAction, TransferError, TransferFailure};
use zinvault_wire::ErrorCode;

use super::{Clients, Phase, Task, UploadIndex, draw_client_delay_ms};
use crate::world::{NodeIndex, World, make_signer};

/// One request of one pass.
#[derive(Clone, Copy)]
pub(super) struct Transfer {
    operator_id: OperatorId,
    node: NodeIndex,
    link_delay_ms: u64,
}

/// Where a request is when its timer fires.
pub(super) enum TransferStage {
    AtOperator,
    /// The answer is under this token in [`World::upload_results`].
    Answered(u64),
    AtClient(Result<(), TransferError>),
}

impl Clients {
    pub(super) fn start_pass(&mut self, world: &mut World, index: UploadIndex) {
        let describe_operator = |(node, health): (&crate::world::Node, &zinvault_upload::NodeHealth)| {
            Some(Candidate { operator_id: node.operator_id?, is_backing_off: health.is_backing_off(world.now_ms()) })
        };
        let candidates: Vec<_> = world.nodes.iter().zip(&self.health).filter_map(describe_operator).collect();
        let pass = self.uploads[&index].machine.start_pass(&self.context, &candidates);
        self.enter_phase(index, Phase::Sending(Box::new(pass)));
        self.advance_pass(world, index);
    }

    pub(super) fn advance_pass(&mut self, world: &mut World, index: UploadIndex) {
        let upload = self.uploads.get_mut(&index).expect("only unfinished uploads have tasks");
        let Phase::Sending(mut pass) = std::mem::replace(&mut upload.phase, Phase::Querying) else { return };
        while let Some(action) = pass.poll_action(&mut self.context) {
            match action {
                PassAction::StartTransfer(operator_id) => {
                    let (node, link_delay_ms) = (world.get_operator_index(&operator_id), draw_client_delay_ms(world));
                    self.health[node].record_attempt(world.now_ms());
                    pass.handle_progress(&operator_id, pass.deal().size);
                    let delay_ms = link_delay_ms + world.receive_client_bytes(node, pass.deal().size);
                    let task = Task::Transfer(Transfer { operator_id, node, link_delay_ms }, TransferStage::AtOperator);
                    self.schedule_task(world, delay_ms, index, task);
                }
                PassAction::CancelTransfer(operator_id) | PassAction::ReportSlowTransfer(operator_id) => {
                    self.health[world.get_operator_index(&operator_id)].record_failure(world.now_ms());
                }
            }
        }
        let upload = self.uploads.get_mut(&index).expect("it was found above");
        if pass.is_finished() {
            let (step, _) = upload.machine.finish_pass(&mut self.context, *pass);
            self.perform_step(world, index, step);
        } else {
            let delay_ms = pass.poll_timeout() - world.now_ms();
            upload.phase = Phase::Sending(pass);
            self.schedule_task(world, delay_ms, index, Task::PassTimeout);
        }
    }

    pub(super) fn advance_transfer(
        &mut self,
        world: &mut World,
        index: UploadIndex,
        transfer: Transfer,
        stage: TransferStage,
    ) {
        let upload = self.uploads.get_mut(&index).expect("only unfinished uploads have tasks");
        let Phase::Sending(pass) = &mut upload.phase else { return };
        let node = &world.nodes[transfer.node];
        let result = match stage {
            TransferStage::AtOperator if node.is_destroyed || node.is_paused() => return,
            TransferStage::AtOperator if !node.is_running() => Err(TransferError::NotSent),
            TransferStage::AtOperator => {
                let signer = make_signer(self.arrivals[index as usize].account_key);
                let deal = KeyedDeal { deal: *pass.deal(), signer };
                let token = self.register_task(index, |token| Task::Transfer(transfer, TransferStage::Answered(token)));
                let Err(refusal) = world.receive_upload(transfer.node, deal, token) else { return };
                self.tasks.remove(&token);
                Err(TransferError::Refused(refusal))
            }
            TransferStage::Answered(token) => world.upload_results[&token].clone().map_err(TransferError::Refused),
            TransferStage::AtClient(result) => {
                match &result {
                    Ok(()) => self.health[transfer.node].record_success(),
                    Err(TransferError::Refused(refusal)) if refusal.code != ErrorCode::Syncing => {}
                    Err(_) => self.health[transfer.node].record_failure(world.now_ms()),
                }
                tracing::debug!("{} node {} answers upload {index}: {result:?}", world.format_time(), transfer.node);
                let result = result.map_err(|error| TransferFailure { error, description: String::new() });
                pass.handle_result(&mut self.context, &transfer.operator_id, result);
                return self.advance_pass(world, index);
            }
        };
        let task = Task::Transfer(transfer, TransferStage::AtClient(result));
        self.schedule_task(world, transfer.link_delay_ms, index, task);
    }
}
