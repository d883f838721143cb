//! Customers, keys and money: as numbers in the lab, and as texts at a gateway.

use std::collections::HashMap;

use trellis_ledger::AssetId;

use crate::workload::Gateways;

pub const WEBHOOK_SECRET: &str = "whsec_bm8gc2VjcmV0OiBpdCBpcyB0aGUgbGFiLnMgb3du";
/// Where a back end takes the questions of screening. It takes webhooks everywhere else.
pub const SCREENING_PATH: &str = "/screening";
/// And the questions for a core ledger.
pub const CORE_PATH: &str = "/core";

/// By [`AssetId`].
pub const ASSETS: [&str; 2] = ["KES", "USD"];
pub const KES: AssetId = 0;
pub const USD: AssetId = 1;
pub const SHILLINGS_A_DOLLAR: u64 = 129;

/// Multiplying by it scatters the busiest customers over a database's indexes, as real ones are.
const SCATTER: u32 = 0x9e37_79b1;
const GATHER: u32 = 0x0e8b_2f51;
const _: () = assert!(SCATTER.wrapping_mul(GATHER) == 1);

/// A firm's place among the workload's gateways.
pub type Firm = u16;
/// An order's place in the script.
pub type OrderNumber = u32;
/// The first half of it.
pub type PayoutId = u64;
/// By [`AssetId`], in cents.
pub type Holdings = [i64; ASSETS.len()];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Customer {
    pub firm: Firm,
    pub number: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Money {
    pub asset: AssetId,
    /// In cents.
    pub amount: u64,
}

/// An idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    Order(OrderNumber),
    /// The gateway's own, for one attempt at a payout's row. Rows count from 1.
    Row {
        payout: PayoutId,
        row: u32,
        attempt: u16,
    },
}

impl Customer {
    /// That of a firm which is only a rail. Its other customers are accounts in its core, under the same ids.
    pub fn pool(firm: Firm) -> Customer {
        let number = u32::MAX;
        Customer { firm, number }
    }

    pub fn name(self) -> String {
        format!("Customer {}", self.number)
    }

    pub fn with_phone(firm: Firm, phone: &str) -> Option<Customer> {
        let scattered: u32 = phone.strip_prefix("+1")?.parse().ok()?;
        let number = scattered.wrapping_mul(GATHER);
        Some(Customer { firm, number })
    }

    pub fn id(self) -> String {
        format!("c{:08x}", self.number.wrapping_mul(SCATTER))
    }

    pub fn phone(self) -> String {
        format!("+1{:010}", self.number.wrapping_mul(SCATTER))
    }

    pub fn with_id(firm: Firm, id: &str) -> Option<Customer> {
        let scattered = u32::from_str_radix(id.strip_prefix('c')?, 16).ok()?;
        let number = scattered.wrapping_mul(GATHER);
        Some(Customer { firm, number })
    }
}

/// As long as a UUID.
pub fn key_of(order: OrderNumber) -> String {
    format!("{:08x}-{order:027}", order.wrapping_mul(SCATTER))
}

pub fn payout_with_id(id: &str) -> Option<PayoutId> {
    PayoutId::from_str_radix(id.strip_prefix("po_")?.get(..16)?, 16).ok()
}

impl Key {
    pub fn parse(text: &str) -> Option<Key> {
        let Some((payout, rest)) = text.split_once('·') else {
            return text.split_once('-')?.1.parse().ok().map(Key::Order);
        };
        let (row, attempt) = rest.split_once('·')?;
        Some(Key::Row {
            payout: payout_with_id(payout)?,
            row: row.parse().ok()?,
            attempt: attempt.parse().ok()?,
        })
    }

    /// `payouts` has the number of each one's first row.
    pub fn order(self, payouts: &HashMap<PayoutId, OrderNumber>) -> Option<OrderNumber> {
        match self {
            Key::Order(number) => Some(number),
            Key::Row { payout, row, .. } => payouts.get(&payout)?.checked_add(row.checked_sub(1)?),
        }
    }
}

pub fn decimal(cents: u64) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}

pub fn asset_called(code: &str) -> Option<AssetId> {
    (0..)
        .zip(ASSETS)
        .find_map(|(id, it)| (it == code).then_some(id))
}

pub fn money(amount: &str, asset: &str) -> Option<Money> {
    let (whole, cents) = amount.split_once('.').filter(|it| it.1.len() == 2)?;
    let whole = whole.parse::<u64>().ok()?.checked_mul(100)?;
    Some(Money {
        asset: asset_called(asset)?,
        amount: whole.checked_add(cents.parse().ok()?)?,
    })
}

/// The desk trades with the money of a customer who comes after all its others.
pub fn desk_customer(gateways: &Gateways) -> Customer {
    let place = gateways
        .place_of(&gateways.desk)
        .expect("the workload was checked when it was read");
    Customer {
        firm: place as Firm,
        number: gateways.firms[place].customers,
    }
}
