//! Telling an edit of `gateway.toml` from an older copy of it.
//!
//! Deleting the newest token gives the very text that the file had before, so the text alone cannot tell. The gateway
//! therefore raises the file's `revision` with each edit that it records, and the log remembers the files that it has had.

use std::collections::BTreeMap;

use serde_json::json;
use trellis_books::records::{Grant, Policy, Rules};
use trellis_books::{Id, Money};
use trellis_ledger::{Hash, encode};

use super::dealing::{self, name};
use super::numbering::Numbering;
use crate::config::{Config, Fingerprint, Token};
use crate::error::SetupError;
use crate::keys::Keys;
use crate::model::Amounts;
use crate::money::Assets;

/// They take 8 KiB of an append. The first day's is always among them.
const MOST_REMEMBERED: usize = 1_024;
const MOST_BYTES: usize = 60 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    InForce,
    Edited,
    /// It changes nothing in the log.
    Older,
    /// It may be an older file or an edit, so the operator must say.
    Unclear,
}

/// The tokens, rules and partners of one `gateway.toml`.
pub struct File<'a> {
    pub config: &'a Config,
    pub keys: &'a Keys,
}

impl File<'_> {
    pub fn standing(&self, recorded: Option<&Policy>, assets: &Assets) -> Standing {
        let Some(recorded) = recorded else {
            return Standing::Edited;
        };
        let revision = self.revision(Some(recorded));
        let is_known = recorded.files.contains(&self.fingerprint(revision));
        let is_newer = self.config.modified_ms > recorded.modified_ms
            || self.config.replaces == Some(recorded.digest);
        let only_removes = || {
            let asked = self.policy(revision, Some(recorded), assets);
            asked.is_ok_and(|it| it.is_within(recorded))
        };
        use std::cmp::Ordering::{Equal, Greater, Less};
        match (revision.cmp(&recorded.revision), is_known) {
            _ if recorded.digest == self.digest() => Standing::InForce,
            (Greater, _) | (Equal, false) => Standing::Edited,
            // The number says nothing if a tool puts it back, or the gateway cannot raise it.
            _ if is_newer && only_removes() => Standing::Edited,
            (Equal, true) if is_newer => Standing::Unclear,
            (Less, false) => Standing::Unclear,
            (_, true) => Standing::Older,
        }
    }

    /// It fails for a file that an operator must mend.
    pub fn checked_standing(
        &self,
        recorded: Option<&Policy>,
        assets: &Assets,
    ) -> Result<Standing, SetupError> {
        let drops_rules =
            self.config.compliance.is_none() && recorded.is_some_and(|it| it.rules.is_some());
        match self.standing(recorded, assets) {
            Standing::Unclear => Err(SetupError::file(
                &self.config.path,
                format!(
                    "it may be an older file than the one whose tokens, rules and partners are in force. Use the newest, or set \
                     `revision = {}` if this one is meant to replace it",
                    recorded.map_or(0, |it| it.revision) + 1
                ),
            )),
            Standing::Edited if drops_rules => Err(SetupError::RulesRemoved),
            Standing::Edited => self.check_names(recorded).and(Ok(Standing::Edited)),
            standing => Ok(standing),
        }
    }

    /// Under a new name, a token could allow its own held payments, and its daily limits would begin again.
    fn check_names(&self, recorded: Option<&Policy>) -> Result<(), SetupError> {
        let grants = || recorded.iter().flat_map(|it| &it.tokens);
        for Token { name, sha256, .. } in &self.config.tokens {
            let hash = hash_of_token(self.keys, *sha256);
            let names = Vec::from_iter(
                grants()
                    .filter(|it| it.1.hash == hash)
                    .map(|it| it.0.as_str()),
            );
            if let Some(old) = names.first().filter(|_| !names.contains(&name.as_str())) {
                let why = format!(
                    "the token {name} has the secret of {old}; a token cannot be renamed, so make a new one"
                );
                return Err(SetupError::file(&self.config.path, why));
            }
        }
        Ok(())
    }

    /// The file's own, or the log's if that has an edit which the file names.
    fn revision(&self, recorded: Option<&Policy>) -> u64 {
        let is_own = |it: &&Policy| {
            (self.config.recording).contains(&fingerprint(self.keys, it.digest, it.revision))
        };
        let own = recorded.filter(is_own).map_or(0, |it| it.revision);
        own.max(self.config.revision)
    }

    /// What to record in the place of `recorded`. It has the next revision if the file can be given that.
    pub fn propose(
        &self,
        recorded: Option<&Policy>,
        assets: &Assets,
        numbering: &mut Numbering,
    ) -> Result<Policy, SetupError> {
        let (own, last) = (self.config.revision, recorded.map_or(0, |it| it.revision));
        let numbered = self.policy(last + 1, recorded, assets)?;
        match own <= last && numbering.note_edit(self.fingerprint(last + 1)) {
            true => Ok(numbered),
            false => self.policy(own.max(last), recorded, assets),
        }
    }

    pub fn too_large(&self) -> SetupError {
        let why = "its tokens, rules and partners take over 60 KiB; delete some tokens";
        SetupError::file(&self.config.path, why)
    }

    /// New or restored books may yet have to learn of it.
    pub fn unknown_asset(&self, assets: &Assets) -> Option<&String> {
        let rules = self.config.compliance.iter().flat_map(|rules| {
            let lists = [&rules.approval_above, &rules.customer_daily_limits].into_iter();
            (lists.chain(rules.token_daily_limits.values())).flat_map(Amounts::keys)
        });
        let terms = self.config.remittances.iter();
        let terms = terms.flat_map(|it| it.partner_terms.values().chain([&it.terms]));
        let mut codes = rules.chain(terms.flat_map(BTreeMap::keys));
        codes.find(|code| assets.id(code).is_err())
    }

    /// What to record in the place of `recorded`, once the file has that `revision`.
    pub fn policy(
        &self,
        revision: u64,
        recorded: Option<&Policy>,
        assets: &Assets,
    ) -> Result<Policy, SetupError> {
        let section = self.config.compliance.as_ref();
        let grant = |token: &Token| {
            let limits = section.and_then(|it| it.token_daily_limits.get(&token.name));
            let grant = Grant {
                hash: hash_of_token(self.keys, token.sha256),
                scopes: Result::from_iter(token.scopes.iter().map(|it| name(&it.to_string())))?,
                daily_limits: amounts(limits.unwrap_or(&Amounts::new()), assets)?,
            };
            Ok::<_, SetupError>((name(&token.name)?, grant))
        };
        let rules = section.map(|it| {
            Ok::<_, SetupError>(Rules {
                screens: it.screening_url.is_some(),
                approval_above: amounts(&it.approval_above, assets)?,
                customer_daily_limits: amounts(&it.customer_daily_limits, assets)?,
            })
        });
        let mut files = recorded.map(|it| it.files.clone()).unwrap_or_default();
        files.extend([self.config.revision, revision].map(|it| self.fingerprint(it)));
        files.drain(2..2 + files.len().saturating_sub(MOST_REMEMBERED));
        let policy = Policy {
            tokens: Result::from_iter(self.config.tokens.iter().map(grant))?,
            rules: rules.transpose()?,
            partners: Result::from_iter(self.config.partners().map(name))?,
            dealing: dealing::of(self.config, assets)?,
            revision,
            digest: self.digest(),
            modified_ms: self.config.modified_ms,
            files,
        };
        let fits = encode(&policy).len() <= MOST_BYTES;
        fits.then_some(policy).ok_or_else(|| self.too_large())
    }

    /// Twins may differ in the rest, in the order of their tokens, and in their URL for the screening service.
    pub fn digest(&self) -> Id {
        let config = self.config;
        let tokens = BTreeMap::from_iter(config.tokens.iter().map(|it| (&it.name, it)));
        let rules = config.compliance.as_ref().map(|it| {
            let limits = (&it.customer_daily_limits, &it.token_daily_limits);
            (it.screening_url.is_some(), &it.approval_above, limits)
        });
        let mut parts = vec![
            json!(tokens),
            json!(rules),
            json!(Vec::from_iter(config.partners())),
        ];
        // A file without those keeps the digest that earlier releases recorded.
        parts.extend(config.joining_settings());
        parts.extend(config.core.as_ref().map(|it| json!({ "pool": it.pool })));
        let terms = json!(parts);
        Id::of(self.keys.tag("policy", terms.to_string().as_bytes()))
    }

    fn fingerprint(&self, revision: u64) -> Fingerprint {
        fingerprint(self.keys, self.digest(), revision)
    }
}

fn fingerprint(keys: &Keys, digest: Id, revision: u64) -> Fingerprint {
    keys.tag("file", &encode(&(digest, revision)))
        .0
        .as_chunks()
        .0[0]
}

pub fn hash_of_token(keys: &Keys, sha256: Hash) -> Hash {
    keys.tag("token", &sha256.0)
}

fn amounts(amounts: &Amounts, assets: &Assets) -> Result<Vec<Money>, SetupError> {
    let read = amounts.iter().map(|(code, amount)| {
        assets.parse_or_zero(amount, code).map(|it| Money {
            asset: it.asset,
            amount: it.units,
        })
    });
    Result::from_iter(read).map_err(|error| SetupError::Config(format!("in [compliance]: {error}")))
}
