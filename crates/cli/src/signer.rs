//! A private key, wherever it is kept.

use std::path::Path;

use anyhow::{Context, Result};
use trellis_keys::key_file;
use trellis_keys::token::{self, TokenKey};
use trellis_ledger::accounts::Mandate;
use trellis_ledger::trust::{Approval, SignedEdit};
use trellis_ledger::{Hash, PublicKey, SecretKey, Signature};

use crate::keyring::Keyring;

pub enum Signer {
    InMemory(Box<SecretKey>),
    OnToken { key: TokenKey, public: PublicKey },
}

impl Signer {
    /// `place` is a file that `trellis key new` or `trellis wallet new` wrote, or a `pkcs11:` URI.
    pub fn open(place: &str) -> Result<Signer> {
        if place.starts_with(token::SCHEME) {
            let key = TokenKey::log_in(place)?;
            return Ok(Signer::OnToken {
                public: key.public()?,
                key,
            });
        }
        let path = Path::new(place);
        if path.extension().is_none_or(|ending| ending != "json") {
            return Ok(key_file::read(path)?.into());
        }
        let name = path.file_stem().and_then(|name| name.to_str());
        let keyring = Keyring::new(path.with_file_name(""));
        Ok(keyring
            .unlock(name.context("the key's file has no name")?)?
            .into())
    }

    pub fn public(&self) -> PublicKey {
        match self {
            Signer::InMemory(key) => key.public(),
            Signer::OnToken { public, .. } => *public,
        }
    }

    pub fn sign(&self, digest: &Hash) -> Result<Signature> {
        match self {
            Signer::InMemory(key) => Ok(key.sign(digest)),
            Signer::OnToken { key, .. } => Ok(key.sign(digest)?),
        }
    }

    /// As an admin, lets `key` sign for `account`.
    pub fn mandate(
        &self,
        account: &PublicKey,
        name: String,
        serial: u32,
        key: PublicKey,
    ) -> Result<Mandate> {
        Ok(Mandate {
            signature: self.sign(&Mandate::digest(account, &name, serial, &key))?,
            admin: self.public(),
            name,
            serial,
            key,
        })
    }

    pub fn approve(&self, signed: SignedEdit) -> Result<SignedEdit> {
        let (signer, signature) = (self.public(), self.sign(&signed.edit.id())?);
        Ok(signed.with_approval(Approval { signer, signature }))
    }
}

impl From<SecretKey> for Signer {
    fn from(key: SecretKey) -> Signer {
        Signer::InMemory(key.into())
    }
}
