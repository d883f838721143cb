//! The appends of all firms. Keys and customers' ids are like the lab's, and every order but a refusal has details.
//! Only those of remittances have short hashes.

use std::collections::VecDeque;

use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_books::records::*;
use trellis_books::{AccountKeys, Id, Money, RecordsVersion, Text, sign_append};
use trellis_ledger::accounts::{Append, Move, Payee, ShortId, Step, Terms};
use trellis_ledger::{Hash, Payment, PublicKey};

pub const ORDERS_PER_S: u64 = 30_000;
const START_MS: u64 = 1_800_000_000_000;
const WARM_UP_MS: u64 = 1_500;
/// How long an append is in flight, and so is named by later ones.
const FLIGHT_MS: u64 = 900;
/// A firm appends 100 ms after the last time, or after 25 ms once 32 records wait.
const PACE: [(u64, usize); 2] = [(100, 1), (25, 32)];
/// So many fit an append in either version.
const MOST_RECORDS: usize = 128;

#[derive(Clone, Copy)]
pub struct Form {
    pub version: RecordsVersion,
    pub has_short_hashes: bool,
    pub has_one_root: bool,
    pub has_uuids: bool,
    pub has_uuid_customers: bool,
}

impl Default for Form {
    fn default() -> Form {
        Form {
            version: RecordsVersion::One,
            has_short_hashes: false,
            has_one_root: false,
            has_uuids: false,
            has_uuid_customers: false,
        }
    }
}

struct Firm {
    keys: AccountKeys,
    waiting: Vec<(Record, Option<Step>)>,
    flights: VecDeque<u64>,
    last_ms: u64,
}

struct Traffic {
    form: Form,
    rng: ChaCha8Rng,
    shares: WeightedIndex<f64>,
    firms: Vec<Firm>,
    rows: u32,
}

pub fn one_second(shares: &[f64], form: Form) -> Vec<Payment> {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let firms = Vec::from_iter(shares.iter().map(|_| Firm {
        keys: AccountKeys::of_version(&rng.random(), form.version),
        waiting: Vec::new(),
        flights: VecDeque::new(),
        last_ms: START_MS + rng.random_range(0..100),
    }));
    let shares = WeightedIndex::new(shares).expect("they are positive");
    let (mut it, mut appends) = (
        Traffic {
            form,
            rng,
            shares,
            firms,
            rows: 0,
        },
        Vec::new(),
    );
    for now_ms in START_MS..START_MS + WARM_UP_MS + 1_000 {
        (0..ORDERS_PER_S / 1_000).for_each(|_| it.order());
        let written = it.firms.iter_mut().flat_map(|firm| firm.turn(now_ms, form));
        appends.extend(written.filter(|_| now_ms >= START_MS + WARM_UP_MS));
    }
    appends
}

fn text(text: String) -> Text {
    Text::new(text).expect("it is short")
}

fn name(firm: usize) -> Text {
    text(format!("m{firm:02}"))
}

fn address(firm: usize) -> PublicKey {
    PublicKey(std::array::from_fn(|at| (firm >> (at % 2 * 8)) as u8))
}

impl Traffic {
    fn hash(&mut self) -> Hash {
        match (Hash(self.rng.random()), self.form.has_short_hashes) {
            (hash, true) => shortened(hash),
            (hash, false) => hash,
        }
    }

    fn details(&mut self, tie: Id) -> Hash {
        match (Hash(self.rng.random()), self.form.has_short_hashes) {
            (whole, true) => tied(whole, tie),
            (whole, false) => whole,
        }
    }

    fn uuid(&mut self) -> String {
        let it = format!("{:032x}", self.rng.random::<u128>());
        [&it[..8], &it[8..12], &it[12..16], &it[16..20], &it[20..]].join("-")
    }

    fn customer(&mut self) -> Text {
        text(match self.form.has_uuid_customers {
            true => self.uuid(),
            false => format!("c{:08x}", self.rng.random::<u32>()),
        })
    }

    fn key(&mut self, firm: usize, is_row: bool) -> Key {
        self.rows += u32::from(is_row);
        let (payout, row) = (Id([firm as u8; 16]), self.rows % 1_000 + 1);
        Key {
            id: Id(self.rng.random()),
            text: text(match (is_row, self.form.has_uuids) {
                (true, _) => RowKey {
                    payout,
                    row,
                    attempt: 1,
                }
                .to_string(),
                (false, true) => self.uuid(),
                (false, false) => format!("{:08x}-{:027}", self.rng.random::<u32>(), self.rows),
            }),
            request: self.hash(),
            token: text("lab".into()),
        }
    }

    fn firm_other_than(&mut self, those: &[usize]) -> usize {
        let mut drawn = (&mut self.rng).sample_iter(&self.shares);
        drawn.find(|it| !those.contains(it)).expect("it never ends")
    }

    fn order(&mut self) {
        let (kind, from) = (self.rng.random_range(0..100), self.firm_other_than(&[]));
        let [is_refused, is_row, is_exchange] = [0..2, 32..35, 35..40].map(|it| it.contains(&kind));
        let to = match kind {
            0..32 => from,
            32..35 => self.firm_other_than(&[]),
            _ => self.firm_other_than(&[from]),
        };
        let paid = Money {
            asset: 0,
            amount: self.rng.random_range(100..5_000),
        };
        let order = Order {
            key: self.key(from, is_row),
            payer: self.customer().into(),
            paid,
            to: match to == from {
                true => Destination::Customer(self.customer().into()),
                false => Destination::Remittance { firm: name(to) },
            },
            received: paid,
            fee: 0,
            quote: None,
            reference: Vec::new(),
            details: Some(Hash(self.rng.random())),
            purpose: None,
        };
        if is_refused {
            let refusal = Refusal::of(&order, Reason::InsufficientFunds);
            self.firms[from]
                .waiting
                .push((Record::Refusal(refusal), None));
        } else if to == from {
            self.firms[from].deal(None, |it| it.order = Some(order));
        } else {
            let desk = is_exchange.then(|| self.firm_other_than(&[from, to]));
            self.remit(order, from, desk, to);
        }
    }

    fn remit(&mut self, mut order: Order, from: usize, desk: Option<usize>, to: usize) {
        order.details = Some(self.details(order.key.id));
        let transfer = Hash(self.rng.random());
        let authorization = Step::Authorize {
            transfer,
            initiator: address(from),
            expiry_ms: 0,
        };
        let mut legs = vec![(from, desk.unwrap_or(to), order.paid)];
        if let Some(desk) = desk {
            let (gets, quote) = (order.paid, Id(self.rng.random()));
            let gives = Money {
                asset: 1,
                amount: 129 * gets.amount,
            };
            (order.received, order.fee, order.quote) = (gives, gets.amount / 200, Some(quote));
            legs.push((desk, to, gives));
            let trade = Trade {
                customer: self.customer(),
                gives,
                gets,
                quote,
                firm: name(from),
            };
            self.firms[desk].deal(Some(authorization.clone()), |it| it.trade = Some(trade));
        }
        let credit = Credit {
            customer: self.customer().into(),
            money: order.received,
            firm: name(from),
            source: Source::Remittance {
                senders_id: order.key.id,
            },
            request: None,
            details: Some(self.details(Id::of(transfer))),
        };
        self.firms[to].deal(Some(authorization), |it| it.credit = Some(credit));
        let moves = legs
            .into_iter()
            .map(|(from, to, Money { asset, amount })| Move {
                from: address(from),
                to: Payee::Account(address(to)),
                asset,
                amount,
            });
        let terms = Terms {
            moves: moves.collect(),
            expiry_ms: desk.map_or(u64::MAX, |_| START_MS + self.rng.random_range(0..30_000)),
            reference: self.rng.random::<[u8; 32]>().into(),
        };
        self.firms[from].deal(Some(Step::Initiate(terms)), |it| it.order = Some(order));
    }
}

impl Firm {
    fn deal(&mut self, step: Option<Step>, fill: impl FnOnce(&mut Deal)) {
        let mut deal = Deal {
            route: Route::WithinFirm,
            decided_ms: 0,
            deadline_ms: None,
            order: None,
            trade: None,
            credit: None,
        };
        fill(&mut deal);
        self.waiting.push((Record::Deal(deal.into()), step));
    }

    fn turn(&mut self, now_ms: u64, form: Form) -> Vec<Payment> {
        let is_due = |&(gap_ms, least): &(u64, usize)| {
            self.last_ms + gap_ms <= now_ms && self.waiting.len() >= least
        };
        if !PACE.iter().any(is_due) {
            return Vec::new();
        }
        self.last_ms = now_ms;
        self.flights.retain(|sent_ms| sent_ms + FLIGHT_MS > now_ms);
        let mut waiting = std::mem::take(&mut self.waiting);
        let parts = waiting.chunks_mut(MOST_RECORDS);
        parts
            .map(|items| self.append(items, now_ms, form))
            .collect()
    }

    fn append(&mut self, items: &mut [(Record, Option<Step>)], now_ms: u64, form: Form) -> Payment {
        let (expiry_ms, mut append) = (now_ms + 75_000, Append::default());
        append.basis.count = 5_000_000;
        append.names = vec![ShortId::of(&Hash::default()); self.flights.len()];
        self.flights.push_back(now_ms);
        for (record, step) in items.iter_mut() {
            let Record::Deal(deal) = record else { continue };
            deal.decided_ms = now_ms;
            match step {
                Some(Step::Initiate(terms)) => {
                    deal.route = Route::Initiation {
                        step: append.steps.len() as u16,
                    };
                    terms.expiry_ms = terms.expiry_ms.min(expiry_ms);
                    if form.has_one_root {
                        terms.reference.fill(1);
                    }
                }
                Some(Step::Authorize {
                    transfer,
                    expiry_ms,
                    ..
                }) => {
                    (deal.route, *expiry_ms) = (
                        Route::Authorization {
                            transfer: *transfer,
                        },
                        now_ms + 5_000,
                    );
                }
                _ => {}
            }
            append.steps.extend(step.take());
        }
        let records = Vec::from_iter(items.iter().map(|(record, _)| record.clone()));
        let (network, account) = (Hash::default(), self.keys.view.signer);
        sign_append(&self.keys, &network, account, append, &records, expiry_ms).expect("it fits")
    }
}
