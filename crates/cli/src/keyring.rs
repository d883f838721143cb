//! Wallet keys by name, each in a file that only its owner can read, and perhaps under a passphrase.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use argon2::{Algorithm, Argon2, Params, Version};
use chacha20poly1305::ChaCha20Poly1305;
use chacha20poly1305::aead::{Aead, KeyInit};
use serde::{Deserialize, Serialize};
use trellis_client::api::Address;
use trellis_ledger::{KeySet, SecretKey};
use trellis_node::key_file;

use crate::files;

/// Version 1 locks a seed with ChaCha20-Poly1305, under a key from Argon2id with 64 MiB, three passes and one lane.
const VERSION: u32 = 1;
const PASSPHRASE_VARIABLE: &str = "TRELLIS_PASSPHRASE";

#[derive(Serialize, Deserialize)]
struct KeyFile {
    version: u32,
    address: Address,
    /// In hexadecimal, and encrypted if there is a salt.
    seed: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    salt: Option<String>,
    /// When the key was made, in milliseconds since 1970.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    made_ms: Option<u64>,
}

pub struct Keyring(PathBuf);

impl Keyring {
    pub fn new(folder: PathBuf) -> Keyring {
        Keyring(folder)
    }

    pub fn create(&self, name: &str, with_passphrase: bool) -> Result<Address> {
        let (path, key) = (self.path(name)?, key_file::generate());
        ensure!(
            !path.exists() && self.joint(name)?.is_none(),
            "there is a key called {name} already, and none is ever overwritten; choose another name"
        );
        let (mut seed, mut salt) = (key.seed().to_vec(), None);
        if with_passphrase {
            let chosen = passphrase("Passphrase: ")?;
            ensure!(
                !chosen.is_empty(),
                "the passphrase is empty; choose one, or leave out --passphrase"
            );
            ensure!(
                chosen == passphrase("Again: ")?,
                "the two passphrases differ; try again"
            );
            // Each salt makes a key that locks one seed, so the nonce need not vary.
            let salt = salt.insert(hex::encode(rand::random::<[u8; 16]>()));
            seed = cipher(&chosen, salt)?
                .encrypt(&Default::default(), &*seed)
                .map_err(|error| anyhow!("{error}"))?;
        }
        let contents = KeyFile {
            version: VERSION,
            address: Address(key.public()),
            seed: hex::encode(seed),
            salt,
            made_ms: Some(crate::clock::now_ms()),
        };
        files::make_folder_durably(&self.0)?;
        let mut draft = tempfile::NamedTempFile::new_in(&self.0)?;
        writeln!(draft, "{}", serde_json::to_string_pretty(&contents)?)?;
        draft.as_file().sync_all()?;
        draft.persist_noclobber(&path)?;
        File::open(&self.0)?.sync_all()?;
        Ok(contents.address)
    }

    pub fn made_ms(&self, name: &str) -> Result<Option<u64>> {
        Ok(self.read(name)?.made_ms)
    }

    pub fn unlock(&self, name: &str) -> Result<SecretKey> {
        ensure!(
            self.joint(name)?.is_none(),
            "{name} is a joint address; pay from it with `trellis wallet draft pay`"
        );
        let (
            KeyFile {
                address,
                seed,
                salt,
                ..
            },
            path,
        ) = (self.read(name)?, self.path(name)?);
        let is_private = fs::metadata(&path)?.permissions().mode() & 0o077 == 0;
        ensure!(
            is_private,
            "other users can reach {0}; run `chmod 600 {0}`",
            path.display()
        );
        let mut seed = hex::decode(seed).unwrap_or_default();
        if let Some(salt) = salt {
            let opened = cipher(&passphrase(&format!("Passphrase for {name}: "))?, &salt)?
                .decrypt(&Default::default(), &*seed);
            seed = opened.map_err(|_| anyhow!("that is not the passphrase of {name}"))?;
        }
        let key = seed
            .try_into()
            .ok()
            .map(SecretKey::from_seed)
            .filter(|key| key.public() == address.0);
        key.with_context(|| format!("{} is damaged; restore it from a backup", path.display()))
    }

    /// Remembers the keys of a joint address. Spending from it takes all of their public halves.
    pub fn create_joint(&self, name: &str, keys: &KeySet) -> Result<()> {
        let is_free =
            !self.path(name)?.exists() && self.joint(name)?.is_none_or(|held| held == *keys);
        ensure!(is_free, "the name {name} is taken; choose another");
        files::make_folder_durably(&self.0)?;
        let text = serde_json::to_string_pretty(keys)? + "\n";
        files::write_durably(&self.joint_path(name)?, &text)
    }

    /// `None` unless this is the name of a joint address.
    pub fn joint(&self, name: &str) -> Result<Option<KeySet>> {
        let path = self.joint_path(name).ok().filter(|path| path.exists());
        path.map(|path| files::read_json(&path, "a set of keys"))
            .transpose()
    }

    fn joint_path(&self, name: &str) -> Result<PathBuf> {
        Ok(self.path(name)?.with_extension("joint"))
    }

    /// The address itself, or that of the key or the joint address with this name.
    pub fn resolve(&self, name_or_address: &str) -> Result<Address> {
        if looks_like_address(name_or_address) {
            Ok(name_or_address.parse()?)
        } else if let Some(keys) = self.joint(name_or_address)? {
            Ok(Address(keys.joint_address()))
        } else {
            Ok(self.read(name_or_address)?.address)
        }
    }

    pub fn list(&self) -> Result<Vec<(String, Address)>> {
        let files = fs::read_dir(&self.0).into_iter().flatten().flatten();
        let mut names: Vec<String> = files
            .filter_map(|file| {
                let name = file.file_name().into_string().ok()?;
                Some(
                    name.strip_suffix(".json")
                        .or(name.strip_suffix(".joint"))?
                        .into(),
                )
            })
            .collect();
        names.sort();
        names
            .into_iter()
            .map(|name| self.resolve(&name).map(|address| (name, address)))
            .collect()
    }

    fn read(&self, name: &str) -> Result<KeyFile> {
        let path = self.path(name)?;
        ensure!(
            path.exists(),
            "there is no key called {name} in {}; see `trellis wallet list`",
            self.0.display()
        );
        let file: KeyFile = files::read_json(&path, "a wallet's key")?;
        ensure!(
            file.version == VERSION,
            "{} has format {}, and this program reads {VERSION}; upgrade it",
            path.display(),
            file.version
        );
        Ok(file)
    }

    fn path(&self, name: &str) -> Result<PathBuf> {
        let is_plain = (1..=32).contains(&name.len())
            && name
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
        ensure!(
            is_plain && !looks_like_address(name),
            "{name:?} cannot name a key; use up to 32 letters, digits and hyphens, unlike an address"
        );
        Ok(self.0.join(format!("{name}.json")))
    }
}

fn looks_like_address(text: &str) -> bool {
    text.to_lowercase().starts_with("trl1")
}

fn passphrase(prompt: &str) -> Result<String> {
    let typed = || {
        rpassword::prompt_password(prompt)
            .with_context(|| format!("cannot ask for a passphrase; set {PASSPHRASE_VARIABLE}"))
    };
    std::env::var(PASSPHRASE_VARIABLE).or_else(|_| typed())
}

fn cipher(passphrase: &str, salt: &str) -> Result<ChaCha20Poly1305> {
    let (params, mut key) = (Params::new(64 * 1024, 3, 1, None)?, [0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, params).hash_password_into(
        passphrase.as_bytes(),
        salt.as_bytes(),
        &mut key,
    )?;
    Ok(ChaCha20Poly1305::new(&key.into()))
}
