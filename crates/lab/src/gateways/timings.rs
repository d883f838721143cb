//! When each order reached each stage. An order's payer and payee may be at different hosts, so each host hands back its own part.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::check::Evidence;
use super::record::{Credit, Event, Fate, Record};
use super::script::Order;
use super::terms::{Key, OrderNumber};
use crate::clock::Micros;
use crate::columns::{self, Row};
use crate::workload::OrderKind;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timings {
    /// By stage: the ledger that paid the order is proposed, its payer has the answer that it should get, and its payee has the webhook.
    pub stages: [Stage; 3],
    /// How many answers and webhooks never came, of the orders that are not in the sample.
    pub lacking: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stage(#[serde(with = "columns")] pub Vec<Reached>);

#[derive(Clone, Copy, Debug)]
pub struct Reached {
    /// The order's place in the sample.
    pub place: u32,
    /// Since it was due, rounded up.
    pub after_ms: u32,
}

impl Row<2> for Reached {
    const IS_RISING: [bool; 2] = [true, false];

    fn to_numbers(&self) -> [u64; 2] {
        [self.place.into(), self.after_ms.into()]
    }

    fn from_numbers([place, after_ms]: [u64; 2]) -> Reached {
        Reached {
            place: place as u32,
            after_ms: after_ms as u32,
        }
    }
}

impl Timings {
    /// The sample is every `stride`th order.
    pub fn new(
        script: &[Order],
        stride: usize,
        record: &mut Record,
        evidence: &Evidence,
    ) -> Timings {
        let (replay, mut timings) = (&evidence.replay, Timings::default());
        let (answers, mut webhooks) = (
            first_answers(script, record, evidence),
            first_webhooks(record),
        );
        let ledgers =
            HashMap::<_, _>::from_iter(replay.fates.iter().filter_map(|(key, fate)| match fate {
                Fate::Paid(paid) => Some((key.order(&replay.payouts)?, paid.ledger)),
                _ => None,
            }));
        for (number, order) in script.iter().enumerate() {
            let ledger = ledgers.get(&(number as OrderNumber)).copied();
            let mut note = |stage: usize, time: Option<Micros>| match time {
                _ if number % stride != 0 => timings.lacking += u64::from(time.is_none()),
                None => {}
                Some(time) => timings.stages[stage].0.push(Reached {
                    place: (number / stride) as u32,
                    after_ms: time.saturating_sub(order.due).div_ceil(1_000) as u32,
                }),
            };
            if replay.own.contains(&order.payer.firm) {
                ledger
                    .iter()
                    .for_each(|it| note(0, Some(evidence.proposed[it])));
                note(1, answers[number]);
            }
            if replay.own.contains(&order.payee.firm) && order.kind != OrderKind::Refusal {
                let (payee, money) = (order.payee, order.received());
                note(
                    2,
                    ledger.and_then(|ledger| {
                        webhooks
                            .get_mut(&Credit {
                                ledger,
                                payee,
                                money,
                            })?
                            .pop()
                    }),
                );
            }
        }
        timings
    }
}

/// By order. A payout's row has its answer in a webhook.
fn first_answers(script: &[Order], record: &Record, evidence: &Evidence) -> Vec<Option<Micros>> {
    let replies = record
        .answers
        .iter()
        .map(|it| (it.order, it.heard, it.fate));
    let rows = record.webhooks.iter().filter_map(|it| match it.event {
        Event::Ended(key @ Key::Row { .. }, fate) => {
            Some((key.order(&evidence.replay.payouts)?, it.heard, fate))
        }
        _ => None,
    });
    let mut firsts: Vec<Option<Micros>> = vec![None; script.len()];
    for (order, heard, fate) in replies.chain(rows) {
        let kind = script.get(order as usize).map(|it| it.kind);
        if let (Some(OrderKind::Refusal), Fate::InsufficientFunds) | (Some(_), Fate::Paid(_)) =
            (kind, fate)
        {
            let first = firsts[order as usize].get_or_insert(heard);
            *first = heard.min(*first);
        }
    }
    firsts
}

/// Nothing tells equal credits of one ledger apart, so each of their orders takes one of their webhooks.
fn first_webhooks(record: &mut Record) -> HashMap<Credit, Vec<Micros>> {
    let mut webhooks = HashMap::<Credit, Vec<Micros>>::new();
    for first in record.deliveries().map(|copies| copies[0]) {
        if let Event::Received(credit) = first.event {
            webhooks.entry(credit).or_default().push(first.heard);
        }
    }
    webhooks
}
