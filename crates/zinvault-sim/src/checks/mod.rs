//! The checks of the promises. They run throughout every scenario and trust no verdict of the code under test.

mod agreement;
mod burial;
mod ledger;
mod locks;
mod recovery;
mod signing;
mod usage;

pub use self::recovery::{
    REPAIR_DEADLINE_MS, check_exits, check_minimal_quorum, check_recovery, count_live_copies, find_pending_uploads,
};
pub use self::usage::UsageSample;
use crate::simulation::Simulation;

pub(crate) fn add_checks(simulation: &mut Simulation) {
    simulation.add_actor(agreement::AgreementCheck::default());
    simulation.add_actor(ledger::LedgerCheck::default());
    simulation.add_actor(locks::LockCheck::default());
    simulation.add_actor(signing::SigningCheck::default());
    simulation.add_actor(usage::UsageMeter::default());
    simulation.add_actor(burial::BurialMeter::default());
}
