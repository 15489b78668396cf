//! Each kind of misbehaving holder is caught, earns nothing for its copy and is replaced.

mod operator;

use std::time::Instant;

use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::operator::Operator;

use self::operator::{CheatingOperator, Misbehavior};
use crate::harness::{Devnet, generate_content, wait_until};
use crate::repair::{REPAIR_DEADLINE_INTERVALS, save_files, wait_for_record};

const CHEATER_INDEX: usize = 4;

/// A network in which the cheater is a holder of one recorded upload.
struct Scenario {
    cheater: CheatingOperator,
    devnet: Devnet,
    cheater_id: OperatorId,
    volume_id: VolumeId,
    content: Vec<u8>,
    file_id: String,
    start: Instant,
}

impl Scenario {
    fn start(misbehavior: Misbehavior) -> Self {
        let devnet = Devnet::start("--operators 5");
        let cheater_id = devnet.cluster.nodes[CHEATER_INDEX].operator_id.unwrap();
        let cheater = CheatingOperator::start(&devnet, CHEATER_INDEX, misbehavior);
        for seed in 0..30 {
            let content = generate_content(seed, 100_000);
            let file_id = devnet.start_upload(&content);
            wait_for_record(&devnet, CHEATER_INDEX, |record| record["file_id"] == file_id);
            if let Some(volume_id) = cheater.find_uploaded_volume() {
                return Self { cheater, devnet, cheater_id, volume_id, content, file_id, start: Instant::now() };
            }
        }
        panic!("the cheater is given no upload");
    }

    fn is_cheater_in_receipt(&self) -> bool {
        self.devnet.list_holders(&self.devnet.wait_for_receipt(&self.file_id)).contains(&CHEATER_INDEX)
    }

    /// Returns the cheater's entry in the final state.
    fn assert_replaced_without_pay(&self) -> Operator {
        wait_until("the cheater is replaced", self.devnet.get_intervals(REPAIR_DEADLINE_INTERVALS), || {
            self.cheater.get_final_state().get_volume(self.volume_id).is_some_and(|volume| {
                volume.find_replica(&self.cheater_id).is_none() && volume.count_good_copies() == 3
            })
        });
        println!("the replacement was final {:.1} s after the deal", self.start.elapsed().as_secs_f64());
        self.devnet.assert_readable(&self.content);
        let state = self.cheater.get_final_state();
        for operator in state.list_operators().filter(|operator| operator.id != self.cheater_id) {
            assert!(operator.failed_audit_count == 0 && !operator.is_suspended, "{operator:?} is penalized");
        }
        let cheater = state.get_operator(&self.cheater_id).unwrap().clone();
        assert_eq!(cheater.storage_earnings, 0);
        cheater
    }
}

#[test]
fn a_holder_that_records_a_seal_without_sealing_is_expelled() {
    let scenario = Scenario::start(Misbehavior::SealsNothing);
    assert!(!scenario.is_cheater_in_receipt());
    assert!(scenario.assert_replaced_without_pay().is_expelled);
}

#[test]
fn a_holder_that_seals_four_fifths_fails_its_audit() {
    let scenario = Scenario::start(Misbehavior::SealsFourFifths);
    assert!(!scenario.is_cheater_in_receipt());
    assert!(scenario.assert_replaced_without_pay().failed_audit_count > 0);
}

#[test]
fn a_holder_that_deletes_its_copy_later_fails_its_audit() {
    let scenario = Scenario::start(Misbehavior::DeletesLater);
    assert!(scenario.is_cheater_in_receipt());
    scenario.cheater.delete_copies();
    assert!(scenario.assert_replaced_without_pay().failed_audit_count > 0);
}

#[test]
fn a_holder_that_acknowledges_and_withholds_is_replaced() {
    let scenario = Scenario::start(Misbehavior::Withholds);
    assert!(!scenario.is_cheater_in_receipt());
    scenario.assert_replaced_without_pay();
}

#[test]
fn a_holder_that_never_acknowledges_cannot_stop_uploads() {
    let devnet = Devnet::start("--operators 7");
    let _cheater = CheatingOperator::start(&devnet, CHEATER_INDEX, Misbehavior::NeverAcknowledges);
    assert!(save_files(&devnet, 20, 10_000).iter().all(|file| !file.holders.contains(&CHEATER_INDEX)));
}
