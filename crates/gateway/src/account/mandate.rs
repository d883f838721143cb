//! How a firm's admin lets a gateway hold an account. The gateway prints an [`Applicant`], the admin signs for it offline,
//! and the result comes back in the gateway's certificate.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use trellis_ledger::accounts::{AccountOrigin, Mandate};
use trellis_ledger::{Hash, PublicKey};

use crate::SetupError;
use crate::config::{Config, read_file};
use crate::seeds::Seeds;

/// What an account's books begin with. It is part of the account's name, so empty books can see that they must not write an
/// empty base in the place of an upgrade's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Beginning {
    Empty,
    Upgraded,
}

impl Beginning {
    /// No two accounts of a firm can have the same, and a firm may run gateways with different seeds.
    pub fn account_name(self, tag: &Hash) -> String {
        let kind = match self {
            Beginning::Empty => "gateway",
            Beginning::Upgraded => "upgraded-gateway",
        };
        format!("{kind}-{}", hex::encode(&tag.0[..4]))
    }
}

/// All that an admin must know of a gateway, in one word: the `--gateway-key` of `trellis gateway certify`. None of it is secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applicant {
    /// It signs the gateway's messages to partners.
    pub gateway_key: PublicKey,
    /// The `gateway_key` alone is enough to renew a certificate.
    pub account: Option<AccountRequest>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountRequest {
    pub beginning: Beginning,
    pub tag: Hash,
    pub serial: u32,
    pub key: PublicKey,
}

impl Applicant {
    /// For the last seed that has a file, and the newest version of the records.
    pub(crate) fn new(seeds: &Seeds, beginning: Beginning, tag: Hash, serial: u32) -> Applicant {
        let keys = seeds.last();
        Applicant {
            gateway_key: keys.identity().public(),
            account: Some(AccountRequest {
                beginning,
                tag,
                serial,
                key: keys.account().view.signer,
            }),
        }
    }

    pub fn for_new_gateway(seed: &[u8; 32]) -> Applicant {
        let seeds = Seeds::of(seed);
        Applicant::new(&seeds, Beginning::Empty, seeds.opening_tag(), 0)
    }

    /// With the tag and the version of the records that the certificate grants, if it grants any. So an account that a restart
    /// gave up keeps its address, and the certificate for an earlier release still opens one.
    pub(crate) fn to_open(config: &Config, seeds: &Seeds, beginning: Beginning) -> Applicant {
        let (keys, tags) = (seeds.last(), seeds.first().account_tag());
        let with = |tag, key| Applicant {
            gateway_key: keys.identity().public(),
            account: Some(AccountRequest {
                beginning,
                tag,
                serial: 0,
                key,
            }),
        };
        let mut all =
            (keys.accounts().iter()).flat_map(|it| tags.map(|tag| with(tag, it.view.signer)));
        (all.find(|it| Authority::read(config, it).is_ok()))
            .unwrap_or_else(|| Applicant::new(seeds, beginning, seeds.opening_tag(), 0))
    }

    /// What the holder of the admin key must run.
    pub fn command(&self, config: &Config) -> String {
        let (network, firm) = (config.network, &config.firm);
        let out = config.certificate_file().display().to_string();
        format!(
            "trellis gateway certify --network {network} --firm {firm} --gateway-key {self} --key admin.key --out {out}"
        )
    }
}

impl fmt::Display for Applicant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let account = self.account.as_ref().map(trellis_ledger::encode);
        let key = hex::encode(self.gateway_key.0);
        write!(f, "{key}{}", hex::encode(account.unwrap_or_default()))
    }
}

#[derive(Debug, thiserror::Error)]
#[error("give all of the word that the gateway printed after --gateway-key")]
pub struct BadApplicant;

impl FromStr for Applicant {
    type Err = BadApplicant;

    fn from_str(text: &str) -> Result<Applicant, BadApplicant> {
        let bytes = hex::decode(text).map_err(|_| BadApplicant)?;
        let (key, rest) = bytes.split_first_chunk().ok_or(BadApplicant)?;
        let account = (!rest.is_empty()).then(|| borsh::from_slice(rest));
        Ok(Applicant {
            gateway_key: PublicKey(*key),
            account: account.transpose().map_err(|_| BadApplicant)?,
        })
    }
}

/// The field `account` of a certificate's file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Authority {
    pub origin: AccountOrigin,
    pub mandate: Mandate,
}

impl Authority {
    /// The one in the gateway's certificate, if it grants what `applicant` asks for.
    pub(crate) fn read(config: &Config, applicant: &Applicant) -> Result<Authority, SetupError> {
        #[derive(Deserialize)]
        struct File {
            account: Option<Authority>,
        }
        let path = &config.certificate_file();
        let not_certified = || SetupError::NotCertified(applicant.command(config));
        if !path.exists() {
            return Err(not_certified());
        }
        let file: File = serde_json::from_slice(&read_file(path)?)
            .map_err(|error| SetupError::file(path, error))?;
        let grants = |(Authority { origin, mandate }, asked): &(Authority, &AccountRequest)| {
            let name = asked.beginning.account_name(&asked.tag);
            let address = origin.address(&config.network);
            let digest = Mandate::digest(&address, &name, asked.serial, &asked.key);
            (&*origin.sponsor, origin.tag) == (config.sponsor(), asked.tag)
                && mandate.admin.verifies(&digest, &mandate.signature)
        };
        let found = file.account.zip(applicant.account.as_ref()).filter(grants);
        Ok(found.ok_or_else(not_certified)?.0)
    }
}
