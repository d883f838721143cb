//! Random schedules. Any copy of a gateway may be saved, cloned, restored or emptied at any step, the same keys go to all
//! copies with different orders, and the network drops, repeats and reorders what is sent.

mod with_merchants;

use std::collections::BTreeMap;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_books::records::*;
use trellis_books::*;
use trellis_ledger::accounts::{Act, Append, Effect, Outcome, Payee, Transfer};
use trellis_ledger::{AssetId, Payment};

use crate::network::*;
use crate::scene::*;

const STEPS: u32 = 400;
/// For each firm's `ann`. The whole run is within one day.
const LIMIT: u64 = 90;

#[derive(Clone)]
struct Process {
    firm: Firm,
    gateway: Gateway,
    requests: Vec<Request>,
}

struct Run {
    rng: ChaCha8Rng,
    net: Network,
    processes: Vec<Process>,
    saved: Vec<Process>,
    sent: Vec<Payment>,
    /// What senders have told their partners.
    offers: Vec<(Firm, Request)>,
    /// By their references, the remittances that are not simply for `bob`.
    announced: BTreeMap<Vec<u8>, Credit>,
    asked: BTreeMap<(Firm, Id), Request>,
    /// Each final answer that any copy has had.
    told: BTreeMap<(Firm, Id), Answer>,
}

impl Run {
    fn new(seed: u64, mut scene: Scene) -> Run {
        let start = |firm| Process {
            firm,
            gateway: scene.at(firm).clone(),
            requests: Vec::new(),
        };
        let processes = Vec::from(FIRMS.map(start));
        Run {
            rng: ChaCha8Rng::seed_from_u64(seed),
            net: scene.net,
            saved: processes.clone(),
            processes,
            sent: Vec::new(),
            offers: Vec::new(),
            asked: BTreeMap::new(),
            announced: BTreeMap::new(),
            told: BTreeMap::new(),
        }
    }

    fn step(&mut self, step: u32) {
        let place = self.rng.random_range(0..self.processes.len());
        match self.rng.random_range(0..100) {
            0..8 => self.meddle(place),
            8..25 => self.close(),
            _ => {
                self.ask(place, step);
                let ledgers = *[0, 1, 999, 999].choose(&mut self.rng).unwrap();
                self.serve(place, ledgers);
            }
        }
    }

    fn meddle(&mut self, place: usize) {
        let firm = self.processes[place].firm;
        let images = Vec::from_iter(self.saved.iter().filter(|it| it.firm == firm));
        let image = (*images.choose(&mut self.rng).unwrap()).clone();
        let (empty, count) = (Gateway::new(&self.net, firm, 1), self.processes.len());
        let it = &mut self.processes[place];
        match self.rng.random_range(0..9) {
            0 | 1 => self.saved.push(it.clone()),
            2 if count < 6 => self.processes.extend_from_within(place..=place),
            3 => *it = image,
            4 => {
                (it.gateway.books, it.gateway.history) =
                    (image.gateway.books, image.gateway.history)
            }
            5 => it.gateway = empty,
            6 => (it.gateway.writer, it.requests) = (empty.writer, Vec::new()),
            7 => it.gateway.writer.release(|_| self.rng.random()),
            _ => {
                let garbage = Append {
                    records: vec![1; 40],
                    ..self.net.next_append(firm, Vec::new())
                };
                self.sent
                    .push(self.net.act(firm, Act::Append(garbage), &[0]));
            }
        }
    }

    fn close(&mut self) {
        let recent = self.sent.iter().rev().take(10);
        let mut payments = Vec::from_iter(recent.filter(|_| self.rng.random_bool(0.8)).cloned());
        payments.extend(self.sent.choose(&mut self.rng).cloned());
        let (firm, customer) = (
            *FIRMS.choose(&mut self.rng).unwrap(),
            *CUSTOMERS.choose(&mut self.rng).unwrap(),
        );
        let address = firm.customer(customer).public();
        match self.rng.random_range(0..10) {
            0..3 => payments.push(self.net.deposit(&[address], usd(7))),
            3 => payments.push(self.net.deposit(&[self.net.address(firm)], usd(1))),
            4 => payments.push(self.net.freeze(address, USD, self.rng.random_bool(0.3))),
            _ => payments.extend(self.net.sweeps(firm, customer)),
        }
        payments.shuffle(&mut self.rng);
        self.net.close(&payments);
    }

    fn ask(&mut self, place: usize, step: u32) {
        let (rng, net, it) = (&mut self.rng, &self.net, &mut self.processes[place]);
        let (firm, key) = (
            it.firm,
            &format!("key-{}", step / 12 + rng.random_range(0..3)),
        );
        let (payer, payee) = *[("ann", "bob"), ("bob", "ann")].choose(rng).unwrap();
        let (partner, amount) = (
            if firm == EAST { NORTH } else { EAST },
            *[1, 5, 20, 45].choose(rng).unwrap(),
        );
        let request = match rng.random_range(0..14) {
            0 | 1 => payment(key, payer, payee, usd(amount)),
            2 => net.payout(
                firm,
                key,
                payer,
                partner.customer(payee).public(),
                usd(amount),
            ),
            3 | 4 => net.remittance(firm, key, payer, partner, usd(amount)),
            5 | 6 if firm != DESK => net.exchange(
                firm,
                key,
                payer,
                partner,
                amount,
                &format!("quote-{}", step / 40),
            ),
            7 => it
                .gateway
                .changing(Change::Controls(controls("bob", rng.random_bool(0.2), &[]))),
            8 => {
                let Some(transfer) = it
                    .gateway
                    .books
                    .tables
                    .transfers
                    .rows()
                    .find(|it| it.open.is_some())
                else {
                    return;
                };
                let reason = rng.random_bool(0.5).then_some(Reason::Declined);
                Request::Cancel(Cancellation {
                    transfer: transfer.id,
                    reason,
                    details: None,
                })
            }
            _ => return,
        };
        if let Request::Order(it) = &request {
            self.asked.insert((firm, it.order.key.id), request.clone());
        }
        it.requests.push(request);
    }

    /// A gateway posts some ledgers, tells all that its books hold, hears from partners, and writes.
    fn serve(&mut self, place: usize, ledgers: usize) {
        let Process {
            firm,
            gateway,
            requests,
        } = &mut self.processes[place];
        gateway.post_some(&self.net, ledgers).unwrap();
        for row in gateway
            .books
            .tables
            .answers
            .rows()
            .filter(|it| Is::of(Some(&it.answer)) != Is::Pending)
        {
            let told = self
                .told
                .entry((*firm, row.id))
                .or_insert_with(|| row.answer.clone());
            assert_eq!(*told, row.answer, "a key has two final answers");
        }
        let heard = self
            .offers
            .iter()
            .rev()
            .take(6)
            .filter(|(to, _)| to == firm);
        requests.extend(
            heard
                .filter(|_| self.rng.random_bool(0.7))
                .map(|(_, it)| it.clone()),
        );
        let (decisions, append) = gateway.decide(requests);
        assert!(!decisions.contains(&Decision::Malformed));
        let mut decisions = decisions.into_iter();
        requests.retain(|request| match (decisions.next().unwrap(), request) {
            (Decision::Wait | Decision::Recorded | Decision::Held, _)
                if request.payment().is_some() =>
            {
                true
            }
            (decision, request) => {
                decision == Decision::Wait && matches!(request, Request::Change { .. })
            }
        });
        let firm = *firm;
        for transfer in append
            .iter()
            .flat_map(|it| self.net.transfers_in(it))
            .collect::<Vec<_>>()
        {
            self.offer(firm, &transfer);
        }
        self.sent.extend(append);
    }

    /// The sender may name any quote to the desk.
    fn offer(&mut self, sender: Firm, transfer: &Transfer) {
        let moves = &transfer.terms.moves;
        let is_payee =
            |firm: &Firm| moves.last().unwrap().to == Payee::Account(self.net.address(*firm));
        let mut offer = acceptance(transfer, sender, "bob");
        if let Request::Authorize { credit, .. } = &mut offer
            && let Some(announced) = self.announced.get(&transfer.terms.reference)
        {
            *credit = Some(announced.clone());
        }
        self.offers
            .extend(FIRMS.into_iter().find(is_payee).map(|firm| (firm, offer)));
        if moves.len() > 1 {
            let quote = format!("quote-{}", self.rng.random_range(0..8));
            self.offers.push((DESK, trading(transfer, sender, &quote)));
        }
    }

    /// The faults end, though every copy goes on running. The back end sends each unanswered order again.
    fn heal(&mut self) {
        for ((firm, _), request) in &self.asked {
            let copy = self.processes.iter_mut().find(|it| it.firm == *firm);
            let mut request = request.clone();
            // A gateway makes the terms anew for each try, and only a client's quote keeps its expiry.
            if let Request::Order(it) = &mut request
                && let (None, Some(terms)) = (it.order.quote, &mut it.terms)
            {
                terms.expiry_ms = u64::MAX;
            }
            copy.unwrap().requests.push(request);
        }
        let mut quiet = 0;
        for _ in 0..300 {
            let mark = self.sent.len();
            self.processes.iter_mut().for_each(allow_held_credits);
            (0..self.processes.len()).for_each(|place| self.serve(place, 999));
            let sweeps = FIRMS
                .map(|firm| CUSTOMERS.map(|id| self.net.sweeps(firm, id)).concat())
                .concat();
            self.net.close(&[&self.sent[mark..], &sweeps].concat());
            let is_busy =
                self.sent.len() > mark || self.processes.iter().any(|it| !it.requests.is_empty());
            quiet = if is_busy { 0 } else { quiet + 1 };
            if quiet * GAP_MS > LIFETIME_MS {
                return;
            }
        }
        panic!("a request never got its answer");
    }

    fn check(&mut self) {
        for effect in self
            .net
            .ledgers
            .iter()
            .flat_map(|it| it.effects(&self.net.hash))
        {
            let is_short = matches!(
                effect,
                Effect::Ended {
                    outcome: Outcome::Unfunded | Outcome::Repeated,
                    ..
                }
            );
            assert!(
                !is_short,
                "a firm lacked its own money, or authorized twice"
            );
        }
        for firm in FIRMS {
            let mut rebuilt = Gateway::new(&self.net, firm, 1);
            rebuilt.catch_up(&self.net).unwrap();
            check_against_the_ledger(&rebuilt, &self.net);
            for it in self.processes.iter_mut().filter(|it| it.firm == firm) {
                it.gateway.catch_up(&self.net).unwrap();
                assert!(
                    it.gateway.contents() == rebuilt.contents()
                        && it.gateway.history == rebuilt.history,
                    "two copies differ"
                );
            }
            assert!(
                rebuilt
                    .history
                    .alarms
                    .iter()
                    .all(|it| it.trouble == rows::Trouble::Unreadable),
                "{:?}",
                rebuilt.history.alarms
            );
            assert!(
                rebuilt.books.head.open.is_empty()
                    && rebuilt.books.tables.balances.rows().all(|it| it.held == 0),
                "money is held for ever"
            );
            for (_, key) in self.asked.keys().filter(|(asker, _)| *asker == firm) {
                assert_eq!(
                    rebuilt.books.tables.answers.get(key).map(|it| &it.answer),
                    Some(&self.told[&(firm, *key)])
                );
            }
            for (customer, asset) in CUSTOMERS.into_iter().flat_map(|id| [(id, USD), (id, KES)]) {
                assert_eq!(
                    rebuilt.balance(customer, asset).amount,
                    self.expected(firm, customer, asset)
                );
            }
            let from_ann = self
                .confirmed()
                .filter(|(by, order)| *by == firm && order.payer == party("ann"));
            assert!(
                from_ann.map(|(_, order)| order.paid.amount).sum::<u64>() <= LIMIT,
                "a daily limit was passed"
            );
        }
    }

    fn confirmed(&self) -> impl Iterator<Item = (Firm, &Order)> {
        self.told
            .iter()
            .filter_map(|((firm, _), answer)| match answer {
                Answer::Order(order, _) if Is::of(Some(answer)) == Is::Confirmed => {
                    Some((*firm, order))
                }
                _ => None,
            })
    }

    /// From the outputs that its address ever got, and from what the senders' back ends were told.
    fn expected(&self, firm: Firm, customer: &str, asset: AssetId) -> i128 {
        let owner = firm.customer(customer).public();
        let deposits = self
            .net
            .outputs
            .iter()
            .filter(|it| (it.owner, it.asset) == (owner, asset));
        let mut sum: i128 = deposits.map(|it| i128::from(it.amount)).sum();
        let mut add = |at: Firm, id: &str, money: Money, sign: i128| {
            sum += sign
                * i128::from(money.amount)
                * i128::from((at, id, money.asset) == (firm, customer, asset));
        };
        for (sender, order) in self.confirmed() {
            add(sender, order.payer.key().as_str(), order.paid, -1);
            if let Some(payee) = order.payee() {
                add(sender, payee.key().as_str(), order.received, 1);
            } else if let Some(firm) = payees_firm(order) {
                let credit = self.announced.get(&order.reference);
                add(
                    firm,
                    credit.map_or("bob", |it| it.customer.key().as_str()),
                    order.received,
                    1,
                );
            }
            if order.quote.is_some() {
                add(DESK, "ann", order.paid, 1);
                add(DESK, "ann", order.received, -1);
            }
        }
        sum
    }
}

/// A remittance that settles just after its payee is blocked waits for a person, and so does its refund.
fn allow_held_credits(it: &mut Process) {
    let held = it
        .gateway
        .books
        .tables
        .reviews
        .rows()
        .filter(|it| it.is_open());
    it.requests.extend(held.map(|review| {
        assert_eq!(review.customer, party("bob"), "nobody else is ever blocked");
        assert!(matches!(review.of, Reviewed::Credit { .. }));
        Request::Verdict(Verdict {
            review: review.id.clone(),
            state: ReviewState::Allowed,
            by: Some(text("officer")),
            details: None,
        })
    }));
}

fn payees_firm(order: &Order) -> Option<Firm> {
    let (Destination::Remittance { firm } | Destination::Refund { firm, .. }) = &order.to else {
        return None;
    };
    FIRMS.into_iter().find(|it| it.0 == firm.as_str())
}

fn scene_with_limits() -> Scene {
    let mut scene = Scene::new();
    for firm in FIRMS {
        scene.change(
            firm,
            Change::Controls(controls("ann", false, &[usd(LIMIT)])),
        );
    }
    scene
}

fn schedules() -> u64 {
    std::env::var("SCHEDULES").map_or(60, |count| count.parse().unwrap())
}

/// Set `SCHEDULES` for more.
#[test]
fn no_key_pays_twice_or_changes_its_answer_and_every_balance_is_right() {
    run_schedules(false);
}

/// With `upgrades`, each account moves from version 1 to version 2 at a random step.
pub fn run_schedules(upgrades: bool) {
    let scene = scene_with_limits();
    let mut seen = BTreeMap::<String, u64>::new();
    for seed in 0..schedules() {
        println!("seed {seed}");
        let mut run = Run::new(seed, scene.clone());
        let rekeys = upgrades.then(|| FIRMS.map(|firm| (firm, run.rng.random_range(0..STEPS))));
        for step in 0..STEPS {
            for (firm, _) in rekeys.iter().flatten().filter(|(_, at)| *at == step) {
                run.net.accept(&[run.net.upgrading(*firm)]);
            }
            run.step(step);
        }
        if upgrades {
            // The ledger after a rekey ends open transfers, and leaves their keys undecided. The back end's last try must follow it.
            run.net.close(&[]);
        }
        run.heal();
        run.check();
        for answer in run.told.values() {
            let kind = if matches!(answer, Answer::Trade(..)) {
                "Trade "
            } else {
                ""
            };
            *seen
                .entry(format!("{kind}{:?}", Is::of(Some(answer))))
                .or_default() += 1;
        }
    }
    println!("{seen:?}");
    let refusals = [
        "InsufficientFunds",
        "OverLimit",
        "Blocked",
        "Frozen",
        "Declined",
        "QuoteUsed",
    ]
    .map(|it| format!("Refused({it})"));
    for outcome in ["Confirmed", "Expired", "Trade Confirmed", "Trade Expired"]
        .into_iter()
        .chain(refusals.iter().map(String::as_str))
    {
        assert!(seen.contains_key(outcome), "no schedule came to {outcome}");
    }
}
