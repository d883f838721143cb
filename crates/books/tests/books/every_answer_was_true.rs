//! Random schedules in which copies lag, while deposits, freezes, blocks, new secrets and midnights come.
//!
//! Each refusal must have been true, and each payment allowed, at some ledger between its request and its answer.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_books::records::{Reason, Rules, Setting};
use trellis_books::*;
use trellis_ledger::{Hash, Payment};

use crate::network::*;
use crate::scene::*;

const SCHEDULES: u64 = 60;
const STEPS: u32 = 300;
/// Ann's, for a day. Every order is hers.
const LIMIT: u64 = 100;

/// How things stood after one ledger, by books that never lag.
#[derive(Debug)]
struct Truth {
    balance: i128,
    /// By the close times of the ledgers that made her payments.
    spent: u64,
    is_frozen: bool,
    is_blocked: bool,
    secret: Hash,
}

#[derive(Debug)]
struct Sent {
    amount: u64,
    secret: Hash,
    /// The place of the last truth when it came.
    came: usize,
}

struct Run {
    rng: ChaCha8Rng,
    net: Network,
    judge: Gateway,
    copies: Vec<(Gateway, Vec<Asked>)>,
    appends: Vec<Payment>,
    truths: Vec<Truth>,
    /// By their keys, which are their stamps.
    unanswered: BTreeMap<u64, Sent>,
    paid_by_day: BTreeMap<u64, u64>,
    seen: BTreeSet<String>,
}

impl Truth {
    fn reasons_against(&self, order: &Sent) -> Vec<Reason> {
        let all = [
            (self.is_frozen, Reason::Frozen),
            (self.is_blocked, Reason::Blocked),
            (
                self.balance < order.amount.into(),
                Reason::InsufficientFunds,
            ),
            (self.spent + order.amount > LIMIT, Reason::OverLimit),
        ];
        all.into_iter().filter(|it| it.0).map(|it| it.1).collect()
    }

    fn backs(&self, order: &Sent, answer: Is) -> bool {
        match answer {
            Is::Refused(reason) => self.reasons_against(order).contains(&reason),
            _ => self.reasons_against(order).is_empty() && self.secret == order.secret,
        }
    }
}

fn new_secret(secret: Hash) -> Change {
    let mut setting = policy(Rules::default());
    if let Setting::Policy(it) = &mut setting {
        it.tokens.values_mut().for_each(|it| it.hash = secret);
    }
    Change::Setting(setting)
}

impl Run {
    fn new(seed: u64, mut scene: Scene) -> Run {
        let mut judge = scene.at(NORTH).clone();
        judge.rehearses = false;
        Run {
            rng: ChaCha8Rng::seed_from_u64(seed),
            net: scene.net,
            copies: vec![(judge.clone(), Vec::new()); 2],
            judge,
            appends: Vec::new(),
            truths: Vec::new(),
            unanswered: BTreeMap::new(),
            paid_by_day: BTreeMap::new(),
            seen: BTreeSet::new(),
        }
    }

    fn ask(&mut self, key: u64) {
        let (amount, came) = (
            *[10, 20, 45].choose(&mut self.rng).unwrap(),
            self.truths.len() - 1,
        );
        let (copy, requests) = self.copies.choose_mut(&mut self.rng).unwrap();
        let name = text("back-end");
        let secret = copy.books.tables.grant(&name).unwrap().hash;
        let token = Credential {
            name,
            secret: Some(secret),
            scopes: [].into(),
        };
        requests.push(Asked {
            request: payment(&key.to_string(), "ann", "bob", usd(amount)),
            grounds: Grounds::new(Authority::Token(token), Stamp(key)),
        });
        self.unanswered.insert(
            key,
            Sent {
                amount,
                secret,
                came,
            },
        );
    }

    fn serve(&mut self) {
        let (copy, requests) = self.copies.choose_mut(&mut self.rng).unwrap();
        let ledgers = *[0, 1, 999].choose(&mut self.rng).unwrap();
        copy.post_some(&self.net, ledgers).unwrap();
        copy.writer.entropy = Hash(self.rng.random());
        let (decisions, append) = copy.decide_on_grounds(requests);
        let mut decisions = decisions.into_iter();
        requests.retain(|_| !matches!(decisions.next(), Some(Decision::Done | Decision::Revoked)));
        self.appends.extend(append);
    }

    fn close(&mut self) {
        let (rng, net, ann) = (&mut self.rng, &self.net, NORTH.customer("ann").public());
        let change = |it| vec![self.judge.clone().write(&[self.judge.changing(it)])];
        let others = match rng.random_range(0..20) {
            0..4 => vec![net.deposit(&[ann], usd(10))],
            4..8 => vec![net.freeze(ann, USD, rng.random_bool(0.3))],
            8 => change(Change::Controls(controls("bob", rng.random_bool(0.2), &[]))),
            9 => change(new_secret(Hash(rng.random()))),
            _ => net.sweeps(NORTH, "ann"),
        };
        let gap_ms = match rng.random_bool(0.05) {
            true => (DAY_MS - net.now_ms() % DAY_MS).saturating_sub(6 * GAP_MS),
            false => 0,
        };
        let payments = [std::mem::take(&mut self.appends), others].concat();
        self.net.close_after(gap_ms.max(GAP_MS), &payments);
        self.judge.catch_up(&self.net).unwrap();
        self.judge_answers();
    }

    fn judge_answers(&mut self) {
        let day = self.net.now_ms() / DAY_MS;
        let spent = self.paid_by_day.entry(day).or_default();
        let balance_now = self.judge.balance("ann", USD).amount;
        self.unanswered.retain(|key, order| {
            let answer = Is::of(self.judge.answer(&key.to_string()).as_ref());
            if answer == Is::Undecided {
                return true;
            }
            let meanwhile = &self.truths[order.came..];
            // A shortfall is judged at the end of the ledger that brings it, which is before its answer too.
            let is_short_now = VERSION >= RecordsVersion::Two
                && answer == Is::Refused(Reason::InsufficientFunds)
                && balance_now < order.amount.into();
            assert!(
                is_short_now || meanwhile.iter().any(|it| it.backs(order, answer)),
                "{answer:?} was never true of {order:?}: {meanwhile:?}"
            );
            *spent += if answer == Is::Confirmed {
                order.amount
            } else {
                0
            };
            self.seen.insert(format!("{answer:?}"));
            false
        });
        assert!(*spent <= LIMIT, "a day's ledgers have passed its limit");
        let (balance, tables) = (self.judge.balance("ann", USD), &mut self.judge.books.tables);
        self.truths.push(Truth {
            balance: balance.amount,
            spent: *spent,
            is_frozen: !balance.frozen.is_empty(),
            is_blocked: tables.customers.get(&text("bob")).unwrap().controls.blocked,
            secret: tables.grant(&text("back-end")).unwrap().hash,
        });
    }
}

#[test]
fn each_refusal_was_true_and_each_payment_allowed_while_its_request_waited() {
    run_schedules(Scene::new());
}

pub fn run_schedules(mut scene: Scene) {
    let mut seen = BTreeSet::new();
    scene.change(NORTH, new_secret(Hash::default()));
    scene.change(
        NORTH,
        Change::Controls(controls("ann", false, &[usd(LIMIT)])),
    );
    for seed in 0..SCHEDULES {
        println!("seed {seed}");
        let mut run = Run::new(seed, scene.clone());
        run.close();
        for step in 1..=STEPS {
            match run.rng.random_range(0..10) {
                0 => run.ask(step.into()),
                1..4 => run.close(),
                _ => run.serve(),
            }
        }
        seen.append(&mut run.seen);
    }
    assert_eq!(seen.len(), 5, "schedules came only to {seen:?}");
}
