//! A transfer, as its initiator describes it to the other parties.
//!
//! An offer has neither the transfer's id nor its moves. Whoever authorizes it works out both from the amounts that it has
//! checked, so a false offer leads to the id of a transfer that does not exist.
//!
//! The id also covers the sender's firm and its announcement, through the transfer's `reference`. So whoever else hears of a
//! transfer, such as its desk, cannot offer it first for a payee of its own.

use serde::{Deserialize, Serialize};
use trellis_books::BindingPath;
use trellis_ledger::accounts::{AccountOrigin, Move, Payee, Terms, Transfer};
use trellis_ledger::{Domain, Hash, PublicKey};

use super::quote::DeskQuote;
use crate::books::Books;
use crate::error::ApiError;
use crate::firm_name::sponsor_of;
use crate::ivms101::{Ivms101, Person};
use crate::model::{Details, Particulars, PayeeToken, check_details, check_id, check_id_or_phone};
use crate::money::Money;

const ANNOUNCEMENT: Domain = Domain::new("trellis/gateway-announcement");
const REFERENCE: Domain = Domain::new("trellis/gateway-reference");

/// How a firm names its account. The listener works out the address from this and the firm's sponsor, so firms that share a
/// sponsor can name each other's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AccountTag {
    pub admission: u32,
    pub tag: Hash,
}

impl AccountTag {
    pub fn own(books: &Books) -> AccountTag {
        let possible = books.keys().account_tag();
        let mut tags = (0..=u16::MAX.into())
            .flat_map(|admission| possible.map(|tag| AccountTag { admission, tag }));
        let own = tags.find(|it| it.address(&books.network(), books.firm()) == books.address());
        own.expect("the books' account follows from their firm and their first seed")
    }

    pub fn address(self, network: &Hash, firm: &str) -> PublicKey {
        let origin = AccountOrigin {
            sponsor: sponsor_of(firm).into(),
            admission: self.admission,
            tag: self.tag,
        };
        origin.address(network)
    }
}

/// Where the money goes from the sender's account.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Path {
    pub price: Money,
    /// The account that takes `price`, and pays `received`. It is the sender's own unless another firm's desk trades.
    pub via: PublicKey,
    pub received: Money,
    /// The account of the payee's firm.
    pub to: PublicKey,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub initiator: AccountTag,
    /// The append that initiates the transfer, and which of its steps does.
    pub append: Hash,
    pub place: u16,
    pub path: Path,
    pub expires_ms: u64,
    /// The [`Announcement::binding`], which is all that a mere desk hears of that. An offer that drops it is of another
    /// transfer, which only its initiator could make.
    #[serde(default)]
    pub binding: Option<Hash>,
    /// With one, the transfer's reference is the root that this leads to, and which all of its append's remittances share.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub binding_path: Option<BindingPath>,
    /// For the desk. Without one, it trades only if the amounts are those of its present price.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quote: Option<DeskQuote>,
    /// For the payee's firm.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub announcement: Option<Announcement>,
}

/// Who pays whom. Both firms keep it, and their records have only its hash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcement {
    /// Random. Both firms salt that hash with it, so either can give the other back what a restore has lost.
    pub salt: Hash,
    /// The payment's id at the sender's firm.
    #[serde(with = "hex")]
    pub id: [u8; 16],
    /// An id or a phone number. For a refund, it is the payment that it returns.
    pub payee: String,
    /// The payee must be the person for whom a look-up gave this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payee_token: Option<PayeeToken>,
    /// When the order began to wait for approval. The payee must have had its number and its name since then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_refund: bool,
    /// `payee` is the id of a payment request.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_request: bool,
    /// The sender's pseudonym, and whether it is a row of a payout. They say whose allowance of look-ups it draws on.
    #[serde(default)]
    pub sender: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_payout: bool,
    pub originator: Option<Person>,
    pub beneficiary: Option<Person>,
    pub details: Details,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Acceptance {
    /// The authorization is on its way. With who the payee is, if the announcement did not say and the sender may know already.
    Authorized(Option<Box<Person>>),
    /// The same, but the sender must pay before it is told who the payee is.
    NamedOncePaid,
    /// The offer had no quote, and the desk's price is another by now.
    PriceChanged,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Beneficiary {
    NotYet,
    /// With who the payee is, if its firm has a name for it.
    Paid(Option<Box<Person>>),
}

impl Path {
    /// One firm may play several parts, and then there is no move between those. If it plays all, there is no transfer.
    pub fn terms(
        &self,
        firm: &str,
        sender: PublicKey,
        binding: Option<Hash>,
        expiry_ms: u64,
    ) -> Option<Terms> {
        let legs = [
            (sender, self.via, self.price),
            (self.via, self.to, self.received),
        ];
        let legs = legs.into_iter().filter(|(from, to, _)| from != to);
        let moves = Vec::from_iter(legs.map(|(from, to, money)| Move {
            from,
            to: Payee::Account(to),
            asset: money.asset,
            amount: money.units,
        }));
        (!moves.is_empty()).then_some(Terms {
            moves,
            expiry_ms,
            reference: binding.map_or(Vec::new(), |it| bound_to(firm, it).0.into()),
        })
    }
}

/// A binding as that of a remittance from `firm`. It is the transfer's reference, or else a leaf under that.
pub fn bound_to(firm: &str, binding: Hash) -> Hash {
    REFERENCE.hash_of(&(firm, binding))
}

impl Offer {
    /// `firm` is the one that has signed the offer.
    pub fn transfer(&self, network: &Hash, firm: &str) -> Option<Transfer> {
        if let (Some(binding), Some(announcement)) = (self.binding, &self.announcement)
            && binding != announcement.binding()
        {
            return None;
        }
        let initiator = self.initiator.address(network, firm);
        let mut terms = (self.path).terms(firm, initiator, self.binding, self.expires_ms)?;
        if let Some(path) = &self.binding_path {
            let root = path.reference(self.place, &bound_to(firm, self.binding?))?;
            terms.reference = root.0.into();
        }
        Some(Transfer {
            append: self.append,
            place: self.place,
            initiator,
            terms,
        })
    }
}

impl Announcement {
    /// A hash of all that decides who is paid, and what both firms keep. The salt keeps others from testing a guess at that.
    pub fn binding(&self) -> Hash {
        let token = self.payee_token.as_ref().map(PayeeToken::as_str);
        let payee = (token, self.held_ms, self.is_refund, self.is_request);
        ANNOUNCEMENT.hash_of(&(self.salt, self.id, payee, self.particulars(None).encode()))
    }

    /// What both firms keep. `payee` stands in for a beneficiary that the sender has not described.
    pub fn particulars(&self, payee: Option<Person>) -> Particulars {
        let beneficiary = self.beneficiary.clone().or(payee);
        Particulars {
            is_partly_erased: false,
            to: Some(self.payee.clone()),
            details: self.details.clone(),
            ivms101: Some(Ivms101::new(self.originator.clone(), beneficiary)),
        }
    }

    pub fn check(&self) -> Result<(), ApiError> {
        check_id_or_phone(&self.payee)?;
        check_details(&self.details)?;
        self.sender.iter().try_for_each(|it| check_id(it))?;
        (self.originator.iter()).try_for_each(Person::check_as_originator)?;
        self.beneficiary.iter().try_for_each(Person::check)
    }
}
