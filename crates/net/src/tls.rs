//! A port's certificate, which can be replaced while the port is served. Open connections keep the one that they began with.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use der::asn1::{AnyRef, GeneralizedTime, UtcTime};
use der::{Decode, Tag, Tagged};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

#[derive(Debug, thiserror::Error)]
#[error("cannot use {} for TLS: {cause}", file.display())]
pub struct TlsError {
    file: PathBuf,
    cause: String,
}

/// Its clones change with it.
#[derive(Clone, Debug)]
pub struct TlsCertificate {
    key: watch::Sender<Arc<CertifiedKey>>,
    expires_s: watch::Sender<u64>,
}

impl TlsCertificate {
    pub fn read(chain_file: &Path, key_file: &Path) -> Result<TlsCertificate, TlsError> {
        let (key, expires_s) = read(chain_file, key_file)?;
        Ok(TlsCertificate {
            key: watch::Sender::new(key.into()),
            expires_s: watch::Sender::new(expires_s),
        })
    }

    /// After an error it is as it was.
    pub fn reload(&self, chain_file: &Path, key_file: &Path) -> Result<(), TlsError> {
        let (key, expires_s) = read(chain_file, key_file)?;
        if expires_s < UnixTime::now().as_secs() {
            return Err(unusable(chain_file, "it has expired"));
        }
        self.key.send_replace(key.into());
        self.expires_s.send_replace(expires_s);
        Ok(())
    }

    /// When the first certificate of its chain to expire does so, in Unix time.
    pub fn expires_s(&self) -> watch::Receiver<u64> {
        self.expires_s.subscribe()
    }

    pub(crate) fn acceptor(&self, has_http2: bool) -> TlsAcceptor {
        let mut config = rustls::ServerConfig::builder_with_provider(cryptography().into())
            .with_safe_default_protocol_versions()
            .expect("ring has every version")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(self.clone()));
        config
            .alpn_protocols
            .extend(has_http2.then(|| b"h2".into()));
        config.alpn_protocols.push(b"http/1.1".into());
        Arc::new(config).into()
    }
}

impl ResolvesServerCert for TlsCertificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.key.borrow().clone())
    }
}

#[allow(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone"
)]
fn cryptography() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

fn unusable(file: &Path, cause: impl ToString) -> TlsError {
    TlsError {
        file: file.into(),
        cause: cause.to_string(),
    }
}

fn read(chain_file: &Path, key_file: &Path) -> Result<(CertifiedKey, u64), TlsError> {
    let chain = CertificateDer::pem_file_iter(chain_file).and_then(Iterator::collect);
    let chain: Vec<_> = chain.map_err(|error| unusable(chain_file, error))?;
    let expires_s = chain.iter().map(|it| not_after_s(it)).min().flatten();
    let expires_s = expires_s
        .ok_or_else(|| unusable(chain_file, "it is no chain of X.509 certificates in PEM"))?;
    let key = PrivateKeyDer::from_pem_file(key_file).map_err(|error| unusable(key_file, error))?;
    match CertifiedKey::from_der(chain, key, &cryptography()) {
        Ok(key) => Ok((key, expires_s)),
        Err(rustls::Error::InconsistentKeys(_)) => Err(unusable(
            chain_file,
            format!("it is not for the key in {}", key_file.display()),
        )),
        Err(error) => Err(unusable(chain_file, error)),
    }
}

/// By RFC 5280, section 4.1: the validity is the third sequence in the signed part, which comes first.
fn not_after_s(certificate: &[u8]) -> Option<u64> {
    let signed = *Vec::<AnyRef>::from_der(certificate).ok()?.first()?;
    let fields = signed.decode_as::<Vec<AnyRef>>().ok()?.into_iter();
    let validity = fields.filter(|it| it.tag() == Tag::Sequence).nth(2)?;
    let time = *validity.decode_as::<Vec<AnyRef>>().ok()?.get(1)?;
    let since_1970 = match time.tag() {
        Tag::UtcTime => time.decode_as::<UtcTime>().ok()?.to_unix_duration(),
        _ => time.decode_as::<GeneralizedTime>().ok()?.to_unix_duration(),
    };
    Some(since_1970.as_secs())
}
