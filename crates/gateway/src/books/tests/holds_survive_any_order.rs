//! Remittances, decisions, refunds, blocks, freezes, seeds and restores in a random order. A record that is kept outside
//! the books, and that no restore loses, judges every signature.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use trellis_ledger::Freeze;

use super::*;
use crate::model::{Controls, ReviewDecision};

const UNITS: u64 = 10;

/// Each is `UNITS` of USD to ann, in one output.
struct Remittance {
    reference: Vec<u8>,
    output: u64,
    is_allowed: bool,
    is_refunded: bool,
}

struct World {
    fixture: Fixture,
    random: StdRng,
    ledgers: Vec<AppliedLedger>,
    /// Payments that have been signed. Whoever has them may hold them back, also across a restore.
    waiting: Vec<Payment>,
    spent: BTreeSet<u64>,
    remittances: Vec<Remittance>,
    is_blocked: bool,
    frozen: BTreeSet<PublicKey>,
    backup: Option<String>,
    /// Requests that have been screened or reserved, and not yet paid.
    agreeing: Vec<Pay>,
    step: usize,
    /// How often each thing of note has happened.
    seen: BTreeMap<&'static str, u32>,
}

impl World {
    async fn new(seed: u64) -> World {
        World {
            fixture: Fixture::with_rules(true).await,
            random: StdRng::seed_from_u64(seed),
            ledgers: Vec::new(),
            waiting: Vec::new(),
            spent: BTreeSet::new(),
            remittances: Vec::new(),
            is_blocked: false,
            frozen: BTreeSet::new(),
            backup: None,
            agreeing: Vec::new(),
            step: 0,
            seen: BTreeMap::new(),
        }
    }

    async fn step(&mut self) {
        self.step += 1;
        match self.random.random_range(0..100) {
            0..12 => self.remit().await,
            12..32 => self.review().await,
            32..64 => self.order().await,
            64..78 => self.close(1, Vec::new()).await,
            78..81 => self.close(LEASE_MS, Vec::new()).await,
            81..83 => self.close(EXPIRY_MS, Vec::new()).await,
            83..87 => self.block().await,
            87..92 => self.freeze().await,
            92..93 => drop(self.fixture.change_seed().await),
            93..97 => self.back_up().await,
            _ => self.restore().await,
        }
    }

    fn note(&mut self, what: &'static str) {
        *self.seen.entry(what).or_default() += 1;
    }

    fn now_ms(&self) -> u64 {
        self.fixture.tip.close_time_ms
    }

    fn any_address(&mut self) -> PublicKey {
        let addresses = self.fixture.books.seeds.addresses("ann");
        addresses[self.random.random_range(0..addresses.len())]
    }

    /// The latest are the likeliest to be still open.
    fn any_remittance(&mut self) -> Option<usize> {
        let back = self.random.random_range(1..=4);
        self.remittances.len().checked_sub(back)
    }

    fn returned_by(&mut self, payment: &Payment) -> Option<&mut Remittance> {
        let tail = payment.view().reference().get(16..)?;
        self.remittances.iter_mut().find(|it| it.reference == tail)
    }

    /// The next ledger has `payments` first, and then some of those that wait.
    fn apply(&mut self, after_ms: u64, mut payments: Vec<Payment>) {
        let close_time_ms = self.now_ms() + after_ms;
        for payment in std::mem::take(&mut self.waiting) {
            let view = payment.view();
            if view.expiry_ms() < close_time_ms || view.inputs().any(|it| self.spent.contains(&it))
            {
                continue;
            } else if view.signers().any(|key| self.frozen.contains(&key))
                || self.random.random_bool(0.4)
            {
                self.waiting.push(payment);
                continue;
            }
            self.spent.extend(view.inputs());
            if let Some(remittance) = self.returned_by(&payment) {
                assert!(!remittance.is_refunded, "refunded twice");
                remittance.is_refunded = true;
                self.note("a refund");
            }
            payments.push(payment);
        }
        let ledger = self.fixture.close(close_time_ms, &payments);
        self.ledgers.push(ledger);
    }

    async fn close(&mut self, after_ms: u64, payments: Vec<Payment>) {
        self.apply(after_ms, payments);
        self.fixture.books.post(&self.ledgers, None).await.unwrap();
    }

    async fn remit(&mut self) {
        let reference = format!("{:16}", self.step).into_bytes();
        let units = UNITS;
        let announced = AnnouncementRow {
            reference: hex::encode(&reference),
            expires_ms: self.now_ms() + EXPIRY_MS,
            ..announcement("ann", Money { units, ..GETS })
        };
        self.fixture.books.announce(&announced).await.unwrap();
        let paid = [output(self.any_address(), USD, UNITS)];
        let payment = self.fixture.payment(&[0], &paid, &reference);
        self.remittances.push(Remittance {
            reference,
            output: self.fixture.tip.output_count,
            is_allowed: false,
            is_refunded: false,
        });
        self.close(1, vec![payment]).await;
    }

    async fn review(&mut self) {
        if let Some(place) = self.any_remittance() {
            let allow = self.random.random_bool(0.4);
            self.decide(place, allow).await;
        }
    }

    async fn decide(&mut self, place: usize, allow: bool) {
        let (now_ms, note) = (self.now_ms(), None);
        let (books, remittance) = (&self.fixture.books, &mut self.remittances[place]);
        let history = books.history("ann", None, 1_000).await.unwrap().entries;
        let reference = hex::encode(&remittance.reference);
        let entry = history.into_iter().find(|it| it.reference == reference);
        let id = entry.unwrap().review.unwrap();
        let decided = books.decide_review(&id, "clerk", ReviewDecision { allow, note }, now_ms);
        match decided.await.map_err(|error| error.code) {
            Ok(_) if allow => {
                let is_leaving = |it: &Payment| {
                    it.view().expiry_ms() >= now_ms
                        && it.view().inputs().any(|input| input == remittance.output)
                };
                let has_left = remittance.is_refunded || self.waiting.iter().any(is_leaving);
                assert!(remittance.is_allowed || !has_left, "both sides have it");
                remittance.is_allowed = true;
            }
            Err(ErrorCode::AlreadyRefunded) => self.note("a late decision"),
            _ => {}
        }
    }

    /// The refund of the remittance in `place` if the books know it, and otherwise a payment.
    async fn request(&mut self, key: &str, place: Option<usize>) -> Pay {
        let whole_key = self.fixture.new_key(key).await;
        let mut order = pay(&whole_key, self.random.random_range(1..=UNITS));
        order.agreed_expiry_ms = Some(self.now_ms() + EXPIRY_MS);
        let Some(place) = place else {
            return order;
        };
        let reference = &self.remittances[place].reference;
        let text = hex::encode(reference);
        if self.fixture.books.received_remittance(&text).await.is_ok() {
            let request = json!({ "refund_of": text });
            order.claim.origin = Origin::new(None, PaymentKind::Refund, request);
            order.reference = [format!("{key:16}").as_bytes(), reference].concat();
            (order.price.units, order.firm) = (UNITS, Some("east".into()));
        }
        order
    }

    /// One batch, with new requests and with some that were screened or reserved earlier. Screening allows them all.
    async fn order(&mut self) {
        let is_agreed = |_: &mut Pay| self.random.random_bool(0.6);
        let mut requests = Vec::from_iter(self.agreeing.extract_if(.., is_agreed));
        for number in 0..self.random.random_range(1..=3) {
            let key = format!("{}-{number}", self.step);
            let place = self
                .any_remittance()
                .filter(|_| self.random.random_bool(0.7));
            requests.push(self.request(&key, place).await);
        }
        let as_order = |pay: &Pay| match (&pay.firm, &pay.reservation) {
            (Some(_), None) => Order::Reserve(Reserve {
                claim: pay.claim.clone(),
                from: pay.from.clone(),
                price: pay.price,
                duration_ms: LEASE_MS,
            }),
            _ => Order::Pay(pay.clone()),
        };
        while !requests.is_empty() {
            let orders = Vec::from_iter(requests.iter().map(as_order));
            let batch = Vec::from_iter(orders.iter().map(|order| (order, false)));
            let decided = self.fixture.books.decide(&batch, self.now_ms()).await;
            let decided = decided.unwrap();
            for (mut pay, decision) in std::mem::take(&mut requests)
                .into_iter()
                .zip(decided.decisions)
            {
                match decision {
                    Decision::Unscreened(asked) => {
                        let allowed = serde_json::from_value(json!({ "verdict": "allow" }));
                        pay.claim.origin.note_screening(*asked, allowed.ok());
                        match self.random.random_bool(0.5) {
                            true => requests.push(pay),
                            false => self.agreeing.push(pay),
                        }
                    }
                    Decision::Reserved(reservation) => {
                        pay.reservation = Some(reservation);
                        self.agreeing.push(pay);
                    }
                    Decision::Refused(error) => match error.code {
                        ErrorCode::AlreadyRefunded => self.note("a second refund"),
                        ErrorCode::Blocked => self.note("a block"),
                        ErrorCode::Frozen => self.note("a freeze"),
                        _ => {}
                    },
                    _ => {}
                }
            }
            for row in decided.signed {
                self.judge(row.signed);
            }
        }
    }

    fn judge(&mut self, signed: Payment) {
        let (view, own) = (signed.view(), self.fixture.books.seeds.addresses("ann"));
        assert!(self.frozen.is_empty(), "signed during a freeze");
        if view.outputs().all(|output| own.contains(&output.owner)) {
            self.note("a sweep");
        } else {
            assert!(!self.is_blocked, "signed during a block");
        }
        for held in self.remittances.iter().filter(|it| !it.is_allowed) {
            let goes_back = view.reference().ends_with(&held.reference);
            let is_taken = view.inputs().any(|input| input == held.output);
            assert_eq!(is_taken, goes_back, "held money leaves only as its refund");
        }
        self.waiting.push(signed);
    }

    async fn block(&mut self) {
        self.is_blocked = self.random.random_bool(0.3);
        self.set_controls().await;
    }

    async fn set_controls(&self) {
        let controls = Controls {
            blocked: self.is_blocked,
            ..Controls::default()
        };
        let set = (self.fixture.books).set_controls("ann", &controls, None, self.now_ms());
        set.await.unwrap();
    }

    async fn freeze(&mut self) {
        let (owner, frozen) = match self.frozen.first() {
            Some(&owner) if self.random.random_bool(0.8) => (owner, false),
            _ => (self.any_address(), self.random.random_bool(0.4)),
        };
        self.frozen.remove(&owner);
        self.frozen.extend(frozen.then_some(owner));
        let asset = USD;
        let draft = PaymentBuilder {
            inputs: vec![0],
            freezes: vec![Freeze {
                asset,
                owner,
                frozen,
            }],
            ..Default::default()
        };
        let order = draft.sign(&self.fixture.books.network, &[&stranger()]);
        self.close(1, vec![order.unwrap()]).await;
    }

    async fn back_up(&mut self) {
        let (file, books) = (format!("backup-{}", self.step), &self.fixture.books);
        books.bookmark().await.unwrap();
        let copy = format!("VACUUM INTO '{}'", self.fixture.path(&file));
        self.fixture.execute(&copy).await;
        self.backup = Some(file);
    }

    /// By the steps of the guide.
    async fn restore(&mut self) {
        let Some(file) = self.backup.take() else {
            return;
        };
        self.agreeing.clear();
        self.apply(1, Vec::new());
        self.apply(2 * self.fixture.books.lifetime_ms(), Vec::new());
        self.fixture.reopen(&file, 0).await;
        let books = &self.fixture.books;
        books.adopt_seeds().await.unwrap();
        books.post(&self.ledgers, None).await.unwrap();
        self.set_controls().await;
        let seen = books.alarms().await.unwrap().code();
        assert!(books.clear_alarms(&seen).await.unwrap());
        self.note("a restore");
        // What was allowed before is allowed again, and every sender who has had a refund asks for another.
        for place in 0..self.remittances.len() {
            if self.remittances[place].is_allowed {
                self.decide(place, true).await;
            }
            if self.remittances[place].is_refunded {
                let key = format!("{}-{place}", self.step);
                let again = self.request(&key, Some(place)).await;
                self.agreeing.push(again);
            }
        }
    }
}

#[tokio::test]
async fn no_order_of_events_frees_held_or_frozen_money_or_refunds_twice() {
    let seeds = std::env::var("SEEDS").map_or(8, |count| count.parse().unwrap());
    let mut seen = BTreeMap::<_, u32>::new();
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut world = World::new(seed).await;
        for _ in 0..300 {
            world.step().await;
        }
        for (what, count) in world.seen {
            *seen.entry(what).or_default() += count;
        }
    }
    println!("{seen:?}");
    assert_eq!(seen.len(), 7, "it met too little");
}
