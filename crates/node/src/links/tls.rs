//! TLS 1.3 in which each side's whole identity is its node key, sent raw (RFC 7250).
//!
//! A handshake accepts any key that its sender proves to hold. Whether that key is welcome is decided right after,
//! where a refusal can say why.

use std::sync::Arc;

use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{
    CertificateDer, PrivateKeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use trellis_ledger::{PublicKey, SecretKey};

/// The DER that comes before an Ed25519 key's 32 bytes (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The application protocol (RFC 7301) of nodes that can unpack. An older node names none, and links all the same.
pub(super) const PACKING: &[u8] = b"trellis-lz4";

/// Using the node's key here is safe: all else that it signs is 32 bytes long, and what TLS signs never is.
pub(super) fn endpoints(key: &SecretKey) -> Result<(TlsConnector, TlsAcceptor), Error> {
    // ring has no post-quantum key exchange, but builds anywhere in seconds. All on a link is shared with every member.
    #[allow(deprecated)]
    let mut provider = ring::default_provider();
    provider.cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    // Left to itself it would pick P-384, which made handshakes four times as costly.
    provider.kx_groups = vec![ring::kx_group::X25519];
    let private = PrivateKeyDer::Pkcs8([PRIVATE_PREFIX, &key.seed()].concat().into());
    let public = CertificateDer::from([PUBLIC_PREFIX, &key.public().0].concat());
    let identity = Arc::new(CertifiedKey::new(
        vec![public],
        provider.key_provider.load_private_key(private)?,
    ));
    let verifier = Arc::new(AnyProvenKey(provider.signature_verification_algorithms));
    let provider = Arc::new(provider);

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
            identity.clone(),
        )));
    client.resumption = rustls::client::Resumption::disabled();
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
    server.send_tls13_tickets = 0;
    client.alpn_protocols = vec![PACKING.into()];
    server.alpn_protocols = vec![PACKING.into()];
    Ok((Arc::new(client).into(), Arc::new(server).into()))
}

/// The key that the other side of a finished handshake proved.
pub(super) fn peer_key(connection: &CommonState) -> Option<PublicKey> {
    let der = connection.peer_certificates()?.first()?;
    Some(PublicKey(der.strip_prefix(PUBLIC_PREFIX)?.try_into().ok()?))
}

#[derive(Debug)]
struct AnyProvenKey(WebPkiSupportedAlgorithms);

/// The half of a verifier that is the same for both sides.
macro_rules! verifies_raw_keys {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(
                message,
                &SubjectPublicKeyInfoDer::from(&key[..]),
                signature,
                &self.0,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for AnyProvenKey {
    verifies_raw_keys!();

    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for AnyProvenKey {
    verifies_raw_keys!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }
}
