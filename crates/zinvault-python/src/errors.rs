//! The package's exceptions.

use pyo3::exceptions::PyException;
use pyo3::{PyErr, Python, create_exception, prelude::*};
use zinvault_archive::ArchiveError;
use zinvault_client::ClientError;

create_exception!(zinvault, ZinvaultError, PyException, "The base of the package's exceptions.");
create_exception!(zinvault, VerificationError, ZinvaultError, "A receipt is invalid, or a file does not match it.");
create_exception!(zinvault, NotFoundError, ZinvaultError, "The archive or the catalog has no such file.");
create_exception!(zinvault, UnavailableError, ZinvaultError, "A later attempt may succeed, and pays nothing twice.");
create_exception!(zinvault, RefusedError, ZinvaultError, "The network refuses the request, for the reason in `code`.");

/// Converts an error of the configuration, or of a key, genesis or checkpoint file.
pub fn convert_setup_error(error: impl std::fmt::Display) -> PyErr {
    ZinvaultError::new_err(error.to_string())
}

pub fn convert_error(error: impl Into<ArchiveError>) -> PyErr {
    let error = error.into();
    let message = error.to_string();
    convert_cause(error, message)
}

fn convert_cause(error: ArchiveError, message: String) -> PyErr {
    match error {
        ArchiveError::Unpublished(cause) => convert_cause(*cause, message),
        ArchiveError::Receipt(_) => VerificationError::new_err(message),
        ArchiveError::Io { cause, .. } => std::io::Error::new(cause.kind(), message).into(),
        ArchiveError::Client(ClientError::NotFound { .. }) | ArchiveError::UnknownPath { .. } => {
            NotFoundError::new_err(message)
        }
        ArchiveError::Client(ClientError::Unavailable(_))
        | ArchiveError::Timeout { .. }
        | ArchiveError::UnverifiedName { .. } => UnavailableError::new_err(message),
        ArchiveError::Client(ClientError::Refused(refusal)) => Python::attach(|python| {
            let (error, code) = (RefusedError::new_err(message), serde_json::json!(refusal.code));
            error.value(python).setattr("code", code.as_str()).err().unwrap_or(error)
        }),
        _ => ZinvaultError::new_err(message),
    }
}
