//! How a gateway knows which firm it is talking to, with no directory but the trust map.
//!
//! The map names each firm's admin key. That key signs a certificate for the firm's gateway, and the gateway signs each
//! request and each reply. So a URL need not be trusted, and rotating the admin key revokes every certificate.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use trellis_ledger::trust::TrustMap;
use trellis_ledger::{Domain, Hash, PublicKey, SecretKey, Signature};

use crate::books::Books;
use crate::clock::now_ms;
use crate::config::read_file;
use crate::error::SetupError;
use crate::firm_name::sponsor_of;
use crate::keys::Keys;

const CERTIFICATE: Domain = Domain::new("trellis/gateway-certificate");
const MESSAGE: Domain = Domain::new("trellis/gateway-message");
/// How far a message's time may be from ours. It limits how long a copy can be replayed.
pub const MAX_AGE_MS: u64 = 60_000;
/// A sponsor can certify any number of names.
const MOST_VERIFIED: usize = 4_096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub firm: String,
    pub gateway_key: PublicKey,
    pub expires_ms: u64,
    pub signature: Signature,
}

impl Certificate {
    /// What the firm's admin key signs.
    pub fn digest(network: &Hash, firm: &str, gateway_key: PublicKey, expires_ms: u64) -> Hash {
        CERTIFICATE.hash_of(&(network, firm, gateway_key, expires_ms))
    }

    #[cfg(test)]
    fn sign(
        network: &Hash,
        firm: &str,
        gateway_key: PublicKey,
        expires_ms: u64,
        admin: &SecretKey,
    ) -> Certificate {
        let signature = admin.sign(&Certificate::digest(network, firm, gateway_key, expires_ms));
        Certificate {
            firm: firm.into(),
            gateway_key,
            expires_ms,
            signature,
        }
    }

    /// With the keys of the seed that it is for.
    fn read(path: &Path, books: &Books) -> Result<(Certificate, Arc<Keys>), SetupError> {
        let certificate: Certificate = serde_json::from_slice(&read_file(path)?)
            .map_err(|error| SetupError::file(path, error))?;
        let mut seeds = books.seeds().all().into_iter();
        let keys = seeds.find(|keys| keys.identity().public() == certificate.gateway_key);
        let Some(keys) = keys.filter(|_| certificate.firm == books.firm()) else {
            return Err(SetupError::file(
                path,
                format!(
                    "it is for another firm or another seed. If the seed has been changed, put {} back; otherwise see `trellis gateway certify`",
                    books.seeds().next_file().display()
                ),
            ));
        };
        Ok((certificate, keys))
    }

    pub(crate) fn check(
        &self,
        network: &Hash,
        map: &TrustMap,
        now_ms: u64,
    ) -> Result<(), Impostor> {
        let admin = map.firm(sponsor_of(&self.firm));
        let admin = admin.ok_or(Impostor::NoMember)?.admin;
        let digest = Certificate::digest(network, &self.firm, self.gateway_key, self.expires_ms);
        if !admin.verifies(&digest, &self.signature) {
            Err(Impostor::NotCertified)
        } else if self.expires_ms < now_ms {
            Err(Impostor::Expired)
        } else {
            Ok(())
        }
    }
}

/// Why a message is not taken to be from the firm that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Impostor {
    #[error("the certificate's firm, or its sponsor, is not in the trust map")]
    NoMember,
    #[error("the certificate is not signed by the admin key that the trust map has for its firm")]
    NotCertified,
    #[error("the certificate has expired")]
    Expired,
    #[error("the message is not signed by the certified key, or is meant for another")]
    BadSignature,
    #[error("the certified key is not on the firm's card")]
    NotOnCard,
    #[error("the message is more than a minute old or early; check both clocks")]
    Stale,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub certificate: Certificate,
    pub sent_ms: u64,
    /// In JSON.
    pub message: String,
    pub signature: Signature,
}

/// What a signature is good for, so that it cannot be used for anything else.
#[derive(Clone, Copy, borsh::BorshSerialize)]
pub enum Context<'a> {
    RequestTo(&'a str),
    /// The request with that signature.
    ReplyTo(Signature),
    /// What that firm may keep, and show to others.
    StatementFor(&'a str),
}

pub struct Identity {
    network: Hash,
    key: SecretKey,
    firm: String,
    certificate: RwLock<Certificate>,
    /// The last that each firm has shown and that was found true, with the admin key that signed it.
    verified: RwLock<HashMap<String, (PublicKey, Certificate)>>,
}

impl Identity {
    /// The gateway deals with partners under the seed that its certificate is for, whose keys this also returns.
    pub fn read(path: &Path, books: &Books) -> Result<(Arc<Identity>, Arc<Keys>), SetupError> {
        let (certificate, keys) = Certificate::read(path, books)?;
        let identity = Identity::new(books.network(), keys.identity().clone(), certificate);
        // Only a warning: the books may be behind a change of the admin key.
        if let Err(why) = identity.check(books) {
            tracing::warn!(%why, "partners will refuse this gateway");
        }
        Ok((identity.into(), keys))
    }

    /// Takes another certificate for the same key, if partners would believe it.
    pub fn renew(&self, path: &Path, books: &Books) -> Result<(), SetupError> {
        let (certificate, _) = Certificate::read(path, books)?;
        if certificate.gateway_key != self.key.public() {
            return Err(SetupError::file(
                path,
                "it is for another seed, which takes a restart",
            ));
        }
        let checked = certificate.check(&self.network, books.roster().map(), now_ms());
        checked.map_err(|why| SetupError::file(path, why))?;
        *self.certificate.write() = certificate;
        Ok(())
    }

    fn new(network: Hash, key: SecretKey, certificate: Certificate) -> Identity {
        Identity {
            network,
            key,
            firm: certificate.firm.clone(),
            certificate: certificate.into(),
            verified: RwLock::default(),
        }
    }

    /// Whether partners would believe its certificate now.
    pub fn check(&self, books: &Books) -> Result<(), Impostor> {
        (self.certificate.read()).check(&self.network, books.roster().map(), now_ms())
    }

    pub fn firm(&self) -> &str {
        &self.firm
    }

    pub fn expires_ms(&self) -> u64 {
        self.certificate.read().expires_ms
    }

    pub fn seal(&self, context: Context, message: &impl Serialize, now_ms: u64) -> Envelope {
        let message = serde_json::to_string(message).expect("a message has only strings for keys");
        let signature = self
            .key
            .sign(&self.digest(self.firm(), context, now_ms, &message));
        Envelope {
            certificate: self.certificate.read().clone(),
            sent_ms: now_ms,
            message,
            signature,
        }
    }

    /// Whether the envelope is from the firm that its certificate names.
    pub fn verify(
        &self,
        envelope: &Envelope,
        context: Context,
        map: &TrustMap,
        now_ms: u64,
    ) -> Result<(), Impostor> {
        let Envelope {
            certificate,
            sent_ms,
            message,
            signature,
        } = envelope;
        self.check_partners(certificate, map, now_ms)?;
        if !certificate.gateway_key.verifies(
            &self.digest(&certificate.firm, context, *sent_ms, message),
            signature,
        ) {
            Err(Impostor::BadSignature)
        } else if sent_ms.abs_diff(now_ms) > MAX_AGE_MS {
            Err(Impostor::Stale)
        } else {
            Ok(())
        }
    }

    fn check_partners(
        &self,
        certificate: &Certificate,
        map: &TrustMap,
        now_ms: u64,
    ) -> Result<(), Impostor> {
        let admin = map
            .firm(sponsor_of(&certificate.firm))
            .ok_or(Impostor::NoMember)?
            .admin;
        let is_known = (self.verified.read().get(&certificate.firm))
            .is_some_and(|it| (it.0, &it.1) == (admin, certificate));
        if !is_known || certificate.expires_ms < now_ms {
            certificate.check(&self.network, map, now_ms)?;
            let mut verified = self.verified.write();
            if verified.len() >= MOST_VERIFIED {
                verified.clear();
            }
            verified.insert(certificate.firm.clone(), (admin, certificate.clone()));
        }
        Ok(())
    }

    fn digest(&self, from: &str, context: Context, sent_ms: u64, message: &str) -> Hash {
        MESSAGE.hash_of(&(self.network, from, context, sent_ms, message))
    }
}

#[cfg(test)]
mod tests {
    use trellis_ledger::trust::{Firm, NamedQuorumSet};

    use super::*;

    const NOW: u64 = 1_000_000;

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_seed([seed; 32])
    }

    /// Its gateway's key is 9.
    fn identity(firm: &str, admin: u8, expires_ms: u64) -> Identity {
        let certificate = Certificate::sign(
            &Hash::default(),
            firm,
            key(9).public(),
            expires_ms,
            &key(admin),
        );
        Identity::new(Hash::default(), key(9), certificate)
    }

    #[test]
    fn only_a_gateway_that_the_trust_map_vouches_for_is_believed() {
        let firm = |name: &str, admin| Firm {
            name: name.into(),
            admin: key(admin).public(),
            trusts: NamedQuorumSet::of_firms(1, [name]),
            nodes: Vec::new(),
        };
        let map = TrustMap {
            firms: vec![firm("north", 1), firm("east", 2)],
        };
        let (east, to_east) = (identity("east", 2, NOW), Context::RequestTo("east"));
        let verdict = |envelope: &Envelope| east.verify(envelope, to_east, &map, NOW).err();
        let north = identity("north", 1, NOW);
        let honest = north.seal(to_east, &"hello", NOW);

        assert_eq!(verdict(&honest), None);
        for (envelope, expected) in [
            (
                identity("west", 1, NOW).seal(to_east, &"hello", NOW),
                Impostor::NoMember,
            ),
            (
                identity("north", 2, NOW).seal(to_east, &"hello", NOW),
                Impostor::NotCertified,
            ),
            (
                identity("north", 1, NOW - 1).seal(to_east, &"hello", NOW),
                Impostor::Expired,
            ),
            (
                north.seal(Context::RequestTo("south"), &"hello", NOW),
                Impostor::BadSignature,
            ),
            (
                north.seal(Context::ReplyTo(honest.signature), &"hello", NOW),
                Impostor::BadSignature,
            ),
            (
                Envelope {
                    message: "\"other\"".into(),
                    ..honest.clone()
                },
                Impostor::BadSignature,
            ),
            (
                Envelope {
                    certificate: east.certificate.read().clone(),
                    ..honest.clone()
                },
                Impostor::BadSignature,
            ),
            (
                north.seal(to_east, &"hello", NOW - MAX_AGE_MS - 1),
                Impostor::Stale,
            ),
        ] {
            assert_eq!(verdict(&envelope), Some(expected));
        }
        // Nor does a certificate that it has believed before outlast its time, or its admin's key.
        assert_eq!(
            east.verify(&honest, to_east, &map, NOW + 1),
            Err(Impostor::Expired)
        );
        let rotated = TrustMap {
            firms: vec![firm("north", 3)],
        };
        assert_eq!(
            east.verify(&honest, to_east, &rotated, NOW),
            Err(Impostor::NotCertified)
        );
    }
}
