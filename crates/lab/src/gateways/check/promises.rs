//! Holds what the back ends were told to what the ledgers say, by the promises of `docs/gateway.md`.

use std::collections::{BTreeMap, HashMap, HashSet};

use rayon::slice::ParallelSliceMut;

use super::replay::Replay;
use crate::check::{Findings, Promise};
use crate::clock::Micros;
use crate::gateways::record::{BalanceRead, Credit, Event, Fate, Paid, Record};
use crate::gateways::script::Order;
use crate::gateways::terms::{Customer, Firm, Holdings, Key};

/// All but the back ends' own record.
#[derive(Clone, Default)]
pub struct Evidence {
    pub replay: Replay,
    /// When each ledger was proposed, on the run's clock.
    pub proposed: BTreeMap<u64, Micros>,
    /// `None` if the gateways never came to rest.
    pub closing: Option<Closing>,
}

/// The money after the replay's last ledger.
#[derive(Clone, Default)]
pub struct Closing {
    /// As the gateways' databases have it.
    pub customers: HashMap<Customer, Holdings>,
    /// As core ledgers have posted it from their statements.
    pub posted: HashMap<Customer, Holdings>,
    /// As a node has it.
    pub accounts: BTreeMap<Firm, Holdings>,
}

pub fn check(script: &[Order], record: &mut Record, evidence: &Evidence) -> Findings {
    let (replay, mut findings) = (&evidence.replay, evidence.replay.findings.clone());
    for what in &record.nonsense {
        findings.violate(Promise::FinalAnswers, what);
    }
    check_orders(script, replay, &mut findings);
    for answer in &record.answers {
        let (order, told, fate) = (
            answer.order,
            answer.fate,
            replay.fates.get(&Key::Order(answer.order)),
        );
        if fate != Some(&told) {
            let what = format!("order {order} was answered {told:?}, but the ledger has {fate:?}");
            findings.violate(Promise::FinalAnswers, what);
        }
    }
    check_payouts(record, replay, &mut findings);
    check_webhooks(record, evidence, &mut findings);
    for read in record
        .balance_reads
        .iter()
        .filter(|it| !evidence.allows(it))
    {
        findings.violate(
            Promise::Balances,
            format!("no ledger of its time gives {read:?}"),
        );
    }
    if let Some(closing) = &evidence.closing {
        check_closing(closing, replay, &mut findings);
    }
    findings
}

/// Each order that was paid moved just what it said, to its payee and in the same ledger. Nobody else got anything.
fn check_orders(script: &[Order], replay: &Replay, findings: &mut Findings) {
    let (mut owed, mut are_paid) = (Vec::new(), HashSet::new());
    for (key, fate) in &replay.fates {
        let Fate::Paid(Paid {
            ledger,
            payer,
            paid,
            received,
        }) = *fate
        else {
            continue;
        };
        let number = key.order(&replay.payouts);
        if !are_paid.insert(number) {
            findings.violate(
                Promise::PaidOnce,
                format!("{key:?} paid an order that another key paid"),
            );
        }
        let order = number.and_then(|it| script.get(it as usize));
        if order.map(|it| (it.payer, it.paid(), it.received())) != Some((payer, paid, received)) {
            findings.violate(Promise::AsOrdered, format!("{order:?} became {fate:?}"));
        }
        let order = order.filter(|it| replay.own.contains(&it.payee.firm));
        owed.extend(order.map(|it| Credit {
            ledger,
            payee: it.payee,
            money: it.received(),
        }));
    }
    let credited = replay.events.iter().filter_map(|(_, event)| match event {
        Event::Received(credit) => Some(*credit),
        _ => None,
    });
    for (credit, surplus) in surpluses(credited, owed) {
        let what = match surplus > 0 {
            true => format!("nobody paid for {credit:?}"),
            false => format!("an order was paid without {credit:?}"),
        };
        findings.violate(Promise::AsOrdered, what);
    }
}

fn check_payouts(record: &Record, replay: &Replay, findings: &mut Findings) {
    let mut totals = HashMap::<_, (u32, u64)>::new();
    for decided in &replay.fates {
        if let (Key::Row { payout, .. }, Fate::Paid(it)) = decided {
            let (rows, cents) = totals.entry(payout).or_default();
            (*rows, *cents) = (*rows + 1, *cents + it.paid.amount);
        }
    }
    for answer in &record.payouts {
        let total = totals.get(&answer.id).copied().unwrap_or_default();
        if replay.payouts.get(&answer.id) != Some(&answer.first)
            || answer.completed.is_some_and(|it| it != total)
        {
            let what = format!("a back end got {answer:?}, but the ledgers have paid {total:?}");
            findings.violate(Promise::FinalAnswers, what);
        }
    }
}

fn check_webhooks(record: &mut Record, evidence: &Evidence, findings: &mut Findings) {
    let mut told: Vec<(Firm, Event)> = Vec::new();
    for copies in record.deliveries() {
        let first = copies[0];
        if let Some(other) = copies.iter().find(|it| it.event != first.event) {
            findings.violate(
                Promise::Webhooks,
                format!("one id was {first:?}, and then {other:?}"),
            );
        }
        told.extend((first.event != Event::Other).then_some((first.firm, first.event)));
    }
    for (event, surplus) in surpluses(told, evidence.replay.events.iter().copied()) {
        if surplus > 0 {
            findings.violate(
                Promise::Webhooks,
                format!("a webhook invented or repeated {event:?}"),
            );
        } else if evidence.closing.is_some() {
            findings.violate(Promise::Webhooks, format!("no webhook told of {event:?}"));
        }
    }
}

fn check_closing(closing: &Closing, replay: &Replay, findings: &mut Findings) {
    let has_money = |it: &(Customer, Holdings)| it.1 != Holdings::default();
    let booked = closing
        .customers
        .iter()
        .map(|(customer, it)| (*customer, *it));
    for (balance, surplus) in surpluses(
        booked.filter(has_money),
        replay.holdings().filter(has_money),
    ) {
        let only = if surplus > 0 { "books" } else { "ledgers" };
        findings.violate(
            Promise::Balances,
            format!("at the end, only the {only} give {balance:?}"),
        );
    }
    let nets = |all: &HashMap<Customer, Holdings>| {
        Vec::from_iter(all.iter().map(|it| (*it.0, *it.1)).filter(has_money))
    };
    for (net, surplus) in surpluses(nets(&closing.posted), nets(&replay.accounts)) {
        let only = if surplus > 0 { "statements" } else { "ledgers" };
        findings.violate(
            Promise::Balances,
            format!("at the end, only the {only} give {net:?}"),
        );
    }
    let mut totals = BTreeMap::<Firm, Holdings>::new();
    for (customer, holdings) in replay.holdings() {
        let total = totals.entry(customer.firm).or_default().iter_mut();
        total.zip(holdings).for_each(|(total, held)| *total += held);
    }
    if totals != closing.accounts {
        let what = format!(
            "the customers have {totals:?}, and the accounts {:?}",
            closing.accounts
        );
        findings.violate(Promise::Balances, what);
    }
}

impl Evidence {
    /// Whether the customer held that after some ledger that was neither older than the back end knew, nor yet to come.
    fn allows(&self, read: &BalanceRead) -> bool {
        let history = self
            .replay
            .histories
            .get(&read.customer)
            .map_or(&[][..], |it| it);
        let (past, later) =
            history.split_at(history.partition_point(|it| it.0 <= read.known_ledger));
        let was_proposed = |it: &&(u64, Holdings)| self.proposed[&it.0] <= read.heard;
        let mut possible = past
            .last()
            .into_iter()
            .chain(later.iter().take_while(was_proposed));
        possible.any(|(_, holdings)| *holdings == read.holdings)
    }
}

/// Each item that `found` has more or less often than `expected` has, and by how many.
fn surpluses<T: Ord + Copy + Send>(
    found: impl IntoIterator<Item = T>,
    expected: impl IntoIterator<Item = T>,
) -> Vec<(T, i32)> {
    let expected = expected.into_iter().map(|it| (it, -1));
    let mut all = Vec::from_iter(found.into_iter().map(|it| (it, 1)).chain(expected));
    all.par_sort_unstable();
    let equals = all.chunk_by(|one, other| one.0 == other.0);
    let sums = equals.map(|equals| (equals[0].0, equals.iter().map(|it| it.1).sum()));
    sums.filter(|(_, surplus)| *surplus != 0).collect()
}
