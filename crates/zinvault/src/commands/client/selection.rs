//! The files that an argument of `status`, `history`, `audit`, `withhold` or `reinstate` names.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Context, Result, bail};
use futures::{Stream, StreamExt};
use serde_json::{Value, json};
use zinvault_catalog::{Entry, View};
use zinvault_client::Client;
use zinvault_client::config::ClientConfig;
use zinvault_ledger::ids::FileId;

use super::read::resolve_file_id;
use super::report::{Reporter, describe_path, format_path, merge_fields};
use super::session::open_optional_catalog;
use crate::output::{Output, format_error};

#[derive(Clone)]
pub struct SelectedFile {
    pub file_id: FileId,
    /// `None` for a file that is named by its id.
    pub entry: Option<Entry>,
}

impl From<FileId> for SelectedFile {
    fn from(file_id: FileId) -> Self {
        Self { file_id, entry: None }
    }
}

impl From<Entry> for SelectedFile {
    fn from(entry: Entry) -> Self {
        Self { file_id: entry.digest.file_id, entry: Some(entry) }
    }
}

impl SelectedFile {
    /// Adds the file's path to the JSON `fields` and the `text` of a result.
    fn add_path(&self, (fields, text): (Value, String)) -> (Value, String) {
        let Some(path) = self.entry.as_ref().map(Entry::as_path) else { return (fields, text) };
        (merge_fields(fields, describe_path(path)), format!("{}\n{text}", format_path(path)))
    }
}

pub enum Selection {
    File(Box<SelectedFile>),
    /// The current files at and below `path`, which is empty for the whole catalog.
    Tree {
        view: View,
        path: Vec<u8>,
    },
}

impl Selection {
    /// Resolves a file id, or a file or directory of the catalog. `.` is the whole catalog.
    pub async fn resolve(client: &Client, config: &ClientConfig, source: &OsStr) -> Result<Self> {
        if source.to_string_lossy().parse::<FileId>().is_ok() {
            return Ok(Self::File(Box::new(resolve_file_id(client, config, source).await?.into())));
        }
        let message = format!("{source:?} is no file id of 64 hexadecimal digits");
        let catalog = open_optional_catalog(client, config)?;
        let catalog = catalog.with_context(|| format!("{message}, and a path needs the account's key_file"))?;
        let (view, source) = (catalog.fetch_view().await?, source.as_bytes());
        let paths = match source {
            b"." | b"./" => vec![&b""[..]],
            b"" | b"/" => Vec::new(),
            _ => [source].into_iter().chain(source.strip_prefix(b"./")).collect(),
        };
        for path in paths {
            let tree_path = path.strip_suffix(b"/").unwrap_or(path);
            let mut entries = view.list_tree(tree_path);
            match (entries.read_entry().await, entries.read_entry().await) {
                (None, _) => {}
                (Some(entry), None) if entry.path == path => {
                    view.check_complete()?;
                    return Ok(Self::File(Box::new(entry.into())));
                }
                _ => return Ok(Self::Tree { view, path: tree_path.to_vec() }),
            }
        }
        view.check_complete()?;
        bail!("{message}, and no path that `zinvault ls` lists")
    }

    /// Lists the files in the order of their paths, after `previous_path` if that is set.
    pub fn list_files(&self, previous_path: Option<&[u8]>) -> impl Stream<Item = SelectedFile> + use<> {
        let (view, path) = match self {
            Self::File(file) => {
                return futures::stream::iter(previous_path.is_none().then(|| (**file).clone())).left_stream();
            }
            Self::Tree { view, path } => (view, path),
        };
        let mut entries = view.list_tree(path);
        previous_path.iter().for_each(|path| entries.skip_past_path(path));
        let entries = futures::stream::unfold(entries, |mut it| async { Some((it.read_entry().await?, it)) });
        entries.filter(|entry| std::future::ready(!entry.is_directory_marker())).map(SelectedFile::from).right_stream()
    }

    /// Fails if [`Self::list_files`] may have left out a file so far.
    pub fn check_complete(&self) -> Result<()> {
        if let Self::Tree { view, .. } = self { Ok(view.check_complete()?) } else { Ok(()) }
    }

    /// Prints the JSON or the text that `describe_file` returns for each file, in order. In a tree, one file's failure
    /// stops no other.
    pub async fn print_results(
        &self,
        output: Output,
        max_concurrent_files: usize,
        describe_file: impl AsyncFn(FileId) -> Result<(Value, String)>,
    ) -> Result<()> {
        let (reporter, describe_file) = (Reporter::new(output), &describe_file);
        let results = self.list_files(None).map(|file| async move { (describe_file(file.file_id).await, file) });
        let mut results = std::pin::pin!(results.buffered(max_concurrent_files));
        while let Some((result, file)) = results.next().await {
            match (result, self, &file.entry) {
                (Err(error), Self::Tree { .. }, Some(entry)) => {
                    let subject = merge_fields(describe_path(entry.as_path()), json!({"file_id": file.file_id}));
                    reporter.report_failure(subject, format_path(entry.as_path()), format_error(&error));
                }
                (result, ..) => {
                    let (fields, text) = file.add_path(result?);
                    output.print_result(&fields, text)?;
                }
            }
        }
        self.check_complete()?;
        reporter.check_no_failures()
    }
}
