//! Every movement of customers' money that the firm decides on.
//!
//! A remittance has up to three firms: the sender's, the desk, and the payee's. One firm can be any or all of them, so a
//! [`Deal`] has a place for each part.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use trellis_ledger::accounts::{Payee, Terms};
use trellis_ledger::{AssetId, Domain, Hash, PublicKey};

use super::hashes::shortened;
use crate::party::Party;
use crate::values::{DAY_MS, Id, Money, Text, as_digits};

const TRADE_ID: Domain = Domain::new("trellis/books-trade-id");

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Deal {
    pub route: Route,
    /// The close time of the last ledger that its author had posted. The order counts toward the limits of that day.
    pub decided_ms: u64,
    /// When the payment request or the hold that it pays expires, or an earlier time for an account. In a ledger that closes later, it moves nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u64>,
    pub order: Option<Order>,
    pub trade: Option<Trade>,
    pub credit: Option<Credit>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Route {
    /// No money leaves the account, and so the record is the whole payment.
    WithinFirm,
    /// By the transfer that this step of the same append initiates.
    Initiation { step: u16 },
    /// By a partner's transfer, which the same append authorizes.
    Authorization { transfer: Hash },
}

/// An idempotency key, and the request that it was decided for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Key {
    /// The payment's id, which follows from `text` and the first seed.
    pub id: Id,
    pub text: Text,
    /// A hash under a key from the first seed, so a view key cannot test a guess at the request. It may be [`shortened`], so
    /// compare it by [`Key::is_for`].
    pub request: Hash,
    /// The name of the token that asked.
    pub token: Text,
}

/// The part of the sender's firm.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Order {
    pub key: Key,
    pub payer: Party,
    pub paid: Money,
    pub to: Destination,
    /// What the payee gets.
    pub received: Money,
    /// The part of `paid` that a desk takes.
    #[serde(serialize_with = "as_digits")]
    pub fee: u64,
    pub quote: Option<Id>,
    #[serde(with = "hex")]
    pub reference: Vec<u8>,
    /// A phone number that named the payee, and what a remittance says of its parties.
    pub details: Option<Hash>,
    pub purpose: Option<Purpose>,
}

/// What an order settles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// The payment request with this id at the payee's firm.
    Request(Id),
    /// The hold with this id.
    Capture(Id),
    /// It returns money to the customer who paid the order with this id.
    Refund(Id),
    /// It is a refund that answers the recall with this id.
    Return(Id),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Destination {
    Customer(Party),
    Address(PublicKey),
    Remittance {
        firm: Text,
    },
    /// Back to the sender of the remittance with this reference.
    Refund {
        firm: Text,
        of: Id,
    },
    /// An issuer's order about an owner of the asset, which rides in the same append. It moves no money.
    Freeze {
        owner: PublicKey,
        frozen: bool,
    },
}

/// The desk's part.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Trade {
    /// Whose money the desk trades with.
    pub customer: Text,
    pub gives: Money,
    pub gets: Money,
    pub quote: Id,
    /// The sender's.
    pub firm: Text,
}

/// The part of the payee's firm.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Credit {
    pub customer: Party,
    pub money: Money,
    /// The sender's.
    pub firm: Text,
    pub source: Source,
    /// The payment request that it pays.
    pub request: Option<Id>,
    pub details: Option<Hash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// With the payment's id at the sender's firm, which a refund must name.
    Remittance { senders_id: Id },
    /// It returns this firm's payment with the id `of`, or that `part` of what its payee got.
    Refund {
        of: Id,
        senders_id: Id,
        #[serde(serialize_with = "as_digits")]
        part: u64,
    },
}

/// What deals use up, one deal at a time: a quote, or the amount of a payment that can be refunded.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Claim {
    Quote(Id),
    /// By the reference of a remittance that a customer has received.
    RefundSent(Id),
    /// By the id of a customer's order.
    RefundReceived(Id),
}

/// What open transfers tie up.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Share {
    /// The account's entries: for the firm's own orders, for all partners, and for one.
    Orders,
    Partners,
    Partner(Text),
    /// The desk's money, for one partner.
    Desk(Text, AssetId),
}

/// A customer, and some money that it pays or gets.
pub type Leg<'a> = (&'a Text, Money);

impl Key {
    /// Whether it was decided for the request with that hash. A key from before version 2 has its hash whole.
    pub fn is_for(&self, request: Hash) -> bool {
        shortened(self.request) == shortened(request)
    }
}

impl Order {
    /// Whom it pays within the firm.
    pub fn payee(&self) -> Option<&Party> {
        match &self.to {
            Destination::Customer(payee) => Some(payee),
            _ => None,
        }
    }

    pub(crate) fn parties(&self) -> impl Iterator<Item = &Party> {
        [&self.payer].into_iter().chain(self.payee())
    }

    /// The recall that it answers.
    pub fn case(&self) -> Option<Id> {
        match self.purpose? {
            Purpose::Return(case) => Some(case),
            _ => None,
        }
    }

    /// A return counts toward no limit of its payer's.
    pub(crate) fn is_return(&self) -> bool {
        self.case().is_some()
    }

    /// A refund cannot be refunded.
    pub fn is_refundable_within_firm(&self) -> bool {
        let is_refund = matches!(self.purpose, Some(Purpose::Refund(_)));
        self.payee().is_some_and(|it| *it != self.payer) && !is_refund
    }

    /// Such an order is not screened, and counts toward no limit.
    pub fn spends_nothing(&self) -> bool {
        self.payee() == Some(&self.payer) || matches!(self.to, Destination::Freeze { .. })
    }
}

impl Credit {
    /// The customer who must have the phone number that named it. A number that the core knows must be no customer's.
    pub fn holder(&self) -> Option<&Text> {
        Some(&self.customer.customer).filter(|_| !self.customer.is_account())
    }
}

impl Trade {
    /// A trade has no idempotency key, so its id follows from its remittance's reference.
    pub fn id(reference: Id) -> Id {
        Id::of(TRADE_ID.hash_of(&reference))
    }
}

impl Deal {
    pub fn day(&self) -> u64 {
        self.decided_ms / DAY_MS
    }

    /// The id that its details may be [`tied`](super::tied) to: its order's, or else the reference of the partner's transfer.
    pub fn tie(&self) -> Option<Id> {
        match (&self.order, self.route) {
            (Some(order), _) => Some(order.key.id),
            (None, Route::Authorization { transfer }) => Some(Id::of(transfer)),
            (None, _) => None,
        }
    }

    pub(crate) fn parties(&self) -> impl Iterator<Item = &Party> {
        let credited = self.credit.iter().map(|it| &it.customer);
        self.order.iter().flat_map(Order::parties).chain(credited)
    }

    pub(crate) fn has_account(&self) -> bool {
        self.parties().any(Party::is_account)
    }

    pub fn debits(&self) -> impl Iterator<Item = Leg<'_>> {
        let paid = self.order.iter().map(|it| (&it.payer.customer, it.paid));
        paid.chain(self.trade.iter().map(|it| (&it.customer, it.gives)))
    }

    pub(crate) fn spending_order(&self) -> Option<&Order> {
        self.order.as_ref().filter(|it| !it.spends_nothing())
    }

    /// Its order, if that counts toward an account's daily limit.
    pub(crate) fn accounts_order(&self) -> Option<&Order> {
        self.spending_order()
            .filter(|it| it.payer.is_account() && !it.is_return())
    }

    /// The debits that count toward customers' daily limits.
    pub(crate) fn spends(&self) -> impl Iterator<Item = Leg<'_>> {
        let own = self
            .spending_order()
            .filter(|it| !it.payer.is_account() && !it.is_return());
        (own.map(|it| (&it.payer.customer, it.paid)).into_iter())
            .chain(self.trade.iter().map(|it| (&it.customer, it.gives)))
    }

    pub fn credits(&self) -> impl Iterator<Item = Leg<'_>> {
        let transferred = self.order.iter().filter_map(|order| match &order.to {
            Destination::Customer(payee) => Some((&payee.customer, order.received)),
            _ => None,
        });
        let price = self.trade.iter().map(|it| (&it.customer, it.gets));
        let credited = self.credit.iter();
        (transferred.chain(price)).chain(credited.map(|it| (&it.customer.customer, it.money)))
    }

    /// What it does to the sum of all customers' balances.
    pub fn net(&self) -> BTreeMap<AssetId, i128> {
        let mut net = BTreeMap::new();
        let debits = self.debits().map(|(_, money)| (money, -1));
        for (money, sign) in debits.chain(self.credits().map(|(_, money)| (money, 1))) {
            *net.entry(money.asset).or_default() += sign * i128::from(money.amount);
        }
        net.retain(|_, amount| *amount != 0);
        net
    }

    /// Each with how much of it the deal uses.
    pub fn claims(&self) -> impl Iterator<Item = (Claim, u64)> {
        let ordered = self.order.as_ref().and_then(|it| it.quote);
        let quote = self.trade.as_ref().map(|it| it.quote).or(ordered);
        let received = self.credit.as_ref().and_then(|it| match it.source {
            Source::Refund { of, part, .. } => Some((Claim::RefundReceived(of), part)),
            Source::Remittance { .. } => None,
        });
        let sent = self
            .order
            .as_ref()
            .and_then(|it| match (&it.to, it.purpose) {
                (Destination::Refund { of, .. }, _) => {
                    Some((Claim::RefundSent(*of), it.paid.amount))
                }
                (_, Some(Purpose::Refund(of))) => Some((Claim::RefundReceived(of), it.paid.amount)),
                _ => None,
            });
        [quote.map(|it| (Claim::Quote(it), 1)), sent, received]
            .into_iter()
            .flatten()
    }

    /// Whom it pays, if that is at this firm.
    pub fn payee(&self) -> Option<(&Party, Money)> {
        match (&self.credit, &self.order) {
            (Some(credit), _) => Some((&credit.customer, credit.money)),
            (None, Some(order)) => Some((order.payee()?, order.received)),
            (None, None) => None,
        }
    }

    /// The payment request or hold of this firm's that it pays.
    pub fn intent(&self) -> Option<Id> {
        if let Some(credit) = &self.credit {
            return credit.request;
        }
        match self
            .order
            .as_ref()
            .filter(|it| it.payee().is_some())?
            .purpose?
        {
            Purpose::Request(id) | Purpose::Capture(id) => Some(id),
            Purpose::Refund(_) | Purpose::Return(_) => None,
        }
    }

    /// Its order spends money that a hold has set aside.
    pub(crate) fn is_capture(&self) -> bool {
        let purpose = self.order.as_ref().and_then(|it| it.purpose);
        matches!(purpose, Some(Purpose::Capture(id)) if self.intent() == Some(id))
    }

    /// The reference of the remittance that its order returns.
    pub fn refunded(&self) -> Option<Id> {
        match self.order.as_ref()?.to {
            Destination::Refund { of, .. } => Some(of),
            _ => None,
        }
    }

    /// The partner whose share of the open transfers it counts against. The firm's own orders have none.
    pub fn partner(&self) -> Option<&Text> {
        let trade = self.trade.as_ref().map(|it| &it.firm);
        let sender = trade.or(self.credit.as_ref().map(|it| &it.firm));
        sender.filter(|_| self.order.is_none())
    }

    /// The partner and the money, if the firm's terms apply to it. A refund returns what the firm has sent, so they do not.
    pub(crate) fn taken(&self) -> Option<(&Text, Money)> {
        let credit = self.credit.as_ref().filter(|_| self.order.is_none())?;
        matches!(credit.source, Source::Remittance { .. }).then_some((&credit.firm, credit.money))
    }

    /// What it ties up while its transfer is open.
    pub fn shares(&self) -> Vec<(Share, u64)> {
        let Some(firm) = self.partner() else {
            return vec![(Share::Orders, 1)];
        };
        let given = self.trade.iter().map(|it| it.gives);
        let money = given.map(|it| (Share::Desk(firm.clone(), it.asset), it.amount));
        let entries = [(Share::Partners, 1), (Share::Partner(firm.clone()), 1)];
        money.chain(entries).collect()
    }
}

/// What a transfer's moves between accounts, and out of them, do to one account. [`Deal::net`] must come to the same.
pub fn net_of_moves(terms: &Terms, account: &PublicKey) -> BTreeMap<AssetId, i128> {
    let mut net = BTreeMap::new();
    for it in &terms.moves {
        let sign = i128::from(it.to == Payee::Account(*account)) - i128::from(it.from == *account);
        *net.entry(it.asset).or_default() += sign * i128::from(it.amount);
    }
    net.retain(|_, amount| *amount != 0);
    net
}
