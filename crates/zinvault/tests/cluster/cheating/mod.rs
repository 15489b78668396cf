//! Each kind of misbehaving holder stays out of receipts or is replaced, and earns nothing. The client pays once.

mod operator;
mod sabotage;

use std::time::Instant;

use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::operator::Operator;

use self::operator::{CheatingOperator, Misbehavior};
use crate::harness::{Devnet, generate_content, run_command, wait_until};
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
    /// The balance without this upload and the catalog.
    initial_balance: u64,
    start: Instant,
}

impl Scenario {
    fn start(misbehavior: Misbehavior) -> Self {
        // An account keeps to one volume until it is full, which takes two files with their catalog entries here.
        let devnet = Devnet::start("--operators 5 --set volume_deal_limit=4");
        let cheater_id = devnet.cluster.nodes[CHEATER_INDEX].operator_id.unwrap();
        let cheater = CheatingOperator::start(&devnet, CHEATER_INDEX, misbehavior);
        let mut initial_balance = devnet.get_balance();
        for seed in 0..60 {
            let content = generate_content(seed, 100_000);
            let file_id = devnet.start_upload(&content);
            let (_, deal) = wait_for_record(&devnet, CHEATER_INDEX, |record| record["file_id"] == file_id);
            // A deal that is released before the cheater misbehaves gets another volume.
            let record =
                if misbehavior == Misbehavior::DeletesLater { devnet.wait_for_receipt(&file_id) } else { deal };
            let volume_id = serde_json::from_value(record["volume_id"].clone()).unwrap();
            if cheater.holds_volume(volume_id) {
                return Self {
                    cheater,
                    devnet,
                    cheater_id,
                    volume_id,
                    content,
                    file_id,
                    initial_balance,
                    start: Instant::now(),
                };
            }
            initial_balance -= cheater.get_final_state().parameters().compute_price(content.len() as u64);
        }
        panic!("the cheater is given no upload");
    }

    fn is_cheater_in_receipt(&self) -> bool {
        self.devnet.list_holders(&self.devnet.wait_for_receipt(&self.file_id)).contains(&CHEATER_INDEX)
    }

    /// Returns the cheater's entry in the final state.
    fn assert_saved_without_cheater(&self) -> Operator {
        let receipt = self.devnet.wait_for_receipt(&self.file_id);
        println!("the receipt came {:.1} s after the first deal", self.start.elapsed().as_secs_f64());
        assert!(!self.is_cheater_in_receipt());
        self.devnet.assert_charged(self.initial_balance, receipt["price"].as_u64().unwrap());
        let cheater = self.assert_only_cheater_is_penalized();
        // The replacement of an expelled holder can finish before the deal is released.
        let is_released = receipt["volume_id"] != self.volume_id && cheater.freeze.slot_count > 0;
        assert!(is_released || cheater.is_expelled);
        cheater
    }

    /// Returns the cheater's entry in the final state.
    fn assert_replaced_without_pay(&self) -> Operator {
        wait_until("the cheater is replaced", self.devnet.get_intervals(REPAIR_DEADLINE_INTERVALS), || {
            self.cheater.get_final_state().get_volume(self.volume_id).is_some_and(|volume| {
                volume.find_replica(&self.cheater_id).is_none() && volume.count_good_copies() == 3
            })
        });
        println!("the replacement was final {:.1} s after the deal", self.start.elapsed().as_secs_f64());
        self.assert_only_cheater_is_penalized()
    }

    fn assert_only_cheater_is_penalized(&self) -> Operator {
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
    assert!(Scenario::start(Misbehavior::SealsNothing).assert_saved_without_cheater().is_expelled);
}

#[test]
fn a_holder_that_seals_four_fifths_is_in_no_receipt() {
    Scenario::start(Misbehavior::SealsFourFifths).assert_saved_without_cheater();
}

#[test]
fn a_holder_that_deletes_its_copy_later_fails_its_audit() {
    let scenario = Scenario::start(Misbehavior::DeletesLater);
    assert!(scenario.is_cheater_in_receipt());
    scenario.cheater.delete_copies();
    assert!(scenario.assert_replaced_without_pay().failed_audit_count > 0);

    let (config, cheater_id) = (&scenario.devnet.cluster.clients[0].config, scenario.cheater_id.to_string());
    let history = run_command(&[&"history", &scenario.file_id, &"--config", config]).remove(0);
    let events = history["events"].as_array().unwrap().iter();
    let mut demands = events.filter(|event| event["type"] == "audit_opened" && !event["demander"].is_null());
    assert!(demands.any(|demand| demand["operator_id"] == cheater_id), "{history}");
}

#[test]
fn a_holder_that_withholds_its_seals_or_its_attestations_loses_the_upload() {
    for misbehavior in [Misbehavior::Withholds, Misbehavior::NeverAttests] {
        Scenario::start(misbehavior).assert_saved_without_cheater();
    }
}

#[test]
fn a_holder_that_never_acknowledges_cannot_stop_uploads() {
    let devnet = Devnet::start("--operators 7");
    let _cheater = CheatingOperator::start(&devnet, CHEATER_INDEX, Misbehavior::NeverAcknowledges);
    assert!(save_files(&devnet, 20, 10_000).iter().all(|file| !file.holders.contains(&CHEATER_INDEX)));
}
