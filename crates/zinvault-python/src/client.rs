//! Uploads and verified reads.

use std::io::Write;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use pyo3::exceptions::{PyIsADirectoryError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use zinvault_archive::{
    Archive, ArchiveError, ArchivePath, DEFAULT_RECEIPT_DIRECTORY, Decryption, PutOptions, PutProgress,
};
use zinvault_client::config::ClientConfig;
use zinvault_client::{AccountKey, ClientError, SetupError};
use zinvault_ledger::ids::FileId;

use crate::errors::{ZinvaultError, convert_error, convert_setup_error};
use crate::receipt::Receipt;
use crate::runtime::Runtime;

struct Session {
    client: Arc<zinvault_client::Client>,
    /// `None` if the configuration has no key.
    archive: Option<Archive>,
    put_options: PutOptions,
    runtime: Runtime,
}

impl Session {
    fn get_archive(&self) -> PyResult<&Archive> {
        self.archive.as_ref().ok_or_else(|| convert_setup_error(SetupError::MissingKey))
    }

    fn get_reader(&self) -> Option<Arc<AccountKey>> {
        self.archive.as_ref().map(|archive| archive.account.clone())
    }

    async fn put_file(
        &self,
        path: PathBuf,
        name: Option<&str>,
        encrypt: bool,
        quiet_period: Duration,
    ) -> PyResult<Receipt> {
        let (archive, mut options) = (self.get_archive()?, PutOptions { quiet_period, ..self.put_options.clone() });
        let name = name.map(|name| ArchivePath::new(name.as_bytes().into())).transpose();
        options.root_name = name.map_err(|error| PyValueError::new_err(format!("invalid name: {error}")))?;
        options.privacy.encrypts_all = encrypt;
        let (paths, (sender, reports)) = (vec![path], mpsc::channel());
        let store_file = async {
            archive.client.check_reachable().await?;
            archive.client.check_account_id(&archive.account).await?;
            archive.put_paths(&paths, &options, &PutProgress::default(), move |report| drop(sender.send(report))).await
        };
        let result = store_file.await;
        // A failure to list the file follows the report of its receipt.
        let files = Result::<Vec<_>, _>::from_iter(reports.try_iter().map(|report| report.result));
        let file = files.and_then(|mut files| result.and(files.pop().ok_or(ArchiveError::NoFiles { paths })));
        Ok(Receipt(file.map_err(convert_error)?.receipt))
    }
}

impl Drop for Session {
    /// A forked process leaks the client. Dropping it would wake its tasks, under locks that a thread of the parent may
    /// have held at the fork.
    fn drop(&mut self) {
        if self.runtime.is_inherited() {
            std::mem::forget((self.client.clone(), self.archive.take()));
        }
    }
}

fn parse_file_id(text: &str) -> PyResult<FileId> {
    text.parse().map_err(|_| PyValueError::new_err(format!("file_id {text:?} is not 64 hexadecimal digits")))
}

/// Talks to the operators directly, with the TOML file `config` of the command-line client. Threads may share it.
///
/// Receipts are also saved in `receipt_dir`. `timeout` is the seconds that a small file may wait for its receipt.
#[pyclass(frozen, module = "zinvault")]
pub struct Client(Mutex<Option<Arc<Session>>>);

impl Client {
    fn get_session(&self) -> PyResult<Arc<Session>> {
        let session = self.0.lock().unwrap_or_else(PoisonError::into_inner).clone();
        session.ok_or_else(|| ZinvaultError::new_err("the client is closed"))
    }
}

#[pymethods]
impl Client {
    #[new]
    #[pyo3(signature = (config, *, receipt_dir = DEFAULT_RECEIPT_DIRECTORY.into(), timeout = None))]
    fn new(python: Python, config: PathBuf, receipt_dir: PathBuf, timeout: Option<f64>) -> PyResult<Self> {
        let timeout = timeout.map(Duration::try_from_secs_f64).transpose();
        let timeout = timeout.map_err(|error| PyValueError::new_err(format!("invalid timeout: {error}")))?;
        // The process may change its working directory later.
        let (config, receipt_dir) = (std::path::absolute(config)?, std::path::absolute(receipt_dir)?);
        let (config, runtime) = (ClientConfig::read_file(&config).map_err(convert_setup_error)?, Runtime::start()?);
        let start_client = async { zinvault_client::Client::from_config(&config).map_err(convert_setup_error) };
        let client = runtime.run_future(python, start_client)?;
        let account = config.key_file.as_ref().map(|_| AccountKey::from_config(&config));
        let account = account.transpose().map_err(convert_setup_error)?;
        let archive = account.map(|account| Archive::new(client.clone(), account, &receipt_dir));
        let defaults = PutOptions::from_config(&config, client.network());
        let put_options = PutOptions { timeout: timeout.unwrap_or(defaults.timeout), ..defaults };
        Ok(Self(Mutex::new(Some(Arc::new(Session { client, archive, put_options, runtime })))))
    }

    /// Stores the file at `path` as `zinvault put --as NAME` does, and waits for its receipt.
    #[pyo3(signature = (path, *, name = None, encrypt = false))]
    fn put_file(&self, python: Python, path: PathBuf, name: Option<&str>, encrypt: bool) -> PyResult<Receipt> {
        if path.is_dir() {
            return Err(PyIsADirectoryError::new_err(format!("{path:?} is a directory")));
        }
        let session = self.get_session()?;
        session.runtime.run_future(python, session.put_file(path, name, encrypt, session.put_options.quiet_period))
    }

    /// Like `put_file`, through a temporary file that only this user can read.
    #[pyo3(signature = (content, *, name, encrypt = false))]
    fn put_bytes(&self, python: Python, content: &[u8], name: &str, encrypt: bool) -> PyResult<Receipt> {
        let mut file = tempfile::Builder::new().prefix("zinvault-").tempfile()?;
        python.detach(|| file.write_all(content))?;
        let session = self.get_session()?;
        session
            .runtime
            .run_future(python, session.put_file(file.path().to_owned(), Some(name), encrypt, Duration::ZERO))
    }

    /// Returns the id of the file that the account's catalog lists as `name`.
    fn find_file_id(&self, python: Python, name: &str) -> PyResult<String> {
        let session = self.get_session()?;
        let archive = session.get_archive()?;
        let find_entry = async {
            let view = archive.catalog()?.fetch_view().await?;
            let entry = view.find_entry(name.as_bytes()).await;
            view.check_complete()?;
            entry.ok_or_else(|| ArchiveError::UnknownPath { path: name.to_owned() })
        };
        let entry = session.runtime.run_future(python, async { find_entry.await.map_err(convert_error) })?;
        Ok(entry.digest.file_id.to_string())
    }

    /// Fetches the file's earliest receipt: the own account's if it has one, and otherwise any account's.
    fn get_receipt(&self, python: Python, file_id: &str) -> PyResult<Receipt> {
        let (session, file_id) = (self.get_session()?, parse_file_id(file_id)?);
        session.runtime.run_future(python, async {
            let account_id = session.get_reader().map(|account| account.id);
            let result = match session.client.get_receipt(file_id, account_id).await {
                Err(ClientError::NotFound { .. }) if account_id.is_some() => {
                    session.client.get_receipt(file_id, None).await
                }
                result => result,
            };
            result.map(Receipt).map_err(convert_error)
        })
    }

    /// Returns the verified bytes from `offset` on, at most `length`. The account's private files are decrypted.
    #[pyo3(signature = (file_id, *, offset = 0, length = None))]
    fn read_bytes(&self, python: Python, file_id: &str, offset: u64, length: Option<u64>) -> PyResult<Vec<u8>> {
        let (session, file_id) = (self.get_session()?, parse_file_id(file_id)?);
        session.runtime.run_future(python, async {
            let file = Decryption::AccountKey.open_file(&session.client, file_id, session.get_reader()).await;
            let segments =
                file.map_err(convert_error)?.0.read_range(offset..offset.saturating_add(length.unwrap_or(u64::MAX)));
            segments.map_ok(Vec::from).try_concat().await.map_err(convert_error)
        })
    }

    /// Like `read_bytes`, in bounded memory. `path` appears only when it is complete. Returns its size.
    fn download_file(&self, python: Python, file_id: &str, path: PathBuf) -> PyResult<u64> {
        let (session, file_id) = (self.get_session()?, parse_file_id(file_id)?);
        let download = zinvault_archive::download_file(&session.client, file_id, session.get_reader(), &path);
        session.runtime.run_future(python, async { download.await.map_err(convert_error) })
    }

    /// Stores the client's checkpoint, and stops its threads once the running calls have returned.
    fn close(&self, python: Python) -> PyResult<()> {
        let Some(session) = self.0.lock().unwrap_or_else(PoisonError::into_inner).take() else { return Ok(()) };
        session.runtime.run_future(python, session.client.save_checkpoint().map(Ok))
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, python: Python, _exception: &Bound<PyTuple>) -> PyResult<()> {
        self.close(python)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use zinvault_client::Network;
    use zinvault_ledger::crypto::Keyring;

    use super::*;

    #[test]
    fn only_the_process_that_has_created_a_session_drops_its_client() {
        let genesis_path =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../zinvault-catalog/tests/release-0.1.0/genesis.json");
        // Nothing drives it, so the client's tasks never run.
        let idle_runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let _context = idle_runtime.enter();
        for (process_id, released_count) in [(std::process::id(), 2), (0, 0)] {
            let network = Network::read_genesis_file(&genesis_path).unwrap();
            let client = zinvault_client::Client::start(network, &[], None).unwrap();
            let account = AccountKey::new(Keyring::from_seed(&[1; 32]), None);
            let session = Session {
                archive: Some(Archive::new(client.clone(), account, Path::new("receipts"))),
                put_options: PutOptions::from_config(&ClientConfig::default(), client.network()),
                client: client.clone(),
                runtime: Runtime::for_process(process_id),
            };
            let reference_count = Arc::strong_count(&client);
            drop(session);
            assert_eq!(reference_count - Arc::strong_count(&client), released_count);
        }
    }
}
