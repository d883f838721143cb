//! The JSON that a back end writes and reads, as `docs/gateway/` describes it. It shares no type with the gateway.

use serde::Deserialize;
use serde_json::{Value, json};

use super::api::{Call, Failure};
use crate::gateways::record::{Credit, Event, Fate, Paid};
use crate::gateways::script::Order;
use crate::gateways::terms::{Customer, Firm, Holdings, Key, OrderNumber, decimal, key_of, money};
use crate::workload::OrderKind;

/// The payee is named by its phone number. `firms` are the names of all. Only a core ledger's order has a deadline.
pub fn request(
    number: OrderNumber,
    order: &Order,
    firms: &[String],
    deadline_ms: Option<u64>,
) -> Call {
    let (firm, amount) = (&firms[usize::from(order.payee.firm)], decimal(order.cents));
    let (path, rest) = match order.kind {
        OrderKind::Within | OrderKind::Refusal => ("/v1/payments", String::new()),
        OrderKind::Payout => unreachable!("a row is sent with its payout"),
        OrderKind::Remittance => ("/v1/remittances", format!(r#","firm":"{firm}""#)),
        OrderKind::Exchange => (
            "/v1/remittances",
            format!(r#","firm":"{firm}","payee_asset":"KES""#),
        ),
    };
    let (from, to) = (order.payer.id(), order.payee.phone());
    let parties = match deadline_ms {
        None => format!(r#""from":"{from}","to":"{to}""#),
        Some(deadline_ms) => {
            let pool = Customer::pool(order.payer.firm).id();
            let to = match order.payee.firm == order.payer.firm {
                true => format!(r#""to":"{pool}","to_account":"{}""#, order.payee.id()),
                false => format!(r#""to":"{to}","originator":{}"#, person(order.payer)),
            };
            format!(r#""from":"{pool}","from_account":"{from}","deadline_ms":{deadline_ms},{to}"#)
        }
    };
    let body = format!(r#"{{{parties},"amount":"{amount}","asset":"USD"{rest}}}"#);
    Call::post(path, Some(key_of(number)), body)
}

pub fn person(customer: Customer) -> Value {
    let name =
        json!({"primaryIdentifier": customer.name(), "naturalPersonNameIdentifierType": "LEGL"});
    json!({"naturalPerson": {"name": {"nameIdentifier": [name]}, "customerIdentification": customer.id()}})
}

/// A `Payment` or an `Entry`, with the fields that the lab checks.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Data<'a> {
    pub id: &'a str,
    pub status: &'a str,
    idempotency_key: Option<&'a str>,
    from: &'a str,
    customer: &'a str,
    account: Option<&'a str>,
    amount: &'a str,
    asset: &'a str,
    received_amount: &'a str,
    received_asset: &'a str,
    ledger: Option<u64>,
}

#[derive(Deserialize)]
pub struct Envelope<'a, T> {
    /// Only an event in a batch has it.
    pub id: Option<&'a str>,
    #[serde(rename = "type")]
    kind: &'a str,
    pub data: T,
}

#[derive(Deserialize)]
pub struct Balances<'a> {
    #[serde(borrow)]
    balances: Vec<Data<'a>>,
}

#[derive(Deserialize)]
pub struct History<'a> {
    #[serde(borrow)]
    entries: Vec<Data<'a>>,
}

impl History<'_> {
    /// Whether it is that customer's alone, has the newest first, and begins at `ledger` or later.
    pub fn is_sound(&self, customer: Customer, ledger: u64) -> bool {
        let (id, ledgers) = (customer.id(), self.entries.iter().map(|it| it.ledger));
        self.entries.iter().all(|it| it.customer == id)
            && ledgers.clone().rev().is_sorted()
            && ledgers.max().flatten() >= Some(ledger)
    }
}

impl Data<'_> {
    pub fn fate(&self, firm: Firm) -> Option<Fate> {
        match self.status {
            "confirmed" => self.paid(firm).map(Fate::Paid),
            "expired" => Some(Fate::Expired),
            _ => None,
        }
    }

    fn paid(&self, firm: Firm) -> Option<Paid> {
        Some(Paid {
            ledger: self.ledger?,
            payer: Customer::with_id(firm, self.account.unwrap_or(self.from))?,
            paid: money(self.amount, self.asset)?,
            received: money(self.received_amount, self.received_asset)?,
        })
    }

    fn credit(&self, firm: Firm) -> Option<Credit> {
        Some(Credit {
            ledger: self.ledger?,
            payee: Customer::with_id(firm, self.account.unwrap_or(self.customer))?,
            money: money(self.amount, self.asset)?,
        })
    }
}

impl Envelope<'_, Data<'_>> {
    pub fn event(&self, firm: Firm) -> Option<Event> {
        let data = &self.data;
        match (self.kind, data.idempotency_key) {
            ("payment.confirmed" | "payment.expired", Some(key)) => {
                Some(Event::Ended(Key::parse(key)?, data.fate(firm)?))
            }
            ("payment.confirmed", None) => data.paid(firm).map(Event::Traded),
            (
                "payment.expired" | "payout.running" | "payout.completed" | "review.allowed"
                | "review.screening",
                _,
            ) => Some(Event::Other),
            ("transfer.received" | "remittance.received", _) => {
                data.credit(firm).map(Event::Received)
            }
            ("deposit.received", _) => data.credit(firm).map(Event::Deposited),
            _ => None,
        }
    }
}

impl Balances<'_> {
    pub fn holdings(&self) -> Option<Holdings> {
        let mut holdings = Holdings::default();
        for balance in &self.balances {
            let money = money(balance.amount, balance.asset)?;
            holdings[usize::from(money.asset)] = money.amount.try_into().ok()?;
        }
        Some(holdings)
    }
}

impl Failure {
    pub fn fate(&self) -> Option<Fate> {
        self.unpaid.then_some(match self.code.as_str() {
            "insufficient_funds" => Fate::InsufficientFunds,
            _ => Fate::Refused,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_of_history_that_is_stale_or_anothers_or_out_of_order_is_unsound() {
        let [own, other] = [1, 2].map(|number| Customer { firm: 0, number });
        let is_sound = |entries: &[(Customer, u64)]| {
            let entry =
                |it: &(Customer, u64)| serde_json::json!({"customer": it.0.id(), "ledger": it.1});
            let page = serde_json::json!({"entries": Vec::from_iter(entries.iter().map(entry))})
                .to_string();
            serde_json::from_str::<History>(&page)
                .unwrap()
                .is_sound(own, 7)
        };
        assert!(is_sound(&[(own, 7), (own, 3)]));
        assert!(!is_sound(&[]) && !is_sound(&[(own, 6)]));
        assert!(!is_sound(&[(own, 7), (other, 3)]) && !is_sound(&[(own, 3), (own, 7)]));
    }
}
