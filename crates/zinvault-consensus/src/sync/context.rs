//! What the synchronizer reads of its node, and where its effects go.

use std::collections::VecDeque;

use zinvault_ledger::ids::Height;
use zinvault_ledger::state::State;

use crate::action::{Action, PeerId};
use crate::backend::Backend;
use crate::config::EngineConfig;
use crate::message::{Message, Status};
use crate::peers::Peers;

/// The inputs and outputs of one call into the [`super::Synchronizer`].
pub(crate) struct SyncContext<'a> {
    pub now_ms: u64,
    pub unix_ms: u64,
    pub config: &'a EngineConfig,
    pub backend: &'a dyn Backend,
    pub time_unit_ms: u64,
    pub status_interval_ms: u64,
    pub download_timeout_ms: u64,
    /// The node's own chain.
    pub status: Status,
    /// The state on which the children of the last final block build.
    pub state: &'a State,
    /// The final height that the signing mark requires.
    pub marked_height: Height,
    /// The height and the batch index that follow the last downloaded block, if the node can use them.
    pub resume_position: Option<(Height, u16)>,
    pub peers: &'a mut Peers,
    pub actions: &'a mut VecDeque<Action>,
    /// When the synchronizer must advance next.
    pub wake_ms: &'a mut u64,
}

impl SyncContext<'_> {
    pub fn finalized_height(&self) -> Height {
        self.state.height()
    }

    pub fn confirmation_depth(&self) -> u64 {
        self.state.parameters().confirmation_depth
    }

    pub fn cap_height(&self) -> Height {
        self.finalized_height() + self.confirmation_depth()
    }

    pub fn send_message(&mut self, peer: PeerId, message: Message) {
        self.actions.push_back(Action::Send { peer, message });
    }

    pub fn send_status(&mut self, peer: PeerId, expects_reply: bool) {
        self.send_message(peer, Message::Status { status: self.status, expects_reply });
    }

    pub fn wake_now(&mut self) {
        *self.wake_ms = 0;
    }

    /// Returns whether `duration_ms` has passed since `start_ms`, and otherwise arranges a pass at that time.
    pub fn poll_elapsed(&mut self, start_ms: u64, duration_ms: u64) -> bool {
        let deadline_ms = start_ms + duration_ms;
        if deadline_ms > self.now_ms {
            *self.wake_ms = deadline_ms.min(*self.wake_ms);
        }
        deadline_ms <= self.now_ms
    }
}
