//! The native module of the Python package. `python/zinvault/_native.pyi` has its types.

mod client;
mod errors;
mod receipt;
mod runtime;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::client::Client;
    #[pymodule_export]
    use crate::errors::{NotFoundError, RefusedError, UnavailableError, VerificationError, ZinvaultError};
    #[pymodule_export]
    use crate::receipt::{Receipt, Verifier};
}
