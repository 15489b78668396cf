//! One client's passes over a modelled link, which its transfers share equally.

use std::collections::BTreeMap;

use zinvault_ledger::Hash;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{AccountId, OperatorId};
use zinvault_ledger::parameters::Parameters;
use zinvault_upload::*;

const STEP_MS: u64 = 20;
/// From the arrival of a request's last byte to its answer.
const ANSWER_MS: u64 = 400;
/// What a connection takes before the link has carried it.
const BUFFER_BYTES: u64 = 4 << 20;

struct Request {
    target: Target,
    size: u64,
    received_bytes: f64,
    answer_ms: Option<u64>,
}

#[derive(Default)]
struct LinkReport {
    sent_bytes: f64,
    /// By the index of the upload.
    finish_times_ms: BTreeMap<usize, u64>,
}

/// Sends one file for each pair of an account's index and a size.
fn run_uploads(link_mbit_s: u64, files: &[(u8, u64)]) -> LinkReport {
    run_staggered_uploads(link_mbit_s, files, usize::MAX)
}

fn run_staggered_uploads(link_mbit_s: u64, files: &[(u8, u64)], files_per_step: usize) -> LinkReport {
    let (mut context, mut report) = (Context::new(Parameters::production(), 1), LinkReport::default());
    context.router.set_operator_ids((0..10).map(|index| OperatorId([index; 32])).collect());
    let mut uploads = files.iter().enumerate().map(|(index, &(account_index, size))| {
        let (account_id, file_id) = (AccountId([account_index; 32]), Hash::ZERO);
        let deal = Deal {
            account_id,
            file_id,
            sha256: file_id,
            size,
            sequence: 0,
            expiry_tick: 0,
            catalog_entry: None,
            reservation: None,
        };
        (index, Upload::new(deal, false))
    });
    let mut waiting_uploads = BTreeMap::new();
    let mut passes: Vec<(usize, Slot, SendPass, Vec<Request>)> = Vec::new();
    while report.finish_times_ms.len() < files.len() {
        waiting_uploads.extend(uploads.by_ref().take(files_per_step).map(|it| (it.1.enqueue_pass(&mut context), it)));
        while let Some(slot) = context.window.poll_slot() {
            let (index, upload) = waiting_uploads.remove(&slot).unwrap();
            passes.push((index, slot, upload.start_pass(&mut context), Vec::new()));
        }
        let sending_count = passes.iter().flat_map(|pass| &pass.3).filter(|it| it.answer_ms.is_none()).count();
        let share_bytes = (link_mbit_s * 125 * STEP_MS) as f64 / sending_count as f64;
        context.now_ms += STEP_MS;
        passes.retain_mut(|(index, slot, pass, requests)| {
            requests.retain_mut(|request| {
                let new_bytes = share_bytes.min(request.size as f64 - request.received_bytes);
                request.received_bytes += new_bytes;
                report.sent_bytes += new_bytes;
                pass.handle_progress(&request.target, request.size.min(request.received_bytes as u64 + BUFFER_BYTES));
                if new_bytes < share_bytes
                    && *request.answer_ms.get_or_insert(context.now_ms + ANSWER_MS) <= context.now_ms
                {
                    pass.handle_result(&mut context, &request.target, Ok(()));
                    return false;
                }
                true
            });
            while let Some(action) = pass.poll_action(&mut context) {
                let build_request = |target, size| Request { target, size, received_bytes: 0.0, answer_ms: None };
                match action {
                    PassAction::RequestAdmission(target) => requests.push(build_request(target, 0)),
                    PassAction::StartTransfer(target) => requests.push(build_request(target, pass.deal().size)),
                    PassAction::CancelRequest(target) => requests.retain(|request| request.target != target),
                }
            }
            if pass.is_finished() {
                context.window.release_slot(*slot);
                report.finish_times_ms.insert(*index, context.now_ms);
            }
            !pass.is_finished()
        });
    }
    report
}

#[test]
fn every_link_is_used_well_and_carries_each_byte_about_once() {
    let mixed_sizes = [[30_000; 20].as_slice(), &[280_000; 5], &[3_000_000]].concat();
    for link_mbit_s in [1u64, 10, 100] {
        for sizes in [&[32_000][..], &[1_000_000], &[6_000_000], &[link_mbit_s * 15_000_000], &mixed_sizes] {
            let round_count = (link_mbit_s * 15_000_000).div_ceil(sizes.iter().sum());
            let files = Vec::from_iter(sizes.repeat(round_count as usize).into_iter().map(|size| (0, size)));
            let (report, saved_bytes) =
                (run_uploads(link_mbit_s, &files), files.iter().map(|file| file.1).sum::<u64>());
            let link_bytes = report.finish_times_ms.values().max().unwrap() * link_mbit_s * 125;
            let (usage, ratio) = (saved_bytes as f64 / link_bytes as f64, report.sent_bytes / saved_bytes as f64);
            assert!(
                usage >= 0.9 && (0.999..=1.05).contains(&ratio),
                "{link_mbit_s} Mbit/s, {sizes:?}: {usage}, {ratio}"
            );
        }
    }
}

#[test]
fn transfer_that_later_ones_slow_down_is_not_repeated() {
    for file_count in [4, 8] {
        let report = run_staggered_uploads(1, &vec![(0, 1_000_000); file_count], 1);
        assert_eq!(report.sent_bytes.round() as usize, file_count * 1_000_000);
    }
}

#[test]
fn a_light_account_and_small_files_pass_a_long_queue() {
    let files = [vec![(0, 50_000_000); 2], vec![(0, 100_000); 1_000], vec![(1, 100_000)]].concat();
    let times_ms = run_uploads(10, &files).finish_times_ms;
    assert!(times_ms[&2] < 3_000 && times_ms[&1_002] < 5_000 && times_ms[&1_001] > 80_000, "{times_ms:?}");
    assert!((2..1_002).step_by(100).map(|index| times_ms[&index]).is_sorted());
}

#[test]
fn filing_passes_the_migration_of_its_account_but_many_flows_pass_no_other_account() {
    for size in [280_000, 72_000_000] {
        let mut context = Context::new(Parameters::production(), 1);
        let enqueue_file = |context: &mut Context, account_index, flow_id| {
            let (account_id, file_id) = (AccountId([account_index; 32]), Hash::ZERO);
            let deal = Deal {
                account_id,
                file_id,
                sha256: file_id,
                size,
                sequence: 0,
                expiry_tick: 0,
                catalog_entry: None,
                reservation: None,
            };
            Upload::new(deal, false).with_flow(flow_id).enqueue_pass(context)
        };
        let mut running_slots = std::collections::VecDeque::new();
        // Ends the running slots in turn until `slot` has started.
        let mut count_releases = |context: &mut Context, slot: Slot| {
            (0..).find(|_| {
                running_slots.extend(std::iter::from_fn(|| context.window.poll_slot()));
                running_slots.contains(&slot)
                    || running_slots.pop_front().map(|it| context.window.release_slot(it)).is_none()
            })
        };
        let migration = Vec::from_iter((0..1_000).map(|_| enqueue_file(&mut context, 0, 1)));
        count_releases(&mut context, migration[20]);
        let filing = enqueue_file(&mut context, 0, 2);
        assert!(count_releases(&mut context, filing) <= Some(1), "size {size}");

        (3..1_000).for_each(|flow_id| _ = enqueue_file(&mut context, 0, flow_id));
        let other_filing = enqueue_file(&mut context, 1, 1);
        assert!(count_releases(&mut context, other_filing) <= Some(20), "size {size}");
    }
}
