//! The charter and the assets in force, and the amendments that change them.
//!
//! The rulebook is ledger state, and each header has its hash. An amendment is one kind of trust edit, so it is signed,
//! checked, endorsed and enacted as those are, and no slot ever runs under two rulebooks.

use std::collections::BTreeSet;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ceilings::CEILINGS_PROTOCOL;
use crate::freeze::{read_traits, traits_byte};
use crate::{AssetId, Ceilings, Charter, Domain, Hash, JunkRules, KeySet, KeySetError};

/// Every ledger hashes each asset's supply.
pub const MAX_ASSETS: usize = 1_024;

const RULEBOOK: Domain = Domain::new("trellis/rulebook");

/// In a stored rulebook, this bit of the number of assets says that ceilings follow the junk rules.
const HAS_CEILINGS: u32 = 1 << 31;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Rulebook {
    pub charter: Charter,
    /// An asset's id is its position here. None is ever removed, or given another code or other decimals.
    pub assets: Vec<AssetRules>,
    pub junk: JunkRules,
    /// While no firm has its own, they are in neither the hash, nor the stored bytes, nor the JSON.
    #[serde(default, skip_serializing_if = "Ceilings::is_empty")]
    pub ceilings: Ceilings,
}

impl BorshSerialize for Rulebook {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let has_ceilings = !self.ceilings.is_empty();
        let count = self.assets.len() as u32 | if has_ceilings { HAS_CEILINGS } else { 0 };
        BorshSerialize::serialize(&(&self.charter, count), writer)?;
        for asset in &self.assets {
            BorshSerialize::serialize(asset, writer)?;
        }
        BorshSerialize::serialize(&self.junk, writer)?;
        if has_ceilings {
            BorshSerialize::serialize(&self.ceilings, writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Rulebook {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Rulebook> {
        let (charter, count) = <(Charter, u32)>::deserialize_reader(reader)?;
        let assets = (0..count & !HAS_CEILINGS).map(|_| AssetRules::deserialize_reader(reader));
        let mut rulebook = Rulebook {
            charter,
            assets: assets.collect::<io::Result<_>>()?,
            junk: JunkRules::deserialize_reader(reader)?,
            ceilings: Ceilings::default(),
        };
        if count & HAS_CEILINGS != 0 {
            rulebook.ceilings = Ceilings::deserialize_reader(reader)?;
            if rulebook.ceilings.is_empty() {
                return Err(io::Error::other(
                    "a rulebook announces ceilings, and has none",
                ));
            }
        }
        Ok(rulebook)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct AssetRules {
    pub code: String,
    /// Where wallets put the decimal point. The ledger knows only whole numbers.
    pub decimals: u8,
    /// Whether its issuer can freeze an owner's outputs of it. This never changes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub freezable: bool,
    /// Who must sign a payment that changes the supply, or that freezes or thaws.
    pub issuer: KeySet,
}

impl BorshSerialize for AssetRules {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let traits = traits_byte(self.decimals, self.freezable);
        BorshSerialize::serialize(&(&self.code, traits, &self.issuer), writer)
    }
}

impl BorshDeserialize for AssetRules {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<AssetRules> {
        let code = String::deserialize_reader(reader)?;
        let (decimals, freezable) = read_traits(reader)?;
        let issuer = KeySet::deserialize_reader(reader)?;
        Ok(AssetRules {
            code,
            decimals,
            freezable,
            issuer,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Amendment {
    /// It gets the next id, and starts with no supply.
    AddAsset(AssetRules),
    SetIssuer {
        code: String,
        issuer: KeySet,
        /// The present issuer. The amendment is void under any other. The firms leave it out to take an asset from a
        /// thief, who could otherwise void each rescue by changing keys.
        replaces: Option<KeySet>,
    },
    SetCharter(Charter),
    SetJunkRules(JunkRules),
    /// Replaces all the firms' own ceilings.
    SetCeilings(Ceilings),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RulebookError {
    #[error(
        "asset {0:?} needs a code of its own, of 1 to 12 capitals or digits, and at most 18 decimals"
    )]
    Asset(String),
    #[error("a network has at most {MAX_ASSETS} assets")]
    TooManyAssets,
    #[error("the network has no asset {0:?}")]
    UnknownAsset(String),
    #[error(transparent)]
    Issuer(#[from] KeySetError),
    #[error(
        "the charter needs a lifetime of at least a second, 1 to 32 open slots, a protocol version above 0, and \
         1 MiB <= max_firm_bytes <= max_ledger_bytes <= 48 MiB"
    )]
    Charter,
    #[error(
        "max_lifetime_ms cannot change, because nodes rely on it to say that a payment was never applied"
    )]
    LifetimeChanged,
    #[error(
        "the number of slots open at once must stay {0}, because it bounds the votes that a node may have forgotten; \
         set max_open_slots={0} in the same motion, and under protocol 1 keep ledger_ms at most 1000/{0}"
    )]
    WindowChanged(u64),
    #[error("the protocol is at version {0}, and can only stay there or move to the next")]
    ProtocolStep(u16),
    #[error(
        "a bound on growth needs a growth_burst of 255 or more, and a least amount must be of an asset that the network has, and below 2^53"
    )]
    JunkRules,
    #[error("the ceiling of {0:?} must be that of a firm, and from 1 MiB up to max_ledger_bytes")]
    Ceiling(String),
    #[error("this amendment needs protocol {0}; move the network to that version first")]
    NeedsProtocol(u16),
}

impl Amendment {
    /// The first version of the protocol that has it.
    pub(crate) fn protocol(&self) -> u16 {
        match self {
            Amendment::SetCeilings(_) => CEILINGS_PROTOCOL,
            _ => 1,
        }
    }
}

impl Rulebook {
    pub fn hash(&self) -> Hash {
        let common = (&self.charter, &self.assets, &self.junk);
        match self.ceilings.is_empty() {
            true => RULEBOOK.hash_of(&common),
            false => RULEBOOK.hash_of(&(common, &self.ceilings)),
        }
    }

    /// The most bytes that the lanes of `firm` may put in one ledger, and may send in a second.
    pub fn ceiling_of(&self, firm: &str) -> u64 {
        let own = self.ceilings.0.get(firm);
        own.copied().unwrap_or(self.charter.max_firm_bytes)
    }

    pub fn asset(&self, id: AssetId) -> Option<&AssetRules> {
        self.assets.get(usize::from(id))
    }

    pub fn asset_id(&self, code: &str) -> Option<AssetId> {
        let position = self.assets.iter().position(|asset| asset.code == code)?;
        position.try_into().ok()
    }

    pub fn issuer_of(&self, code: &str) -> Option<&KeySet> {
        Some(&self.asset(self.asset_id(code)?)?.issuer)
    }

    pub fn check(&self) -> Result<(), RulebookError> {
        if self.assets.len() > MAX_ASSETS {
            return Err(RulebookError::TooManyAssets);
        }
        let mut codes = BTreeSet::new();
        for asset in &self.assets {
            if !is_code(&asset.code) || asset.decimals > 18 || !codes.insert(&asset.code) {
                return Err(RulebookError::Asset(asset.code.clone()));
            }
            asset.issuer.check()?;
        }
        if !self.junk.is_well_formed(self.assets.len()) {
            return Err(RulebookError::JunkRules);
        }
        if !self.charter.is_well_formed() {
            return Err(RulebookError::Charter);
        }
        match self.ceilings.first_ill_formed(&self.charter) {
            Some(firm) => Err(RulebookError::Ceiling(firm.into())),
            None => Ok(()),
        }
    }

    /// The well-formed rulebook that `amendment` makes of this one. Whether the network can bear it is for the safety
    /// check to say.
    pub fn amended(&self, amendment: &Amendment) -> Result<Rulebook, RulebookError> {
        if amendment.protocol() > self.charter.protocol {
            return Err(RulebookError::NeedsProtocol(amendment.protocol()));
        }
        let mut amended = self.clone();
        match amendment {
            Amendment::AddAsset(asset) => amended.assets.push(asset.clone()),
            Amendment::SetIssuer { code, issuer, .. } => {
                let unknown = || RulebookError::UnknownAsset(code.clone());
                let id = self.asset_id(code).ok_or_else(unknown)?;
                amended.assets[usize::from(id)].issuer = issuer.clone();
            }
            Amendment::SetCharter(charter) => {
                check_succession(&self.charter, charter)?;
                amended.charter = charter.clone();
            }
            Amendment::SetJunkRules(rules) => amended.junk = rules.clone(),
            Amendment::SetCeilings(ceilings) => amended.ceilings = ceilings.clone(),
        }
        amended.check()?;
        Ok(amended)
    }
}

fn is_code(code: &str) -> bool {
    let is_plain = |byte: u8| byte.is_ascii_uppercase() || byte.is_ascii_digit();
    (1..=12).contains(&code.len()) && code.bytes().all(is_plain)
}

fn check_succession(old: &Charter, new: &Charter) -> Result<(), RulebookError> {
    if new.max_lifetime_ms != old.max_lifetime_ms {
        Err(RulebookError::LifetimeChanged)
    } else if new.window() != old.window() {
        Err(RulebookError::WindowChanged(old.window()))
    } else if !matches!(new.protocol.checked_sub(old.protocol), Some(0 | 1)) {
        Err(RulebookError::ProtocolStep(old.protocol))
    } else {
        Ok(())
    }
}

impl fmt::Display for Amendment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Amendment::AddAsset(asset) => write!(
                f,
                "add the asset {}, with {} decimals, to be issued by {}{}",
                asset.code,
                asset.decimals,
                asset.issuer,
                if asset.freezable {
                    ", who can freeze any owner's outputs of it"
                } else {
                    ""
                }
            ),
            Amendment::SetIssuer {
                code,
                issuer,
                replaces,
            } => {
                write!(f, "have {code} issued by {issuer}, in place of ")?;
                match replaces {
                    Some(replaced) => replaced.fmt(f),
                    None => f.write_str("whoever issues it by then"),
                }
            }
            Amendment::SetCharter(charter) => write!(f, "make the charter: {charter}"),
            Amendment::SetJunkRules(rules) => write!(f, "make the junk rules: {rules}"),
            Amendment::SetCeilings(ceilings) => write!(f, "make the ceilings: {ceilings}"),
        }
    }
}
