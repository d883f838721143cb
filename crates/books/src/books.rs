//! The books in memory.

use trellis_ledger::{AssetId, PublicKey};

use crate::encoded::EncodedTable;
use crate::records::{
    Answer, Claim, Grant, Key, Order, Policy, Received, Review, Rules, Setting, SettingName,
    Status, TreasuryOrder,
};
use crate::rows::{
    AccountSpending, Address, Answered, Balance, BaseSeen, Case, CaseCount, ChunkSeen, Claimed,
    Customer, Deposits, Head, InForce, Intended, Payout, PayoutPart, PayoutRow, Phone, Refused,
    Taking, TokenSpending, Transfer,
};
use crate::table::{AnyTable, Table};
use crate::values::{Id, Text};

/// The rules read rows that are not in memory, so their outcome is void. [`Table::load`] each table's [`Table::wanted`], and
/// call again.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("rows must be loaded first")]
pub struct RowsNeeded;

#[derive(Clone)]
pub struct Books {
    pub head: Head,
    pub tables: Tables,
}

macro_rules! tables {
    ($($name:ident: $row:ty,)+) => {
        #[derive(Clone, Default)]
        pub struct Tables {
            $(pub $name: Table<$row>,)+
        }

        impl Tables {
            fn new(is_whole: bool) -> Tables {
                Tables { $($name: Table::new(is_whole),)+ }
            }

            /// Has the `other` tables want what these did, so that a database can load them while these are in use.
            pub fn pass_wanted(&mut self, other: &mut Tables) {
                $(self.$name.pass_wanted(&mut other.$name);)+
            }

            /// Takes in the rows that it lacks. Its own may be newer than those `fetched`.
            pub fn absorb(&mut self, fetched: Tables) {
                $(self.$name.absorb(fetched.$name);)+
            }

            /// Commits the last posting, and returns tables with just its [`Table::changes`].
            pub fn take_changes(&mut self) -> Tables {
                Tables { $($name: self.$name.take_changes(),)+ }
            }

            /// Joins the changes of two postings, as if they had been one.
            pub fn add_changes(&mut self, later: Tables) {
                $(self.$name.add_changes(later.$name);)+
            }

            /// Takes out the rows that have not been used since the last call.
            pub fn age(&mut self) -> Tables {
                Tables { $($name: self.$name.age(),)+ }
            }

            /// Since the last [`Tables::age`].
            pub fn used_rows(&self) -> usize {
                0 $(+ self.$name.used_rows())+
            }

            /// It rises whenever a row is read that has not been loaded.
            pub fn misses(&self) -> u64 {
                0 $(+ self.$name.misses)+
            }

            pub fn changed_rows(&self) -> usize {
                0 $(+ self.$name.changed_rows())+
            }

            /// Every table, with the name of its field. Stores keep rows under that name, so it must never change.
            pub fn named(&self) -> impl Iterator<Item = (&'static str, &dyn EncodedTable)> {
                [$((stringify!($name), &self.$name as &dyn EncodedTable),)+].into_iter()
            }

            /// See [`Tables::named`].
            pub fn named_mut(&mut self) -> impl Iterator<Item = (&'static str, &mut dyn EncodedTable)> {
                [$((stringify!($name), &mut self.$name as &mut dyn EncodedTable),)+].into_iter()
            }

            pub(crate) fn each(&mut self) -> impl Iterator<Item = &mut dyn AnyTable> {
                [$(&mut self.$name as &mut dyn AnyTable,)+].into_iter()
            }
        }
    };
}

tables! {
    customers: Customer,
    phones: Phone,
    addresses: Address,
    balances: Balance,
    deposits: Deposits,
    answers: Answered,
    transfers: Transfer,
    received: Received,
    claims: Claimed,
    reviews: Review,
    payouts: Payout,
    payout_parts: PayoutPart,
    token_spending: TokenSpending,
    settings: InForce,
    bases: BaseSeen,
    chunks: ChunkSeen,
    intents: Intended,
    refusals: Refused,
    treasury_orders: TreasuryOrder,
    takings: Taking,
    account_spending: AccountSpending,
    cases: Case,
    case_counts: CaseCount,
}

impl Books {
    /// Books that are all in memory, and so never need rows. `head` must be new.
    pub fn whole(head: Head) -> Books {
        let tables = Tables::new(true);
        Books { head, tables }
    }

    /// Books whose rows are in a database. All must come from the same read as `head`.
    pub fn partial(head: Head) -> Books {
        let tables = Tables::new(false);
        Books { head, tables }
    }

    /// Whether all rows that have been read were in memory.
    pub fn check_loaded(&mut self) -> Result<(), RowsNeeded> {
        match self.tables.each().any(|table| table.wants_rows()) {
            true => Err(RowsNeeded),
            false => Ok(()),
        }
    }

    /// Makes the last posting's changes part of the rows. A database writes [`Table::changes`] instead.
    pub fn commit(&mut self) {
        self.tables.each().for_each(AnyTable::commit);
    }
}

impl Tables {
    pub fn balance(&mut self, customer: &Text, asset: AssetId) -> Balance {
        let found = self.balances.get(&(customer.clone(), asset)).cloned();
        found.unwrap_or_else(|| Balance::empty(customer, asset))
    }

    pub fn confirmed_order(&mut self, id: Id) -> Option<&Order> {
        match &self.answers.get(&id)?.answer {
            Answer::Order(order, it) if matches!(it.status, Status::Confirmed { .. }) => {
                Some(order)
            }
            _ => None,
        }
    }

    /// How much of the claim deals may still use. A refund's is counted in what the payment's payee got.
    pub fn left_of(&mut self, claim: Claim) -> u64 {
        let whole = match claim {
            Claim::Quote(_) => Some(1),
            Claim::RefundSent(it) => self.received.get(&it).map(|it| it.credit.money.amount),
            Claim::RefundReceived(it) => self.confirmed_order(it).map(|it| it.received.amount),
        };
        let used = self.claims.get(&claim).map_or(0, |it| it.used);
        whole.unwrap_or(0).saturating_sub(used)
    }

    /// Whether the number may be a customer's, though the details at hand give it to nobody, or to several.
    pub fn is_in_doubt(&mut self, phone: &Text) -> bool {
        match self.claimants_of(phone).len() {
            0 => self.phones.get(phone).is_some_and(|it| it.some_are_lost),
            count => count > 1,
        }
    }

    /// The one customer who has that phone number, as far as the details at hand show.
    pub fn holder_of(&mut self, phone: &Text) -> Option<Text> {
        let mut claimants = self.claimants_of(phone);
        claimants.pop().filter(|_| claimants.is_empty())
    }

    /// All whose details have that number. Lost details can come back after their number has been given to another customer.
    pub fn claimants_of(&mut self, phone: &Text) -> Vec<Text> {
        let claims = self.phones.get(phone).into_iter().flat_map(|it| &it.claims);
        let valid = claims.filter(|(id, hash)| {
            self.customers
                .get(id)
                .is_some_and(|it| it.profile.details == Some(*hash))
        });
        valid.map(|(id, _)| id.clone()).collect()
    }

    /// `None` unless the payout has a row with that number.
    pub fn payout_row(&mut self, payout: Id, row: u32) -> Option<PayoutRow> {
        let (part, place) = PayoutPart::place_of(row);
        let found = self.payout_parts.get(&(payout, part));
        let found = found
            .and_then(|it| it.rows.get(place))
            .unwrap_or(&PayoutRow::NEW);
        let payout = self.payouts.get(&payout)?;
        (1..=payout.order.rows)
            .contains(&row)
            .then(|| found.in_round(payout.round))
    }

    /// Whether the key is that of a row whose payout has had its second approver.
    pub(crate) fn is_approved_row(&mut self, key: &Key) -> bool {
        let payout = key.payout_row().and_then(|it| self.payouts.get(&it.payout));
        payout.is_some_and(|it| it.approved_by.is_some())
    }

    pub fn key_prefix(&mut self) -> &str {
        match self
            .settings
            .get(&SettingName::KeyPrefix)
            .map(|it| &it.setting)
        {
            Some(Setting::KeyPrefix(prefix)) => prefix.as_str(),
            _ => "",
        }
    }

    pub fn policy(&mut self) -> Option<&Policy> {
        match &self.settings.get(&SettingName::Policy)?.setting {
            Setting::Policy(policy) => Some(policy),
            _ => None,
        }
    }

    pub fn pin(&mut self, firm: &Text) -> Option<PublicKey> {
        match &self.settings.get(&SettingName::Pin(firm.clone()))?.setting {
            Setting::Pin(pin) => Some(pin.account),
            _ => None,
        }
    }

    /// `None` for a firm that has no `[compliance]` section.
    pub fn rules(&mut self) -> Option<&Rules> {
        self.policy()?.rules.as_ref()
    }

    pub fn grant(&mut self, token: &Text) -> Option<&Grant> {
        self.policy()?.tokens.get(token)
    }
}
