//! Copies of one gateway post late, are cloned and are put back, while their appends are dropped, repeated and reordered. At
//! some time the firm lays down rules, and at another it blocks `bob`. Every order that comes after either is in a ledger
//! must obey it, whichever copy takes that order.

use std::collections::BTreeMap;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use trellis_books::records::*;
use trellis_books::*;
use trellis_ledger::{Hash, Payment};

use crate::network::*;
use crate::scene::*;

const THRESHOLD: u64 = 2;

#[derive(Clone)]
struct Process {
    gateway: Gateway,
    requests: Vec<Request>,
}

/// An order, with what the ledger had when it came, and what the screening service and a person say of it.
struct Asked {
    order: Order,
    had_rules: bool,
    had_block: bool,
    service_allows: bool,
    officer_allows: bool,
}

struct Run {
    rng: ChaCha8Rng,
    net: Network,
    /// It posts every ledger at once, and writes nothing.
    witness: Gateway,
    processes: Vec<Process>,
    sent: Vec<Payment>,
    asked: BTreeMap<Id, Asked>,
}

impl Run {
    fn step(&mut self, step: u32) {
        let [place, other] = [(); 2].map(|()| self.rng.random_range(0..self.processes.len()));
        let rules = Rules {
            screens: true,
            approval_above: vec![usd(THRESHOLD)],
            ..Rules::default()
        };
        let gateway = &self.processes[place].gateway;
        let request = match self.rng.random_range(0..100) {
            0..5 => return self.processes[place] = self.processes[other].clone(),
            5..30 => return self.close(),
            30..34 => gateway.changing(Change::Setting(policy(rules))),
            34..36 if step > 100 => gateway.changing(Change::Controls(controls("bob", true, &[]))),
            36..60 => self.new_order(step),
            _ => return self.serve(place),
        };
        self.processes[place].requests.push(request);
        self.serve(place);
    }

    fn close(&mut self) {
        let recent = self.sent.iter().rev().take(6);
        let mut appends = Vec::from_iter(recent.filter(|_| self.rng.random_bool(0.8)).cloned());
        appends.shuffle(&mut self.rng);
        self.net.close(&appends);
        self.witness.catch_up(&self.net).unwrap();
    }

    fn new_order(&mut self, step: u32) -> Request {
        let money = usd(self.rng.random_range(1..=THRESHOLD + 1));
        let order = order(
            &step.to_string(),
            "ann",
            Destination::Customer(party("bob")),
            money,
        );
        let tables = &mut self.witness.books.tables;
        let asked = Asked {
            order: order.clone(),
            had_rules: tables.rules().is_some(),
            had_block: tables.customers.get(&text("bob")).unwrap().controls.blocked,
            service_allows: self.rng.random(),
            officer_allows: self.rng.random(),
        };
        self.asked.insert(order.key.id, asked);
        Request::Order(Placement::new(order).into())
    }

    /// Does what a gateway does with each decision. The token that asked tries to allow every review itself.
    fn serve(&mut self, place: usize) {
        let Process { gateway, requests } = &mut self.processes[place];
        gateway
            .post_some(&self.net, *[0, 1, 999].choose(&mut self.rng).unwrap())
            .unwrap();
        let (decisions, append) = gateway.decide(requests);
        self.sent.extend(append);
        for (mut request, decision) in std::mem::take(requests).into_iter().zip(decisions) {
            match (decision, &mut request) {
                (Decision::Recorded, Request::Change { .. }) => continue,
                (Decision::Recorded | Decision::Wait, _) => {}
                (Decision::Unscreened, Request::Order(it))
                    if self.asked[&it.order.key.id].service_allows =>
                {
                    it.is_screened = true
                }
                (Decision::Unscreened | Decision::NeedsApproval { .. }, Request::Order(it)) => {
                    requests.push(hold(&it.order))
                }
                (Decision::Held, Request::Order(it)) => {
                    let id = it.order.key.id;
                    requests.extend([
                        verdict(id, "back-end", true),
                        verdict(id, "officer", self.asked[&id].officer_allows),
                    ]);
                }
                _ => continue,
            }
            requests.push(request);
        }
    }
}

fn hold(order: &Order) -> Request {
    Request::Refer(Referral {
        key: order.key.clone(),
        customer: order.payer.clone(),
        money: order.paid,
        payee: order.payee().map(|it| it.customer.clone()),
        reason: Some(Hash::default()),
        details: Hash::default(),
    })
}

fn verdict(payment: Id, by: &str, allows: bool) -> Request {
    Request::Verdict(Verdict {
        review: Review::id_of_order(payment),
        state: if allows {
            ReviewState::Allowed
        } else {
            ReviewState::Refused
        },
        by: Some(text(by)),
        details: None,
    })
}

#[test]
fn no_order_of_events_pays_past_a_block_the_screening_service_or_an_approver() {
    let (mut scene, mut seen) = (Scene::new(), Vec::new());
    let process = Process {
        gateway: scene.at(NORTH).clone(),
        requests: Vec::new(),
    };
    for seed in 0..200 {
        let mut run = Run {
            rng: ChaCha8Rng::seed_from_u64(seed),
            net: scene.net.clone(),
            witness: process.gateway.clone(),
            processes: vec![process.clone(); 3],
            sent: Vec::new(),
            asked: BTreeMap::new(),
        };
        (0..200).for_each(|step| run.step(step));
        assert_eq!(run.witness.history.alarms, [], "seed {seed}");
        for it in run.asked.values() {
            let outcome = Is::of(run.witness.answer(it.order.key.text.as_str()).as_ref());
            let is_cleared =
                it.officer_allows || (it.service_allows && it.order.paid.amount <= THRESHOLD);
            let may_pay = !it.had_block && (is_cleared || !it.had_rules);
            assert!(
                may_pay || outcome != Is::Confirmed,
                "seed {seed}: {:?}",
                it.order
            );
            seen.extend(it.had_rules.then_some(outcome));
        }
    }
    for outcome in [
        Is::Confirmed,
        Is::Refused(Reason::Blocked),
        Is::Refused(Reason::RefusedInReview),
    ] {
        assert!(seen.contains(&outcome), "no schedule came to {outcome:?}");
    }
}
