//! What an account signs: its opening, its appends and the replacement of its key. Each is the extension of a payment of
//! [`ACCOUNT_FORMAT`], so it is signed, carried, confirmed and proved like any other payment.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::basis::{Basis, MAX_NAMES, ShortId};
use super::transfer::{Terms, Transfer};
use crate::name::is_name;
use crate::{
    ACCOUNT_FORMAT, AssetId, Domain, Freeze, Hash, Output, PaymentView, PublicKey, SecretKey,
    Signature,
};

/// How many accounts a member firm can open, its own included. None is ever closed.
pub const MAX_SPONSORED_ACCOUNTS: usize = 32;
pub const MAX_STEPS: usize = 512;
/// Moves to addresses in one append. The smallest bucket of growth holds this many outputs.
pub const MAX_PAYOUTS: usize = 255;
pub const MAX_APPEND_FREEZES: usize = 64;
pub const MAX_URLS: usize = 4;
pub const MAX_URL_BYTES: usize = 255;

/// An action costs about one signature's check for each of this many bytes. See `benches/accounts.rs`.
const BYTES_PER_WEIGHT: usize = 512;

const TAG: Domain = Domain::new("trellis/account-tag");
/// A tag that names its account's first key has these bytes after its label.
const RESERVING: &[u8] = b"firstkey";
const LABEL_BYTES: usize = 4;
const ADDRESS: Domain = Domain::new("trellis/account-address");
const MANDATE: Domain = Domain::new("trellis/account-mandate");
const PUBLIC_PART: Domain = Domain::new("trellis/append-public-part");

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Action {
    /// The account's address.
    pub account: PublicKey,
    pub act: Act,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Act {
    /// Signed by the account's key, unless it is a notice.
    Append(Append),
    /// Signed by the key that it names.
    Open(Opening),
    /// Signed by the new key, and by the old unless it is a recovery.
    Rekey(Rekeying),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Append {
    pub basis: Basis,
    /// The appends that its author had in flight, in rising order.
    pub names: Vec<ShortId>,
    /// They take effect in this order, after the payment's supply changes and the freezes.
    pub steps: Vec<Step>,
    /// Each needs its asset's issuer among the payment's signers.
    pub freezes: Vec<Freeze>,
    /// If given, these replace the account's.
    pub urls: Option<Vec<String>>,
    /// The ledger reads neither this nor the records.
    pub records_root: Hash,
    pub records: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Step {
    Initiate(Terms),
    Authorize {
        transfer: Hash,
        /// The account whose append initiates it.
        initiator: PublicKey,
        /// The last close time at which this lets the transfer settle.
        expiry_ms: u64,
    },
    /// Ends the account's own initiation or authorization, if that is open. It has no result of its own.
    Cancel {
        transfer: Hash,
    },
    /// It does nothing. But no ledger takes its append once anyone has been frozen in the asset since the ledger that closed at
    /// `since_ms`. So a holder that keeps customers' balances can spend them without knowing that its books are up to date.
    ///
    /// It names a time, since a ledger's number is used again after a restart.
    Guard {
        asset: AssetId,
        since_ms: u64,
    },
}

/// All that an account's address follows from, but the network.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AccountOrigin {
    /// The member firm that answers for it.
    pub sponsor: String,
    /// How many earlier firms of that name were expelled while they had accounts.
    pub admission: u32,
    /// Any value that the holder can derive again. See [`AccountOrigin::tag_for`].
    pub tag: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Opening {
    pub origin: AccountOrigin,
    pub mandate: Mandate,
    /// Where partners reach its holder.
    pub urls: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rekeying {
    pub mandate: Mandate,
}

/// The word of a sponsor's admin that `key` may sign for an account. It has no expiry, so it can be made offline and ahead.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Mandate {
    /// The account's name, which none of its sponsor's other accounts has. It never changes.
    pub name: String,
    /// 0 in the opening, and one more in each replacement.
    pub serial: u32,
    pub key: PublicKey,
    pub admin: PublicKey,
    pub signature: Signature,
}

/// Why no ledger can take an action, whatever its state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ActionFlaw {
    #[error("its extension is not exactly one action; check how it was encoded")]
    Encoding,
    #[error("give at most {MAX_NAMES} names, each once and in rising order")]
    Names,
    #[error(
        "an append has at most {MAX_STEPS} steps, {MAX_PAYOUTS} moves to addresses and {MAX_APPEND_FREEZES} freezes; split it"
    )]
    TooLarge,
    #[error(
        "a transfer needs 1 to 4 moves, each of an amount above 0 to someone else, its initiator among its parties, and at most 64 bytes of reference"
    )]
    Terms,
    #[error(
        "give at most {MAX_URLS} URLs, each of at most {MAX_URL_BYTES} visible ASCII characters that begin with http:// or https://"
    )]
    Urls,
    #[error(
        "the names of an account and its sponsor are 1 to 32 small letters, digits and hyphens"
    )]
    Name,
    #[error("its address does not follow from this network and its sponsor, admission and tag")]
    Address,
    #[error("an opening's mandate has serial 0, and a replacement's a higher one")]
    Serial,
    #[error("the key that its mandate names must sign it")]
    NewKeyMissing,
    #[error("only an append can have inputs, outputs or supply changes")]
    MovesMoney,
}

impl Action {
    pub fn mandate(&self) -> Option<&Mandate> {
        match &self.act {
            Act::Append(_) => None,
            Act::Open(Opening { mandate, .. }) | Act::Rekey(Rekeying { mandate }) => Some(mandate),
        }
    }

    /// The outputs that its transfers would make.
    pub(crate) fn payouts(&self) -> impl Iterator<Item = Output> {
        let append = match &self.act {
            Act::Append(append) => Some(append),
            Act::Open(_) | Act::Rekey(_) => None,
        };
        append
            .into_iter()
            .flat_map(Append::initiated)
            .flat_map(Terms::outputs)
    }

    /// What needs no state. `payment` is the one that carries it.
    pub fn check(&self, network: &Hash, payment: PaymentView) -> Result<(), ActionFlaw> {
        let (mandate, is_opening) = match &self.act {
            Act::Append(append) => return append.check(&self.account),
            Act::Open(Opening {
                origin,
                mandate,
                urls,
            }) => {
                require(is_name(&origin.sponsor), ActionFlaw::Name)?;
                require(origin.address(network) == self.account, ActionFlaw::Address)?;
                check_urls(urls)?;
                (mandate, true)
            }
            Act::Rekey(Rekeying { mandate }) => (mandate, false),
        };
        require(payment.moves_nothing(), ActionFlaw::MovesMoney)?;
        require(is_name(&mandate.name), ActionFlaw::Name)?;
        require((mandate.serial == 0) == is_opening, ActionFlaw::Serial)?;
        require(
            payment.lists_signer(&mandate.key),
            ActionFlaw::NewKeyMissing,
        )
    }
}

impl Append {
    /// The one that the admins of a quorum sign before a recovery. `basis` is all of the account's log.
    pub fn notice(basis: Basis) -> Append {
        Append {
            basis,
            ..Append::default()
        }
    }

    /// Stands for all of it but the records and their root, so that their encryption can be bound to it.
    pub fn public_digest(&self, account: &PublicKey) -> Hash {
        let orders = (&self.steps, &self.freezes, &self.urls);
        PUBLIC_PART.hash_of(&(account, self.basis, &self.names, orders))
    }

    /// The transfers that it initiates. `id` is that of the payment that carries it.
    pub fn transfers(&self, account: PublicKey, id: Hash) -> impl Iterator<Item = Transfer> {
        let placed = self.steps.iter().zip(0..=u16::MAX);
        placed.filter_map(move |(step, place)| match step {
            Step::Initiate(terms) => Some(Transfer {
                append: id,
                place,
                initiator: account,
                terms: terms.clone(),
            }),
            _ => None,
        })
    }

    /// How many outputs its transfers would make.
    pub fn payouts(&self) -> usize {
        self.initiated().map(|terms| terms.outputs().count()).sum()
    }

    fn initiated(&self) -> impl Iterator<Item = &Terms> {
        self.steps.iter().filter_map(|step| match step {
            Step::Initiate(terms) => Some(terms),
            _ => None,
        })
    }

    pub(crate) fn check(&self, account: &PublicKey) -> Result<(), ActionFlaw> {
        let rises = self.names.is_sorted_by(|left, right| left < right);
        require(rises && self.names.len() <= MAX_NAMES, ActionFlaw::Names)?;
        let fits = self.steps.len() <= MAX_STEPS
            && self.payouts() <= MAX_PAYOUTS
            && self.freezes.len() <= MAX_APPEND_FREEZES;
        require(fits, ActionFlaw::TooLarge)?;
        let is_sound = |terms: &Terms| terms.is_well_formed(account);
        require(self.initiated().all(is_sound), ActionFlaw::Terms)?;
        check_urls(self.urls.as_deref().unwrap_or_default())
    }
}

impl AccountOrigin {
    /// A tag whose address only that key can open. With any other kind of tag, the sponsor's admin can give the address to a
    /// key of its own, and so take what was paid there before the opening.
    ///
    /// It keeps the first four bytes of `label`, which tell one key's accounts apart.
    pub fn tag_for(label: &Hash, first_key: &PublicKey) -> Hash {
        let mut tag = TAG.hash_of(first_key);
        let start = [&label.0[..LABEL_BYTES], RESERVING].concat();
        tag.0[..start.len()].copy_from_slice(&start);
        tag
    }

    pub(crate) fn is_kept_from(&self, mandate: &Mandate) -> bool {
        self.tag.0[LABEL_BYTES..].starts_with(RESERVING)
            && self.tag != AccountOrigin::tag_for(&self.tag, &mandate.key)
    }

    /// A hash in the shape of a key, so nobody can sign as it.
    pub fn address(&self, network: &Hash) -> PublicKey {
        PublicKey(ADDRESS.hash_of(&(network, self)).0)
    }
}

impl Mandate {
    /// What the admin signs.
    pub fn digest(account: &PublicKey, name: &str, serial: u32, key: &PublicKey) -> Hash {
        MANDATE.hash_of(&(account, name, serial, key))
    }

    pub fn sign(
        admin: &SecretKey,
        account: &PublicKey,
        name: &str,
        serial: u32,
        key: PublicKey,
    ) -> Mandate {
        Mandate {
            name: name.into(),
            serial,
            key,
            admin: admin.public(),
            signature: admin.sign(&Mandate::digest(account, name, serial, &key)),
        }
    }
}

impl PaymentView<'_> {
    /// `None` unless it has [`ACCOUNT_FORMAT`] and its extension decodes.
    pub fn action(self) -> Option<Action> {
        borsh::from_slice(self.action_bytes()?).ok()
    }

    /// Whether it has no inputs, outputs or supply changes.
    pub fn moves_nothing(self) -> bool {
        self.inputs().len() + self.outputs().len() + self.supply_changes().len() == 0
    }

    /// Its action, if that is an append.
    pub fn append(self) -> Option<Append> {
        match self.action()?.act {
            Act::Append(append) => Some(append),
            Act::Open(_) | Act::Rekey(_) => None,
        }
    }

    /// The account of its action, without decoding the rest.
    pub fn account(self) -> Option<PublicKey> {
        self.action_bytes()?.first_chunk().copied().map(PublicKey)
    }

    /// What it costs a node, counted in signatures. No rule of the ledger depends on it.
    pub fn weight(self) -> u64 {
        let action = self.action_bytes().map_or(0, <[u8]>::len);
        (self.signatures().len() + action.div_ceil(BYTES_PER_WEIGHT)) as u64
    }

    /// The admin, digest and signature of its mandate, if it has one.
    pub(crate) fn mandate_claim(self) -> Option<(PublicKey, Hash, Signature)> {
        const APPEND: u8 = 0;
        self.action_bytes()?.get(32).filter(|tag| **tag != APPEND)?;
        let action = self.action()?;
        let it = action.mandate()?;
        let digest = Mandate::digest(&action.account, &it.name, it.serial, &it.key);
        Some((it.admin, digest, it.signature))
    }
}

impl<'a> PaymentView<'a> {
    fn action_bytes(self) -> Option<&'a [u8]> {
        (self.format() == ACCOUNT_FORMAT).then(|| self.extension_bytes())
    }
}

fn check_urls(urls: &[String]) -> Result<(), ActionFlaw> {
    let is_url = |url: &String| {
        (url.starts_with("http://") || url.starts_with("https://"))
            && url.len() <= MAX_URL_BYTES
            && url.bytes().all(|byte| byte.is_ascii_graphic())
    };
    require(
        urls.len() <= MAX_URLS && urls.iter().all(is_url),
        ActionFlaw::Urls,
    )
}

pub(crate) fn require<E>(holds: bool, otherwise: E) -> Result<(), E> {
    holds.then_some(()).ok_or(otherwise)
}
