//! What each token has spent, and the append log that keeps it.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::oneshot;
use zinvault_client::time::{format_timestamp, get_current_time_ms};
use zinvault_fs::append_log::{Integrity, LogWriter, scan_log};
use zinvault_ledger::ids::Credits;
use zinvault_ledger::{Hash, codec};

/// The log is rewritten once it is this much longer than twice its last rewrite.
const MIN_GROWTH_BYTES: u64 = 1 << 20;

/// One calendar month of one token.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct Period {
    token_id: String,
    /// `YYYY-MM` in UTC.
    pub month: String,
}

fn format_month(time_ms: u64) -> String {
    format_timestamp(time_ms)[.."YYYY-MM".len()].to_owned()
}

impl Period {
    pub fn new(token_id: &str, time_ms: u64) -> Self {
        Self { token_id: token_id.to_owned(), month: format_month(time_ms) }
    }
}

/// The maximum price of one request.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Hold {
    pub period: Period,
    pub amount: Credits,
    pub time_ms: u64,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum Entry {
    /// `key` identifies the request's spool record.
    Held { key: Hash, hold: Hold },
    /// Ends the hold with `key`, if there is one, and adds `amount` to what is spent.
    Spent { key: Option<Hash>, period: Period, amount: i128 },
}

/// The state that the log's entries give.
#[derive(Default)]
pub(super) struct Usage {
    pub settled: HashMap<Period, Credits>,
    pub holds: HashMap<Hash, Hold>,
}

pub(super) fn get_path(data_directory: &Path) -> PathBuf {
    data_directory.join("budgets.log")
}

pub(super) fn add_amount(totals: &mut HashMap<Period, Credits>, period: &Period, amount: i128) {
    let total = totals.entry(period.clone()).or_default();
    *total = (i128::from(*total) + amount).clamp(0, Credits::MAX.into()) as Credits;
}

impl Usage {
    /// A missing file is empty.
    pub fn read_file(path: &Path) -> io::Result<(Self, Integrity)> {
        let scan = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok((Self::default(), Integrity::Intact)),
            result => scan_log(path, &result?)?,
        };
        let mut usage = Self::default();
        for record in scan.records {
            usage.apply_entry(codec::decode(&record.payload, record.payload.len()).map_err(io::Error::other)?);
        }
        Ok((usage, scan.integrity))
    }

    fn apply_entry(&mut self, entry: Entry) {
        match entry {
            Entry::Held { key, hold } => drop(self.holds.insert(key, hold)),
            Entry::Spent { key, period, amount } => {
                key.and_then(|key| self.holds.remove(&key));
                add_amount(&mut self.settled, &period, amount);
            }
        }
    }

    /// Includes the holds.
    pub fn get_spent(&self, period: &Period) -> Credits {
        let holds = self.holds.values().filter(|hold| hold.period == *period).map(|hold| hold.amount);
        holds.chain(self.settled.get(period).copied()).fold(0, Credits::saturating_add)
    }
}

/// An entry, with the channel that reports it durable.
pub(super) type Append = (Entry, oneshot::Sender<io::Result<()>>);

pub(super) struct BudgetLog {
    pub path: PathBuf,
    pub usage: Usage,
    /// `None` before the first write and after a failed one. The number is the length at which it is rewritten.
    open_log: Option<(File, LogWriter, u64)>,
}

impl BudgetLog {
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        let path = get_path(data_directory);
        let (usage, integrity) = Usage::read_file(&path)?;
        integrity.log_fault(&path);
        Ok(Self { path, usage, open_log: None })
    }

    /// Appends with one sync for each group. Runs until the channel closes.
    pub fn write_groups(mut self, receiver: &Receiver<Append>) {
        for first_append in receiver {
            let (entries, senders): (Vec<_>, Vec<_>) = std::iter::once(first_append).chain(receiver.try_iter()).unzip();
            let result = self.write_entries(entries);
            if let Err(error) = &result {
                tracing::error!(%error, path = %self.path.display(), "cannot record what tokens have spent");
            }
            for sender in senders {
                let _ = sender.send(result.as_ref().copied().map_err(|error| io::Error::other(error.to_string())));
            }
        }
    }

    /// After a failure, the next call writes `entries` too.
    fn write_entries(&mut self, entries: Vec<Entry>) -> io::Result<()> {
        let payloads = Vec::from_iter(entries.iter().map(codec::encode));
        entries.into_iter().for_each(|entry| self.usage.apply_entry(entry));
        self.open_log = Some(match self.open_log.take().filter(|(_, writer, limit)| writer.length() < *limit) {
            Some((file, mut writer, max_length)) => {
                writer.append_records(&file, payloads.into_iter().map(Into::into))?;
                zinvault_fs::sync_data(&file).map(|()| (file, writer, max_length))?
            }
            None => self.rewrite_log()?,
        });
        Ok(())
    }

    fn rewrite_log(&mut self) -> io::Result<(File, LogWriter, u64)> {
        let Usage { settled, holds } = &mut self.usage;
        // The previous month stays, in case the clock is set back.
        let first_month = format_month(get_current_time_ms().saturating_sub(31 * 24 * 3600 * 1000));
        settled.retain(|period, _| period.month >= first_month);
        let totals = settled.iter().map(|(period, &total)| Entry::Spent {
            key: None,
            period: period.clone(),
            amount: total.into(),
        });
        let entries = totals.chain(holds.iter().map(|(&key, hold)| Entry::Held { key, hold: hold.clone() }));
        let writer = LogWriter::replace_log(&self.path, entries.map(|entry| codec::encode(&entry).into()))?;
        let max_length = 2 * writer.length() + MIN_GROWTH_BYTES;
        Ok((File::options().write(true).open(&self.path)?, writer, max_length))
    }
}
