//! Making and ending payment requests and holds. The deals that pay them pass the gate like any other.

use super::deals::{admit, refuse, refuse_if_declined, undecided};
use super::draft::{Decided, Draft, Item, wait_unless};
use super::gate;
use super::grounds::check_phone;
use super::request::{Decision, Placement};
use super::reserved::{Budget, Subject};
use crate::records::{Attempt, Ending, Intent, Reason, Record, Refusal};
use crate::rows::IntentState;
use crate::values::Text;

pub fn ask_for_payment(
    draft: &mut Draft,
    intent: &Intent,
    named: &[(Text, Option<Text>)],
) -> Decided {
    undecided(draft, &intent.key)?;
    for (phone, customer) in named {
        check_phone(draft, phone, customer.as_ref())?;
    }
    gate::check_token(draft, &intent.key.token)?;
    gate::check_pool(draft, &intent.payee)?;
    match gate::check_customer(draft, &intent.payee.customer) {
        Ok(()) => record(
            draft,
            Intent {
                payer: None,
                ..intent.clone()
            },
        ),
        Err(Decision::Declined(reason)) => {
            let refusal = Refusal {
                key: intent.key.clone(),
                reason,
                details: None,
                attempt: Some(Attempt {
                    customer: intent.payee.clone(),
                    money: intent.money,
                    reference: intent.reference.clone(),
                }),
            };
            refuse(draft, &refusal, &intent.payee)
        }
        undecided => undecided,
    }
}

/// A hold passes the gate as the payment that it may become.
pub fn hold(draft: &mut Draft, placement: &Placement, lifetime_ms: u64) -> Decided {
    let decided = admit(draft, placement).and_then(|(deal, clearance)| {
        let order = gate::pass(draft, deal, clearance)?.deal.order;
        let order = order.filter(|it| it.purpose.is_none() && !it.spends_nothing());
        // An account's holds stay in the core.
        let order = order.filter(|it| !it.payer.is_account());
        let order = order.ok_or(Decision::Malformed)?;
        let intent = Intent {
            payee: order.payee().ok_or(Decision::Malformed)?.clone(),
            key: order.key,
            payer: Some(order.payer.customer.clone()),
            money: order.paid,
            reference: order.reference,
            lifetime_ms,
        };
        record(draft, intent)?;
        let balance = Budget::Balance(order.payer.customer, order.paid.asset);
        draft.reserved.take(balance, order.paid.amount);
        Ok(())
    });
    refuse_if_declined(draft, &placement.order, decided)
}

pub fn end(draft: &mut Draft, ending: &Ending) -> Decided {
    let (subject, now_ms) = (Subject::Intent(ending.intent), draft.now_ms());
    let row = draft.books.tables.intents.get(&ending.intent);
    let row = row.ok_or(Decision::Declined(Reason::NotFound))?;
    match row.state {
        IntentState::Open => {}
        IntentState::Paying => return Err(Decision::Wait),
        _ => return Err(Decision::Done),
    }
    match &ending.by {
        Some(token) => gate::check_token(draft, token)?,
        None => wait_unless(row.expires_ms() <= now_ms)?,
    }
    draft.push(Item::new(Record::Ending(ending.clone()), subject))
}

fn record(draft: &mut Draft, intent: Intent) -> Decided {
    let subject = Subject::Key(intent.key.id);
    draft.push(Item::new(Record::Intent(intent.into()), subject))
}
