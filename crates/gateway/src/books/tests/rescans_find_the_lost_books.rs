//! Books that are restored, learn of customers and seeds at random points while they catch up, and are then rescanned.
//! The books that were lost judge them.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::rows::OutputRow;
use super::*;
use crate::model::{Day, ReviewDecision};

const UNITS: u64 = 10;
const LEAST: u64 = 3;
/// The last is created after the backup.
const CUSTOMERS: [&str; 3] = ["ann", "desk", "late"];

struct World {
    fixture: Fixture,
    random: StdRng,
    ledgers: Vec<AppliedLedger>,
    /// Their payees and references.
    remittances: Vec<(&'static str, String)>,
    refunded: BTreeSet<String>,
}

impl World {
    async fn close(&mut self, payments: &[Payment]) {
        let close_time_ms = self.fixture.tip.close_time_ms + 1;
        self.ledgers
            .push(self.fixture.close(close_time_ms, payments));
        self.fixture.books.post(&self.ledgers, None).await.unwrap();
    }

    async fn step(&mut self, customers: &[&'static str]) {
        let mut any = || customers[self.random.random_range(0..customers.len())];
        let (one, other, key) = (any(), any(), format!("{:16}", self.ledgers.len()));
        let mut order = Pay {
            from: one.into(),
            ..pay(&key, self.random.random_range(LEAST..=UNITS))
        };
        match self.random.random_range(0..100) {
            0..20 => return self.credit(one, UNITS, &key).await,
            // Too little to be swept by itself.
            20..28 => return self.credit(one, 1, "").await,
            28..34 => {
                self.fixture.change_seed().await;
                return;
            }
            34..55 => (order.recipient, order.payee) = (Recipient::Customer, other.into()),
            55..80 if !self.remittances.is_empty() => {
                let place = self.random.random_range(0..self.remittances.len());
                order = self.refund(&key, place);
            }
            _ => {}
        }
        let signed = self.decide(order).await.1;
        let returned = signed
            .iter()
            .filter_map(|it| it.view().reference().get(16..));
        self.refunded.extend(returned.map(hex::encode));
        self.close(&signed).await;
    }

    /// To any of the customer's addresses. A person allows it, refuses it, or leaves it held.
    async fn credit(&mut self, customer: &'static str, units: u64, reference: &str) {
        let addresses = self.fixture.books.seeds.addresses(customer);
        let address = addresses[self.random.random_range(0..addresses.len())];
        if !reference.is_empty() {
            let announced = AnnouncementRow {
                reference: hex::encode(reference),
                ..announcement(customer, Money { units, ..GETS })
            };
            self.fixture.books.announce(&announced).await.unwrap();
            self.remittances.push((customer, announced.reference));
        }
        let paid = [output(address, USD, units)];
        self.close(&[self.fixture.payment(&[0], &paid, reference.as_bytes())])
            .await;
        let books = &self.fixture.books;
        let mut entries = books.history(customer, None, 1).await.unwrap().entries;
        let id = entries.remove(0).review.unwrap();
        if self.random.random_bool(0.9) {
            let (allow, note) = (self.random.random_bool(0.7), None);
            let decided = books.decide_review(&id, "clerk", ReviewDecision { allow, note }, 1);
            decided.await.unwrap();
        }
    }

    fn refund(&self, key: &str, place: usize) -> Pay {
        let (payee, reference) = &self.remittances[place];
        let mut order = pay(key, UNITS);
        let request = json!({ "refund_of": reference });
        order.claim.origin = Origin::new(None, PaymentKind::Refund, request);
        order.reference = [key.as_bytes(), &hex::decode(reference).unwrap()].concat();
        (order.from, order.firm) = (payee.to_string(), Some("east".into()));
        order
    }

    /// With what was signed, sweeps too. Screening allows every payment.
    async fn decide(&self, order: Pay) -> (Decision, Vec<Payment>) {
        let (origin, order) = (order.claim.origin.clone(), Order::Pay(order));
        let mut signed = Vec::new();
        loop {
            let now_ms = self.fixture.tip.close_time_ms;
            let decided = self.fixture.books.decide(&[(&order, false)], now_ms).await;
            let mut decided = decided.unwrap();
            signed.extend(decided.signed.into_iter().map(|row| row.signed));
            match decided.decisions.remove(0) {
                Decision::Unscreened(asked) => {
                    let allowed = serde_json::from_value(json!({ "verdict": "allow" }));
                    origin.note_screening(*asked, allowed.ok());
                }
                decision => return (decision, signed),
            }
        }
    }

    /// All of the customers' outputs, and those that are held.
    async fn outputs(&self) -> [BTreeSet<(u64, String, u32)>; 2] {
        let mut session = self.fixture.books.database.read().await.unwrap();
        let rows = session.query("SELECT * FROM outputs", vec![]);
        let rows: Vec<OutputRow> = rows.await.unwrap();
        let name = |row: &OutputRow| (row.number, row.customer.clone(), row.seed);
        let held = rows.iter().filter(|row| row.review.is_some());
        [rows.iter().map(name).collect(), held.map(name).collect()]
    }

    async fn import(&self) {
        let late = vec![("late".into(), CustomerDetails::default())];
        self.fixture.books.put_customers(late).await.unwrap();
    }

    /// From the backup of the first `backed_up` ledgers and of the seeds up to `known`.
    async fn restore(&mut self, backed_up: usize, known: u32) {
        let seeds = &self.fixture.books.seeds;
        let files = (known + 1..=seeds.newest()).rev().map(|it| seeds.file(it));
        let mut hidden = Vec::from_iter(files.map(|it| (it.with_added_extension("safe"), it)));
        for (safe, file) in &hidden {
            std::fs::rename(file, safe).unwrap();
        }
        self.fixture.reopen("backup", 0).await;
        let books = &self.fixture.books;
        books.declare_restore().await.unwrap();
        let (end, mut posted) = (self.ledgers.len(), backed_up);
        let imported_at = self.random.random_range(0..=hidden.len());
        for step in 0..=hidden.len() + 1 {
            posted = self.random.random_range(posted..=end);
            books.post(&self.ledgers[..posted], None).await.unwrap();
            if step == imported_at {
                self.import().await;
            } else if let Some((safe, file)) = hidden.pop() {
                std::fs::rename(safe, file).unwrap();
                books.adopt_seeds().await.unwrap();
            }
        }
        books.post(&self.ledgers, None).await.unwrap();
        // The second reads all ledgers, and must change nothing.
        for after in [backed_up, 0] {
            let mut rescan = Rescan::after(after as u64);
            for ledger in &self.ledgers[after..] {
                books.rescan(&mut rescan, ledger.clone()).await.unwrap();
            }
            let found = books.finish_rescan(&rescan).await.unwrap().unwrap();
            assert!(after > 0 || found.is_empty(), "found twice");
        }
        let seen = books.alarms().await.unwrap().code();
        assert!(books.clear_alarms(&seen).await.unwrap());
    }
}

#[tokio::test]
async fn whenever_restored_books_learn_of_a_seed_or_a_customer_a_rescan_keeps_each_hold_and_refund()
{
    let seeds = std::env::var("SEEDS").map_or(8, |count| count.parse().unwrap());
    let (mut holds, mut refunds) = (0, 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut world = World {
            fixture: Fixture::with_rules(true).await,
            random: StdRng::seed_from_u64(seed),
            ledgers: Vec::new(),
            remittances: Vec::new(),
            refunded: BTreeSet::new(),
        };
        let books = &world.fixture.books;
        let mut rulebook = books.genesis.rulebook();
        rulebook.junk.min_amounts = vec![LEAST];
        books.learn_rulebook(&rulebook, 1).await.unwrap();
        for _ in 0..25 {
            world.step(&CUSTOMERS[..2]).await;
        }
        let copy = format!("VACUUM INTO '{}'", world.fixture.path("backup"));
        world.fixture.execute(&copy).await;
        let (backed_up, known) = (world.ledgers.len(), world.fixture.books.seeds.newest());
        let remembered = world.remittances.len();
        world.import().await;
        for _ in 0..60 {
            world.step(&CUSTOMERS).await;
        }

        let [all, held] = world.outputs().await;
        world.restore(backed_up, known).await;
        let [found, still_held] = world.outputs().await;
        assert_eq!(found, all);
        assert!(held.is_subset(&still_held), "a hold was lost");
        holds += held.len();
        let totals = world.fixture.books.day_totals(Day::of(0)).await.unwrap();
        assert!(totals.differences.is_empty());
        for place in 0..remembered {
            if world.refunded.contains(&world.remittances[place].1) {
                let mut again = world.refund(&format!("{place:_<16}"), place);
                again.claim.idempotency_key = Some(world.fixture.new_key(&again.claim.id).await);
                let (decision, _) = world.decide(again).await;
                assert_eq!(refusal(decision), ErrorCode::AlreadyRefunded);
                refunds += 1;
            }
        }
    }
    println!("{holds} held outputs, {refunds} second refunds");
    assert!(holds > 0 && refunds > 0, "it met too little");
}
