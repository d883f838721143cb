//! One self-signed certificate for all gateways and back ends. Its key is fixed, so every host makes one that the others trust.

use std::path::Path;
use std::sync::Arc;

use rcgen::{Certificate, CertificateParams, KeyPair};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::TlsAcceptor;
use trellis_sim::network::test_key;

pub const CERTIFICATE_FILE: &str = "tls.crt";
pub const KEY_FILE: &str = "tls.key";
/// RFC 8410: what comes before an Ed25519 seed in PKCS #8.
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub struct Tls {
    key: KeyPair,
    certificate: Certificate,
}

impl Tls {
    /// For loopback and these hosts.
    pub fn new(hosts: impl Iterator<Item = String>) -> anyhow::Result<Tls> {
        let key = KeyPair::try_from([PKCS8_PREFIX, &test_key("tls").seed()].concat())?;
        let names = Vec::from_iter(hosts.chain(["127.0.0.1".into()]));
        let certificate = CertificateParams::new(names)?.self_signed(&key)?;
        Ok(Tls { key, certificate })
    }

    pub fn write(&self, folder: &Path) -> std::io::Result<()> {
        std::fs::write(folder.join(CERTIFICATE_FILE), self.certificate.pem())?;
        std::fs::write(folder.join(KEY_FILE), self.key.serialize_pem())
    }

    pub fn client(&self) -> anyhow::Result<ClientConfig> {
        let mut roots = RootCertStore::empty();
        roots.add(self.certificate.der().clone())?;
        Ok(ClientConfig::builder_with_provider(cryptography())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth())
    }

    pub fn acceptor(&self) -> anyhow::Result<TlsAcceptor> {
        let key = PrivatePkcs8KeyDer::from(self.key.serialize_der());
        let config = ServerConfig::builder_with_provider(cryptography())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(vec![self.certificate.der().clone()], key.into())?;
        Ok(Arc::new(config).into())
    }
}

#[allow(deprecated, reason = "it is what gateways use")]
fn cryptography() -> Arc<CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}
