//! Offline verification.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::{PyBackedBytes, PyBackedStr};
use zinvault_archive::{hash_plaintext, read_receipt_file};
use zinvault_client::encryption::FileKey;
use zinvault_client::receipt::{self, MAX_RECEIPT_LENGTH, ReceiptForm, ReceiptVerifier};
use zinvault_client::{AccountKey, FileDigest, Network, read_checkpoint};

use crate::errors::{VerificationError, convert_error, convert_setup_error};

/// Verified evidence that a file is saved. Only a `Verifier` or a `Client` creates one.
#[pyclass(frozen, module = "zinvault")]
pub struct Receipt(pub receipt::Receipt);

fn convert_time(timestamp_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(timestamp_ms)
}

#[pymethods]
impl Receipt {
    /// The BLAKE3 hash of the stored bytes, in hexadecimal.
    #[getter]
    fn get_file_id(&self) -> String {
        self.0.entry().file_id.to_string()
    }

    #[getter]
    fn get_sha256(&self) -> String {
        self.0.entry().sha256.to_string()
    }

    #[getter]
    fn get_size(&self) -> u64 {
        self.0.entry().size
    }

    /// The account that paid.
    #[getter]
    fn get_account_id(&self) -> String {
        self.0.entry().account_id.to_string()
    }

    /// In credits.
    #[getter]
    fn get_price(&self) -> u64 {
        self.0.entry().price
    }

    /// The time of the deal's block, in UTC.
    #[getter]
    fn get_recorded_at(&self) -> SystemTime {
        convert_time(self.0.entry().recorded_at_ms)
    }

    /// The end of the paid term, in UTC.
    #[getter]
    fn get_expires_at(&self) -> SystemTime {
        convert_time(self.0.compute_expires_at_ms())
    }

    /// The block that records the last of the three copies.
    #[getter]
    fn get_block_height(&self) -> u64 {
        self.0.shared_proof().seal_block().height
    }

    #[getter]
    fn get_block_hash(&self) -> String {
        self.0.shared_proof().seal_block().hash.to_string()
    }

    /// The operators that sealed the three copies.
    #[getter]
    fn get_operator_ids(&self) -> Vec<String> {
        self.0.saved().seals.iter().map(|seal| seal.operator_id.to_string()).collect()
    }

    /// Returns the standalone receipt.
    fn to_json(&self) -> String {
        serde_json::json!(self.0.to_document(ReceiptForm::Standalone)).to_string()
    }

    /// Raises `VerificationError` unless the file at `path` is the receipt's, or one of its bundle.
    ///
    /// A private file's plaintext needs the text of its exported `file_key`, or the account's `key_file`.
    #[pyo3(signature = (path, *, file_key = None, key_file = None))]
    fn check_file(
        &self,
        python: Python,
        path: PathBuf,
        file_key: Option<&str>,
        key_file: Option<PathBuf>,
    ) -> PyResult<()> {
        let file_key = file_key.map(str::parse::<FileKey>).transpose();
        let file_key = file_key.map_err(|error| PyValueError::new_err(format!("invalid file_key: {error}")))?;
        let account = key_file.map(|it| AccountKey::read_file(&it, None)).transpose().map_err(convert_setup_error)?;
        python.detach(|| {
            let (file, expected) = (hash_plaintext(&path)?, FileDigest::from(self.0.entry()));
            let secrets = account.iter().flat_map(|account| account.list_secrets());
            let keys = Vec::from_iter(file_key.into_iter().chain(secrets.map(|secret| file.derive_key(&secret))));
            for candidate in self.0.get_bundle().map_or(std::slice::from_ref(&expected), |saved| &saved.bundle.files) {
                if file.digest == *candidate || file.is_stored_as(candidate, keys.clone())? {
                    return Ok(());
                }
            }
            let expected = self.0.get_bundle().map_or(expected.to_string(), |_| "a file of the bundle".into());
            let message = format!("{path:?} does not match the receipt: it has {}, expected {expected}", file.digest);
            Err(VerificationError::new_err(message))
        })
    }

    fn __repr__(&self) -> String {
        format!("<Receipt of file {} in block {}>", self.get_file_id(), self.get_block_height())
    }
}

#[derive(FromPyObject)]
enum JsonText {
    #[pyo3(annotation = "str")]
    Text(PyBackedStr),
    #[pyo3(annotation = "bytes")]
    Bytes(PyBackedBytes),
}

/// Verifies receipts offline. It trusts the founders in the `genesis` file, or the voters in a `checkpoint` file.
#[pyclass(frozen, module = "zinvault")]
pub struct Verifier(ReceiptVerifier);

#[pymethods]
impl Verifier {
    #[new]
    #[pyo3(signature = (genesis, *, checkpoint = None))]
    fn new(genesis: PathBuf, checkpoint: Option<PathBuf>) -> PyResult<Self> {
        let network = Network::read_genesis_file(&genesis).map_err(convert_setup_error)?;
        let Some(path) = checkpoint else { return Ok(Self(network.create_verifier())) };
        let voters = read_checkpoint(&path, &network).map_err(convert_setup_error)?;
        Ok(Self(ReceiptVerifier::new(voters, network.confirmation_depth())))
    }

    /// Checks every field of a standalone receipt, such as a gateway's response, or raises `VerificationError`.
    fn verify_json(&self, python: Python, receipt: JsonText) -> PyResult<Receipt> {
        let json = match &receipt {
            JsonText::Text(text) => text.as_bytes(),
            JsonText::Bytes(bytes) => bytes,
        };
        if json.len() > MAX_RECEIPT_LENGTH {
            let message = format!("the receipt has {} bytes, above the limit of {MAX_RECEIPT_LENGTH}", json.len());
            return Err(VerificationError::new_err(message));
        }
        python.detach(|| self.0.verify_json(json)).map(Receipt).map_err(convert_error)
    }

    /// Like `verify_json`, for a saved receipt. A compact one needs its `proofs` directory beside it.
    fn verify_file(&self, python: Python, path: PathBuf) -> PyResult<Receipt> {
        python.detach(|| read_receipt_file(&path, &self.0)).map(Receipt).map_err(convert_error)
    }
}
