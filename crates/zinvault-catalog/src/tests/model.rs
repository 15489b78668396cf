//! Compares a reader without a cache with a model, over several terms of random writes, faults and renewals.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use zinvault_client::term::{can_extend_term, compute_renewal_window_ms, has_most_of_term_left};

use super::*;
use crate::time::{get_current_time_ms, set_current_time_ms};

const DAY_MS: u64 = 24 * 3_600_000;
/// The expiries are checked after each step, which is shorter than every renewal window.
const STEP_MS: u64 = 5 * DAY_MS;
const STEP_COUNT: usize = 80;
/// An odd seed has operations in these steps only, and then one commit with the shortest term.
const ACTIVE_STEP_COUNT: usize = 10;
const TERM_DAY_COUNTS: [u64; 3] = [40, 100, 150];
/// The renewal of the last one is never stopped.
const DIRECTORIES: [&str; 3] = ["drafts", "inbox", "land"];

/// A content is identified by its size.
#[derive(Default)]
struct Model {
    /// `None` for a deleted path.
    paths: BTreeMap<String, Option<u64>>,
    versions: BTreeSet<(u64, String)>,
    deals: BTreeMap<u64, Vec<DealEntry>>,
    stopped_directories: BTreeSet<&'static str>,
}

impl Model {
    fn get_last_deal(&self, size: u64) -> DealEntry {
        *self.deals[&size].last().unwrap()
    }

    fn is_stored(&self, size: u64) -> bool {
        self.get_last_deal(size).expires_at_ms > get_current_time_ms()
    }

    fn list_stored_sizes(&self) -> Vec<u64> {
        self.deals.keys().copied().filter(|&size| self.is_stored(size)).collect()
    }

    fn list_paths(&self, size: u64) -> Vec<&str> {
        self.versions.iter().filter(|version| version.0 == size).map(|(_, path)| path.as_str()).collect()
    }

    fn is_renewed(&self, size: u64) -> bool {
        self.list_paths(size).iter().any(|path| !self.stopped_directories.iter().any(|name| path.starts_with(name)))
    }

    fn set_path(&mut self, path: &str, size: u64) {
        self.paths.insert(path.into(), Some(size));
        self.versions.insert((size, path.into()));
    }
}

struct Scenario {
    fixture: Fixture,
    model: Model,
    random: StdRng,
    term_ms: u64,
    /// The `data_dir` of the commands.
    directory: TempDir,
    /// The writes that a gateway has spooled, with the sizes of their files.
    spool_backups: Vec<(LogEntry, u64)>,
}

impl Scenario {
    fn advance_clock(&self, duration_ms: u64) {
        let (now_ms, state) = (get_current_time_ms() + duration_ms, &mut *self.fixture.store.0.lock());
        set_current_time_ms(now_ms);
        state.new_term_ms = Some((now_ms, now_ms + self.term_ms));
        state.files.retain(|file_id, _| state.file_deals[file_id].expires_at_ms > now_ms);
    }

    fn open_command_catalog(&self) -> Catalog {
        self.fixture.open_catalog_in(&self.directory)
    }

    fn choose_path(&mut self) -> String {
        format!("{}/{}", DIRECTORIES[self.random.random_range(0..3)], self.random.random_range(0..3))
    }

    fn record_deal(&mut self, size: u64) -> DealEntry {
        let (deals, recorded_at_ms) = (self.model.deals.entry(size).or_default(), get_current_time_ms());
        let (sequence, expires_at_ms) = (deals.len() as u32, recorded_at_ms + self.term_ms);
        deals.push(DealEntry { sequence, height: sequence.into(), recorded_at_ms, expires_at_ms, ..make_deal(size) });
        self.model.get_last_deal(size)
    }

    /// Stores new bytes, or bytes of another path. Those get a new deal in the second half of their term.
    fn store_content(&mut self) -> DealEntry {
        let stored_size = self.model.list_stored_sizes().into_iter().choose(&mut self.random);
        let Some(size) = stored_size.filter(|_| self.random.random_ratio(1, 3)) else {
            return self.record_deal(self.model.deals.len() as u64 + 1);
        };
        let (deal, now_ms) = (self.model.get_last_deal(size), get_current_time_ms());
        let needs_deal = !has_most_of_term_left(&deal, now_ms) && can_extend_term(&deal, self.term_ms, now_ms);
        if needs_deal { self.record_deal(size) } else { deal }
    }

    async fn put_file(&mut self, path: &str) {
        let (catalog, deal) = (self.open_command_catalog(), self.store_content());
        add_file(&catalog, path, &deal).await;
        match self.random.random_ratio(1, 3) {
            true => catalog.commit_changes().await,
            false => catalog.publish_changes().await.unwrap(),
        }
        self.model.set_path(path, deal.size);
    }

    /// Uploads, copies or deletes through the log, as a gateway does.
    async fn write_entry(&mut self, path: &str) {
        let (catalog, mut change) = (self.fixture.open_catalog(), Change::default());
        if self.random.random_ratio(1, 4) {
            change.remove_entry(path.as_bytes());
            catalog.apply_write(&catalog.begin_write(change.into()), None).await.unwrap();
            self.model.paths.insert(path.into(), None);
        } else {
            let (naming, deal) = (Naming { path: Some(path.into()), ..Naming::default() }, self.store_content());
            catalog.apply_write(&catalog.begin_write(naming.into()), Some(deal)).await.unwrap();
            self.model.set_path(path, deal.size);
        }
    }

    /// Saves the entry of a killed `put` with a skewed clock. Another writer may change `path` or keep it first.
    async fn save_killed_put(&mut self, path: &str) {
        let (catalog, deal) = (self.open_command_catalog(), self.record_deal(self.model.deals.len() as u64 + 1));
        let old_size = self.model.paths.get(path).copied().flatten().filter(|&size| self.model.is_stored(size));
        let skew_ms = self.random.random_range(0..2) * DAY_MS;
        set_current_time_ms(get_current_time_ms() + skew_ms);
        let view = catalog.fetch_view().await.unwrap();
        let change = view.describe_upload(&deal, super::log::build_write(path).naming.unwrap()).await;
        let entry =
            self.fixture.delay_entry(&catalog, Write { guard: Some(view.get_guard()), ..change.into() }, None).await;
        set_current_time_ms(get_current_time_ms() - skew_ms);
        self.model.set_path(path, deal.size);
        self.advance_clock(1000);
        match (self.random.random_range(0..3), old_size) {
            (0, _) => self.write_entry(path).await,
            (1, Some(size)) if self.model.is_stored(size) => {
                self.fixture.publish_file(path, &self.model.get_last_deal(size)).await;
                self.model.set_path(path, size);
            }
            _ => {}
        }
        self.fixture.save_entry(entry).await;
    }

    /// Kills a gateway before or after its entry is saved. Another writer may change `path` before the restart.
    async fn kill_and_resume_upload(&mut self, path: &str) {
        let (catalog, deal) = (self.fixture.open_catalog(), self.store_content());
        let write = catalog.begin_write(super::log::build_write(path));
        let spooled = catalog.get_first_attempt(&write).await;
        if self.random.random() {
            catalog.apply_write(&write, Some(deal)).await.unwrap();
        }
        self.model.set_path(path, deal.size);
        self.advance_clock(1000);
        if self.random.random() {
            self.write_entry(path).await;
        }
        self.spool_backups.push((spooled.clone(), deal.size));
        self.resume_upload(spooled, deal.size).await;
    }

    async fn resume_upload(&self, stamped: LogEntry, size: u64) {
        let catalog = self.fixture.open_catalog();
        catalog.apply_write(&catalog.resume_write(stamped), Some(self.model.get_last_deal(size))).await.unwrap();
    }

    /// Saves the guarded entry of a killed `put` after a later write.
    async fn save_late_entry(&mut self, path: &str) {
        let (catalog, deal) = (self.fixture.open_catalog(), self.store_content());
        let guard = Some(catalog.fetch_view().await.unwrap().get_guard());
        self.model.versions.insert((deal.size, path.into()));
        let write = Write { guard, ..Naming { path: Some(path.into()), ..Naming::default() }.into() };
        self.write_entry(path).await;
        assert!(!catalog.apply_write(&catalog.begin_write(write), Some(deal)).await.unwrap());
    }

    async fn put_file_while_entry_is_unreachable(&mut self, path: &str) {
        self.write_entry(path).await;
        let entry_id = self.fixture.store.0.lock().entries.last().unwrap().leaves.entry.file_id;
        self.fixture.store.0.lock().unavailable_ids.insert(entry_id);
        self.put_file(path).await;
        assert!(self.fixture.describe_catalog().await.ends_with('!'));
        self.fixture.store.0.lock().unavailable_ids.clear();
    }

    async fn toggle_renewal_rule(&mut self) {
        let (catalog, name) = (self.open_command_catalog(), DIRECTORIES[self.random.random_range(0..2)]);
        let is_renewed = self.model.stopped_directories.remove(name);
        self.model.stopped_directories.extend((!is_renewed).then_some(name));
        let mut change = catalog.fetch_view().await.unwrap().copy_versions(name.as_bytes()).await;
        change.set_renewal(name.as_bytes(), is_renewed);
        catalog.queue_change(change);
        catalog.publish_changes().await.unwrap();
    }

    async fn rotate_key(&mut self) {
        let keyring = Keyring::from_seed(&self.random.random());
        self.open_command_catalog().rotate_key(&keyring).await.unwrap();
        self.fixture.account = AccountKey::new(keyring, Some(self.fixture.account.id));
    }

    async fn run_operation(&mut self) {
        let path = &self.choose_path();
        match self.random.random_range(0..18) {
            0..3 => self.put_file(path).await,
            3..8 => self.write_entry(path).await,
            8..10 => self.save_killed_put(path).await,
            10 => self.save_late_entry(path).await,
            11 => self.put_file_while_entry_is_unreachable(path).await,
            12 => self.toggle_renewal_rule().await,
            13 => self.rotate_key().await,
            14 => self.term_ms = TERM_DAY_COUNTS[self.random.random_range(0..3)] * DAY_MS,
            15..17 => self.kill_and_resume_upload(path).await,
            _ => {
                let backups = self.spool_backups.iter().filter(|(_, size)| self.model.is_stored(*size));
                let Some((stamped, size)) = backups.choose(&mut self.random).cloned() else { return };
                self.resume_upload(stamped, size).await;
            }
        }
    }

    /// Renews only what the catalog announces, so that an unannounced expiry shows as a loss.
    async fn renew_announced_items(&mut self) {
        let catalog = if self.random.random() { self.open_command_catalog() } else { self.fixture.open_catalog() };
        let (view, now_ms) = (catalog.fetch_view().await.unwrap(), get_current_time_ms());
        let (end_ms, rules) = (now_ms + compute_renewal_window_ms(self.term_ms), view.read_renewal_rules().await);
        let (mut files, mut change, mut has_new_deals) = (view.list_files(), Change::default(), false);
        while let Some(file) = files.read_file().await {
            let is_due = |deal: &ListedDeal| (now_ms + 1..=end_ms).contains(&deal.expires_at_ms);
            if file.get_latest_deal().is_some_and(is_due) && rules.is_renewed(&file) {
                change.append(view.describe_renewal(&self.record_deal(file.size)).await);
                has_new_deals = true;
            } else if file.deals.iter().any(is_due) && file.deals.len() > 1 {
                change.append(view.describe_renewal(&self.model.get_last_deal(file.size)).await);
            }
        }
        let mut terms = catalog.fetch_terms(end_ms, self.term_ms).await;
        assert!(terms.error.is_none(), "{:?}", terms.error);
        if change.is_empty() && terms.find_first_expiry(u64::MAX).is_none() {
            return;
        }
        catalog.renew_own_files(&mut terms, has_new_deals).await.unwrap();
        catalog.queue_change(change);
        catalog.publish_changes().await.unwrap();
    }

    async fn check_reader(&self, context: &str) {
        let (catalog, model) = (self.fixture.open_catalog(), &self.model);
        let view = catalog.fetch_view().await.unwrap();
        for (path, size) in &model.paths {
            let entry = view.find_entry(path.as_bytes()).await.filter(|it| !it.is_expired(get_current_time_ms()));
            let expected = size.filter(|&size| model.is_stored(size));
            assert_eq!(entry.map(|entry| entry.digest.size), expected, "{context}: content of {path}");
        }
        let rules = view.read_renewal_rules().await;
        for (&size, deals) in &model.deals {
            let context = format!("{context}: file {size}");
            if !model.is_stored(size) {
                continue;
            }
            let file = view.find_file(&deals[0].file_id).await.expect(&context);
            let paths = Vec::from_iter(file.versions.iter().map(|version| str::from_utf8(&version.path).unwrap()));
            assert_eq!(paths, model.list_paths(size), "{context}");
            assert_eq!(file.deals, Vec::from_iter(deals.iter().map(ListedDeal::from)), "{context}");
            assert_eq!(rules.is_renewed(&file), model.is_renewed(size), "{context}");
        }
        view.check_complete().expect(context);
    }
}

async fn run_scenario(seed: u64) {
    set_current_time_ms(1 << 41);
    let mut scenario = Scenario {
        fixture: Fixture::new(),
        model: Model::default(),
        random: StdRng::seed_from_u64(seed),
        term_ms: TERM_DAY_COUNTS[1] * DAY_MS,
        directory: tempfile::tempdir().unwrap(),
        spool_backups: Vec::new(),
    };

    scenario.advance_clock(0);
    scenario.put_file("land/first").await;
    for step_index in 0..STEP_COUNT {
        let context = format!("seed {seed}, step {step_index}");
        scenario.advance_clock(1000);
        // In a quiet account, no commit or file renewal extends the catalog by chance.
        if seed.is_multiple_of(2) || step_index < ACTIVE_STEP_COUNT {
            scenario.run_operation().await;
        } else if step_index == ACTIVE_STEP_COUNT {
            scenario.term_ms = TERM_DAY_COUNTS[0] * DAY_MS;
            scenario.advance_clock(0);
            scenario.rotate_key().await;
        }
        scenario.advance_clock(1000);
        scenario.renew_announced_items().await;
        let mut renewed_sizes = scenario.model.list_stored_sizes();
        renewed_sizes.retain(|&size| scenario.model.is_renewed(size));
        scenario.advance_clock(STEP_MS);
        assert!(renewed_sizes.iter().all(|&size| scenario.model.is_stored(size)), "{context}: a file has expired");
        scenario.check_reader(&context).await;
    }
}

#[tokio::test(start_paused = true)]
async fn paths_versions_and_deals_match_a_model_over_several_terms() {
    for seed in 0..4 {
        run_scenario(seed).await;
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "runs 40 seeds"]
async fn paths_versions_and_deals_match_a_model_for_many_seeds() {
    for seed in 4..44 {
        run_scenario(seed).await;
    }
}
