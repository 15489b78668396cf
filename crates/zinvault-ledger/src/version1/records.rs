//! Which records version 1 has.

use crate::batch::Batch;
use crate::outcome::Outcome;
use crate::records::{AccountAction, OperatorAction};

impl Batch {
    /// A variant that is not listed here is later than version 1.
    pub(crate) fn is_in_version1(&self) -> bool {
        match self {
            Self::Operator(signed) => matches!(
                signed.body.action,
                OperatorAction::DemandAudit(_)
                    | OperatorAction::AnswerAudit(_)
                    | OperatorAction::ReportBadChunk(_)
                    | OperatorAction::ReportLoss { .. }
                    | OperatorAction::Resume
                    | OperatorAction::SetDiskFull(_)
            ),
            Self::Account(signed) => matches!(
                signed.body.action,
                AccountAction::Withdraw { .. }
                    | AccountAction::RotateKey { .. }
                    | AccountAction::SetManifest { .. }
                    | AccountAction::DemandAudit(_)
                    | AccountAction::RegisterOperator { .. }
                    | AccountAction::UpdateOperator { .. }
                    | AccountAction::RotateOperatorKeys { .. }
                    | AccountAction::ExitOperator { .. }
            ),
            Self::Deals(batch) => batch.acknowledgements.iter().all(|holder| holder.clock_ms.is_none()),
            Self::Seals(signed) => signed.body.attestations.is_empty(),
            _ => matches!(self, Self::Deposit(_)),
        }
    }

    /// Returns whether only version 1 has the batch.
    pub(crate) fn is_retired(&self) -> bool {
        match self {
            Self::Deals(batch) => batch.acknowledgements.iter().any(|holder| holder.clock_ms.is_none()),
            Self::Operator(signed) => {
                matches!(signed.body.action, OperatorAction::ReportBadChunk(_))
            }
            _ => false,
        }
    }
}

impl Outcome {
    /// Returns whether version 1 has the outcome's variant.
    pub(crate) fn is_in_version1(&self) -> bool {
        const VARIANT_COUNT: u8 = 22;

        borsh::to_vec(self).is_ok_and(|bytes| bytes[0] < VARIANT_COUNT)
    }
}
