//! A private key, wherever it is kept.

use std::path::Path;

use anyhow::{Context, Result};
use trellis_ledger::trust::{Approval, SignedEdit};
use trellis_ledger::{Hash, PublicKey, SecretKey, Signature};
use trellis_node::key_file;

use crate::wallet::Keyring;

pub struct Signer(SecretKey);

impl Signer {
    /// `place` is a file that `trellis key new` or `trellis wallet new` wrote.
    pub fn open(place: &str) -> Result<Signer> {
        let path = Path::new(place);
        if path.extension().is_none_or(|ending| ending != "json") {
            return Ok(Signer(key_file::read(path)?));
        }
        let name = path.file_stem().and_then(|name| name.to_str());
        let keyring = Keyring::new(path.with_file_name(""));
        Ok(keyring
            .unlock(name.context("the key's file has no name")?)?
            .into())
    }

    pub fn public(&self) -> PublicKey {
        self.0.public()
    }

    pub fn sign(&self, digest: &Hash) -> Result<Signature> {
        Ok(self.0.sign(digest))
    }

    pub fn approve(&self, signed: SignedEdit) -> Result<SignedEdit> {
        let (signer, signature) = (self.public(), self.sign(&signed.edit.id())?);
        Ok(signed.with_approval(Approval { signer, signature }))
    }
}

impl From<SecretKey> for Signer {
    fn from(key: SecretKey) -> Signer {
        Signer(key)
    }
}
