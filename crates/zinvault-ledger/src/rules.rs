//! Every rule in which protocol versions 2 to 5 differ. Version 1 has the values of version 2.
//!
//! Other code reads a row, and never compares a version with 2 to 5. A row is a number, a flag, or a function whose
//! old form lies in [`crate::version2`]. Fields are listed in `layout`, and records in `version2::records`.

use crate::parameters::Parameters;
use crate::parity::GroupRequest;
use crate::state::State;
use crate::transition::Transition;
use crate::transition::assignment::Candidate;
use crate::upload_order::{BASE_OPEN_VOLUMES, MAX_OPEN_VOLUMES};
use crate::version::ProtocolVersion;
use crate::version2;
use crate::volume::Volume;

macro_rules! select_last {
    ($only:expr) => {
        $only
    };
    ($first:expr, $($later:expr),+) => {
        select_last!($($later),+)
    };
}

/// Each row is `name: type = value in version 2 => value in version 3 => value in version 4, version5 = value;`. A
/// version without a value has that of the one before it.
macro_rules! define_rules {
    ($(
        $(#[$documentation:meta])* $visibility:vis $name:ident: $type:ty =
        $value2:expr $(=> $value3:expr $(=> $value4:expr)?)? $(, version5 = $value5:expr)?;
    )*) => {
        /// The rules of one protocol version.
        pub struct Rules {
            $($(#[$documentation])* $visibility $name: $type,)*
        }

        static VERSION_2: Rules = Rules { $($name: $value2,)* };
        static VERSION_3: Rules = Rules { $($name: select_last!($value2 $(, $value3)?),)* };
        static VERSION_4: Rules = Rules { $($name: select_last!($value2 $(, $value3 $(, $value4)?)?),)* };
        static VERSION_5: Rules =
            Rules { $($name: select_last!($value2 $(, $value3 $(, $value4)?)? $(, $value5)?),)* };
    };
}

define_rules! {
    // Uploads
    /// Whether few volumes are open, in the order of [`crate::upload_order`]. Otherwise every operator has several.
    pub(crate) has_upload_order: bool = false => true;
    /// The most open volumes that the load adds to [`BASE_OPEN_VOLUMES`].
    pub(crate) max_extra_volumes: usize = 0, version5 = MAX_OPEN_VOLUMES - BASE_OPEN_VOLUMES;
    /// Whether small files in bulk volumes count as the load of those, and not of the ordinary volumes.
    pub(crate) counts_load_by_volume: bool = false, version5 = true;
    /// The most open [reservations](crate::reservation) of an account.
    pub max_reservations: usize = 0, version5 = 1_024;
    /// The most bytes of one file that count as load. A file uses one volume, however large it is.
    pub(crate) max_file_load_bytes: u64 = u64::MAX, version5 = 128 << 20;
    /// A volume closes when this multiple of the queue's length has filled since its opening.
    pub(crate) overtaking_factor: usize = 3, version5 = 4;
    /// The most ticks after its closing for which a volume takes files other than bulk files.
    pub(crate) closing_grace_ticks: u64 = u64::MAX => 6;
    /// The bytes by which a volume may already exceed `volume_bytes` when it takes a small file.
    pub(crate) max_excess_bytes: u64 = u64::MAX => 128 << 20;
    /// Whether a deal that takes a volume well beyond `volume_bytes` needs bonded capacity. See [`State::check_capacity`].
    pub(crate) checks_deal_capacity: bool = false => false => true;
    /// The most time units by which the size of a bulk file lengthens `release_ms`.
    pub(crate) max_release_extension_units: u64 = 0 => 6;
    /// The age of a deal, in time units, up to which any progress of overloaded sealers postpones its release.
    pub(crate) overload_extension_units: u64 = 0 => 0 => 6;
    /// The same age while voters with over a third of the weight are late too.
    pub(crate) network_overload_extension_units: u64 = 0 => 0 => 90;
    /// Whether that also applies to a volume with only a minority of late sealers.
    pub(crate) extends_all_volumes_in_overload: bool = false, version5 = true;
    /// The oldest unattested records of a copy that no further record displaces, so that slow checks of them count.
    pub(crate) pinned_record_count: usize = 0 => 0 => 8;
    /// The holders that must report a third one for giving no acknowledgements before their volume closes.
    pub(crate) silence_report_count: usize = 2 => 1;
    /// Whether a report of a holder also releases the volume's deals, and holders can report any sealer as failed.
    pub releases_on_reports: bool = false, version5 = true;

    // Receipts
    /// The earlier attested records that a copy keeps, so that a receipt names the first one that covers its file.
    pub(crate) max_superseded_records: usize = 0 => 24;
    /// Whether acknowledgements may carry [`crate::preseal`] roots, and a batch several records of one volume.
    pub has_preseals: bool = false, version5 = true;
    /// Whether one holder's clock can dispute a deal's time. Otherwise no released deal keeps its time across a stall.
    pub(crate) has_time_disputes: bool = false => false => true;

    // Accounts and operators
    /// Whether an operator may replace its keys until its copies are replaced, and not only until it exits.
    pub(crate) rotates_draining_keys: bool = false => false => true;
    /// Whether an operator may announce a [`crate::maintenance::Maintenance`].
    pub has_maintenance: bool = false, version5 = true;
    /// Whether a node may lower its sealing rate with [`crate::records::OperatorAction::ReportRateLimit`].
    pub has_rate_limits: bool = false, version5 = true;
    /// Whether operators keep their [`crate::earnings::MonthlyEarnings`].
    pub(crate) counts_monthly_earnings: bool = false, version5 = true;
    /// Whether an account's first deposit also brings it the deposits that named its id as a key.
    pub(crate) recovers_deposits_to_ids: bool = false => false => true;
    /// Whether a signer can invalidate its pending records, with `ConsumeNonce` or by repeating its last order.
    pub(crate) cancels_pending_records: bool = false => false => true;
    /// Whether an account's order also withholds the expired deals of other accounts for its file.
    pub(crate) withholds_expired_deals: bool = false => false => true;

    // Catalogs
    /// Whether accounts keep their [`crate::balance::BalanceTotals`].
    pub(crate) has_balance_totals: bool = false => true;
    /// Whether deals may carry catalog entries, and accounts have a [`crate::catalog_log::CatalogLog`].
    pub(crate) has_catalog_log: bool = false => true;
    /// The ledger records no further entry of an account with this many saved and unsaved locations. A migration adds
    /// about 100 a second, and needs room for those of two checkpoints.
    pub max_log_locations: usize = 512, version5 = 4096;
    /// Whether a commit can depend on the end of the log. See [`crate::records::AccountAction::CommitWholeLog`].
    pub(crate) has_exclusive_commits: bool = false => false => true;

    // Repair, standbys and parity
    /// Whether a block visits only the operators and volumes that its records or their timers concern.
    pub(crate) bounds_block_work: bool = false => true;
    /// Assigns replacements and parity signers, before new volumes open. Only version 2 reads the candidates.
    pub(crate) assign_repair_and_parity: fn(&mut Transition, &mut [Candidate]) =
        version2::repair::assign_repair_and_parity => |transition, _| transition.serve_request_queues();
    /// Assigns standbys, after new volumes have opened. Only version 2 reads the candidates.
    pub(crate) assign_standbys: fn(&mut Transition, &[Candidate]) =
        version2::repair::assign_standbys => |transition, _| transition.serve_urgent_standby_requests();
    /// Starts and ends the early repair of a mass failure.
    pub(crate) update_unresponsive_holders: fn(&mut Transition) =
        version2::repair::update_unresponsive_holders => |transition| transition.update_unresponsive_holders();
    /// Decides whether a volume waits for a parity group, and where in the queue.
    pub(crate) find_group_request: fn(&Volume, &Parameters) -> Option<GroupRequest> =
        version2::parity::find_group_request => Volume::find_group_request;
    /// Whether a group protects no further member once as many have no copy as it has shards.
    pub(crate) counts_lost_members: bool = false => true;
    /// Whether a group counts the members that have left it, and refunds its escrow by their length and not evenly.
    pub(crate) merges_groups: bool = false => true;
    /// Whether a late upload leaves the `Saved` proof of a parity group's prefix in the state.
    pub(crate) keeps_group_saved_proofs: bool = false => false => true;
    /// Whether a block visits a bounded number of volumes for its operators' failures and for timers.
    pub(crate) defers_volume_visits: bool = false, version5 = true;
    /// Whether a new volume commits to the keys of its files. See [`crate::file_keys`].
    pub(crate) commits_to_file_keys: bool = false, version5 = true;
    /// Whether operators with more than their share of the running repairs get none while others can.
    pub(crate) balances_repair_load: bool = false, version5 = true;
    /// Whether a volume drops its accumulator once no deal can follow.
    pub(crate) drops_final_accumulators: bool = false, version5 = true;
    /// Whether repairs test the declared sealing rates, and new files are refused beyond what those repair in time.
    pub(crate) limits_archive_size: bool = false, version5 = true;
    /// Whether a part of each operator's capacity stays free for repair and parity.
    pub(crate) reserves_capacity: bool = false => true;
    /// Whether false alarms of a failure use up the operator's disruption budget.
    pub(crate) charges_disruptions: bool = false => true;
    /// Whether a second loss report cancels a replacement, and a stalled one lets the old holder return.
    pub(crate) ignores_failed_replacements: bool = false => true;
    /// Each of a volume's stalled replacements divides what its other repairs take in their operators' windows by this.
    pub(crate) stalled_window_divisor: u64 = 1 => 2;
    /// Whether a late repair gets its scan audit without waiting for attesters.
    pub(crate) scans_late_repairs: bool = false => false => true;
    /// Whether answered audits enter a [`crate::storage_estimate::LongTermEstimate`].
    pub(crate) has_long_term_estimates: bool = false => false => true;
    /// Whether the proofs of a scheduled audit are divided among its volumes. Otherwise each has at least 11.
    pub has_audit_budget: bool = false, version5 = true;
    /// Whether a copy with an overdue obligation gets further ones.
    pub(crate) audits_overdue_copies: bool = true => false;

    /// How often in one volume a standby that has missed a timeout may catch up instead of being replaced.
    pub(crate) max_standby_graces: u8 = 0 => 0 => 2;
    /// Whether a filing waits only one round trip for the last standby of a volume that has all the others.
    pub(crate) lets_one_standby_trail: bool = false, version5 = true;
    /// Whether a standby's copy counts only once two holders have attested it.
    pub(crate) attests_standbys: bool = false => false => true;
    /// Whether a new volume gets a third standby if the archive's storage factor allows it.
    pub(crate) has_extra_standbys: bool = false => false => true;
    /// Whether a volume gets one more standby while a holder's report of another has not led to a dismissal.
    pub(crate) supplements_reported_standbys: bool = false => false => true;
    /// A volume that draws more standbys than this beyond its first ones closes, and keeps its former ones as sources.
    pub(crate) max_standby_redraws: u32 = u32::MAX => u32::MAX => 3;
    /// Whether the end of a full disk also concerns the operator's standby copies of closed volumes.
    pub(crate) restores_standbys_after_full_disks: bool = false => false => true;
    /// Whether a standby is paid up to its lapse, or up to `grace_ms` before its dismissal.
    pub(crate) pays_failed_standbys: bool = false => false => true;
    /// Whether a standby may report the loss of its copy.
    pub(crate) accepts_standby_losses: bool = false => false => true;
    /// Whether expiry follows a step of the timestamps only as ledger time passes. See [`State::get_expiry_time_ms`].
    pub(crate) delays_expiry_after_steps: bool = false => false => true;

    // Placement
    /// Whether operators may have a [`crate::declaration::Declaration`], and a volume's copies avoid equal owners and sites.
    pub spreads_copies: bool = false, version5 = true;
    /// From this many assignable operators on, a new parity group has three shards and half as many members again.
    pub(crate) wide_group_operator_count: usize = usize::MAX, version5 = 50;
    /// Whether a replacement waits for an operator that repeats no triple of a parity group, and a repeated triple ends the
    /// coverage only of the volumes that have it.
    pub(crate) isolates_repeated_triples: bool = false, version5 = true;

    // Blocks and votes
    /// Whether blocks follow each other as fast as they travel, so that a round trip between operators spans several.
    pub has_fast_blocks: bool = false, version5 = true;
    /// The mean number of tickets that are due without a delay, in hundredths. See [`crate::lottery::TicketDraw`].
    pub(crate) prompt_ticket_percent: u64 = 0, version5 = 300;
    /// Whether a challenge depends on the winning ticket instead of the block. See [`crate::header::WitnessSubject`].
    pub(crate) derives_challenge_from_ticket: bool = false, version5 = true;
    /// Whether a founder has its starting weight whenever it is online, and keeps it in an exit while the quorum needs it.
    pub(crate) keeps_online_founders: bool = false => false => true;
    /// Whether the founding file gives only a fallback ticket to a voter without a recorded copy of it.
    pub(crate) requires_founding_copy: bool = false => false => true;

    // History and withholding
    /// Whether blocks may contain orders, and the state root covers them.
    pub(crate) has_withholding: bool = false => true;
    /// Whether custodians must confirm the chunks that an answer leaves out. Otherwise those count as stored.
    pub(crate) audits_withheld_chunks: bool = false => false => true;
    /// Whether a withheld chunk has a ticket, which is a sealing of zeros.
    pub(crate) has_blank_tickets: bool = true => true => false;
    /// Whether each volume has a [`crate::history::EventCount`].
    pub(crate) counts_history_events: bool = false => true;
    /// Whether the removal of a volume with saved files records the final count of its events.
    pub(crate) closes_histories: bool = false => false => true;
}

impl Rules {
    /// Returns the rules of `version`.
    pub fn for_version(version: ProtocolVersion) -> &'static Self {
        match version {
            ..=2 => &VERSION_2,
            3 => &VERSION_3,
            4 => &VERSION_4,
            _ => &VERSION_5,
        }
    }

    /// Returns how many blocks below a block the deal of its upload ticket is recorded.
    pub fn get_ticket_deal_depth(&self) -> u64 {
        if self.derives_challenge_from_ticket { 2 } else { 1 }
    }
}

impl Parameters {
    /// Returns the rules of the network that has these parameters.
    pub fn rules(&self) -> &'static Rules {
        Rules::for_version(self.protocol_version())
    }
}

impl State {
    /// Returns the rules of the tip.
    pub fn rules(&self) -> &'static Rules {
        Rules::for_version(self.protocol_version())
    }
}
