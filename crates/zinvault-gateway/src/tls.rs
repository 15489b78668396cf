//! TLS from a certificate file and a key file.

use std::sync::Arc;

use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};
use zinvault_client::config::TlsConfig;

use crate::GatewayError;

/// Reads both PEM files, and checks that the key is that of the first certificate.
pub(crate) fn build_acceptor(
    TlsConfig { certificate_file, key_file }: &TlsConfig,
) -> Result<TlsAcceptor, GatewayError> {
    let to_certificate_error = |cause| GatewayError::Tls { path: certificate_file.clone(), cause };
    let to_key_error = |cause| GatewayError::Tls { path: key_file.clone(), cause };
    let text =
        zinvault_fs::read_text_file(certificate_file).map_err(|error| to_certificate_error(error.to_string()))?;
    let chain = CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>().unwrap_or_default();
    if chain.is_empty() {
        return Err(to_certificate_error("it is not a chain of certificates in PEM format".into()));
    }
    let text = zinvault_fs::read_text_file(key_file).map_err(|error| to_key_error(error.to_string()))?;
    // The parser's own message may quote the key.
    let key = PrivateKeyDer::from_pem_slice(text.as_bytes())
        .map_err(|_| to_key_error("it is not an unencrypted private key in PEM format".into()))?;
    #[allow(deprecated, reason = "the provider with post-quantum key exchange needs the large C library aws-lc")]
    let provider = Arc::new(crypto::ring::default_provider());
    let config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| {
            to_key_error(format!("it is not the key of the first certificate in {certificate_file:?}: {error}"))
        })?;
    Ok(Arc::new(config).into())
}
