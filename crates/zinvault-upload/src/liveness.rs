//! Tells a silent target from a slow link, while a transfer's bytes may still be on their way.
//!
//! The hedge delay of a few megabytes is up to a minute while the link's rate is unknown. A short request to the target
//! that stays unanswered, although later ones to other operators are answered, ends that wait.

/// The state of the check of one transfer's target.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Liveness {
    /// The target is probed at `due_ms`, unless the transfer has sent more than `sent_bytes` by then.
    Assumed {
        due_ms: u64,
        sent_bytes: u64,
    },
    /// The target has been probed. Other operators are at `due_ms`.
    Probed {
        due_ms: u64,
    },
    /// Other operators have been probed since `start_ms`.
    Compared {
        start_ms: u64,
    },
    /// One of them has answered. The target is silent from `due_ms` on.
    Doubted {
        due_ms: u64,
    },
    Unchecked,
}

/// What is due in a check.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum LivenessStep {
    ProbeTarget,
    ProbeOthers,
    Hedge,
}

impl Liveness {
    pub fn find_due_ms(self) -> Option<u64> {
        match self {
            Self::Assumed { due_ms, .. } | Self::Probed { due_ms } | Self::Doubted { due_ms } => Some(due_ms),
            Self::Compared { .. } | Self::Unchecked => None,
        }
    }

    /// Call it at [`Self::find_due_ms`]. `response_ms` is the time that an answer should not exceed.
    pub fn advance(&mut self, now_ms: u64, response_ms: u64, sent_bytes: u64) -> Option<LivenessStep> {
        let (next, step) = match *self {
            Self::Assumed { sent_bytes: earlier_bytes, .. } if earlier_bytes < sent_bytes => {
                (Self::Assumed { due_ms: now_ms.saturating_add(response_ms), sent_bytes }, None)
            }
            Self::Assumed { .. } => {
                (Self::Probed { due_ms: now_ms.saturating_add(response_ms / 2) }, Some(LivenessStep::ProbeTarget))
            }
            Self::Probed { .. } => (Self::Compared { start_ms: now_ms }, Some(LivenessStep::ProbeOthers)),
            _ => (Self::Unchecked, Some(LivenessStep::Hedge)),
        };
        *self = next;
        step
    }

    /// Takes the answer of another operator. The target gets as long again as that one has taken, and a margin.
    pub fn handle_other_answer(&mut self, now_ms: u64, response_ms: u64) {
        if let Self::Compared { start_ms } = *self {
            let delay_ms = now_ms.saturating_sub(start_ms).saturating_add(response_ms / 2);
            *self = Self::Doubted { due_ms: now_ms.saturating_add(delay_ms) };
        }
    }
}
