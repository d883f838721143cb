//! Random appends, issues, freezes and new keys, against the rules written as plainly as they can be.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use proptest::sample::Index;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use trellis_ledger::accounts::*;
use trellis_ledger::*;

use super::network::*;
use crate::world::*;

#[derive(Clone)]
struct Entry {
    account: PublicKey,
    transfer: Hash,
    terms: Option<Terms>,
    expiry_ms: u64,
    key: PublicKey,
}

#[derive(Default)]
struct Model {
    now_ms: u64,
    keys: BTreeMap<PublicKey, PublicKey>,
    logs: BTreeMap<PublicKey, Vec<(Hash, Vec<ShortId>)>>,
    balances: BTreeMap<(PublicKey, AssetId), u64>,
    frozen: BTreeSet<(PublicKey, AssetId)>,
    open: Vec<Entry>,
    /// Of this ledger.
    results: Vec<(PublicKey, Hash, Outcome)>,
    outputs: Vec<Output>,
    /// Initiations and authorizations that were accepted.
    entered: usize,
}

fn basis_of(log: &[(Hash, Vec<ShortId>)]) -> Basis {
    (log.iter()).fold(Basis::default(), |basis, (id, names)| {
        basis.after(id, names)
    })
}

fn is_party(terms: &Terms, account: PublicKey) -> bool {
    (terms.moves.iter()).any(|it| it.from == account || it.to == Payee::Account(account))
}

impl Model {
    /// Returns whether each payment is applied.
    fn close(&mut self, network: &Hash, now_ms: u64, payments: &[Payment]) -> Vec<bool> {
        (self.now_ms, self.results, self.outputs) = (now_ms, Vec::new(), Vec::new());
        for entry in self.open.clone() {
            if !self.is_live(&entry) {
                self.end(entry.account, entry.transfer, Outcome::Lapsed);
            }
        }
        payments
            .iter()
            .map(|it| self.take(network, it.view()))
            .collect()
    }

    fn take(&mut self, network: &Hash, payment: PaymentView) -> bool {
        let Action { account, act } = payment.action().unwrap();
        let is_signed = self
            .keys
            .get(&account)
            .is_none_or(|key| payment.lists_signer(key));
        if payment.expiry_ms() < self.now_ms || !is_signed {
            return false;
        }
        let append = match act {
            Act::Append(append) => append,
            Act::Open(Opening { mandate, .. }) | Act::Rekey(Rekeying { mandate }) => {
                return self.keys.insert(account, mandate.key) != Some(mandate.key);
            }
        };
        let (id, log) = (payment.id(network), self.logs.entry(account).or_default());
        let (known, since) = log.split_at(append.basis.count as usize);
        let knows = |(other, names): &(Hash, Vec<ShortId>)| {
            append.names.contains(&ShortId::of(other)) || names.contains(&ShortId::of(&id))
        };
        if basis_of(known) != append.basis
            || log.iter().any(|it| it.0 == id)
            || !since.iter().all(knows)
        {
            return false;
        }
        log.push((id, append.names.clone()));
        for change in payment.supply_changes() {
            *self.balances.entry((account, change.asset)).or_default() += change.issued;
        }
        for order in &append.freezes {
            self.frozen.remove(&(order.owner, order.asset));
            self.frozen
                .extend(order.frozen.then_some((order.owner, order.asset)));
        }
        let mut ids = append
            .transfers(account, id)
            .map(|it| it.id(network).unwrap());
        for step in append.steps.clone() {
            match step {
                Step::Initiate(terms) => {
                    self.enter(account, ids.next().unwrap(), terms.expiry_ms, Some(terms))
                }
                Step::Authorize {
                    transfer,
                    expiry_ms,
                    ..
                } => self.enter(account, transfer, expiry_ms, None),
                Step::Cancel { transfer } => self.end(account, transfer, Outcome::Cancelled),
                Step::Guard { .. } => {}
            }
        }
        true
    }

    fn is_live(&self, entry: &Entry) -> bool {
        entry.expiry_ms >= self.now_ms && entry.key == self.keys[&entry.account]
    }

    fn find(&self, account: PublicKey, transfer: Hash) -> Option<&Entry> {
        (self.open.iter()).find(|it| (it.account, it.transfer) == (account, transfer))
    }

    fn enter(&mut self, account: PublicKey, transfer: Hash, expiry_ms: u64, terms: Option<Terms>) {
        self.entered += 1;
        if self.find(account, transfer).is_some() {
            if terms.is_none() {
                return self.results.push((account, transfer, Outcome::Repeated));
            }
            self.end(account, transfer, Outcome::Repeated);
        }
        let key = self.keys[&account];
        self.open.push(Entry {
            account,
            transfer,
            terms,
            expiry_ms,
            key,
        });
        if !(self.now_ms..=self.now_ms + 150_000).contains(&expiry_ms) {
            return self.end(account, transfer, Outcome::Lapsed);
        }
        let initiation = self
            .open
            .iter()
            .find(|it| it.transfer == transfer && it.terms.is_some());
        if let Some(Entry {
            account,
            terms: Some(terms),
            ..
        }) = initiation.cloned()
            && (self.keys.keys().filter(|it| is_party(&terms, **it))).all(|party| {
                self.find(*party, transfer)
                    .is_some_and(|it| self.is_live(it))
            })
        {
            let outcome = self.settle(&terms);
            self.end(account, transfer, outcome);
        }
    }

    fn settle(&mut self, terms: &Terms) -> Outcome {
        if (terms.moves.iter()).any(|it| self.frozen.contains(&(it.from, it.asset))) {
            return Outcome::Frozen;
        }
        let mut balances = self.balances.clone();
        for it in &terms.moves {
            let balance = balances.entry((it.from, it.asset)).or_default();
            match balance.checked_sub(it.amount) {
                Some(left) => *balance = left,
                None => return Outcome::Unfunded,
            }
        }
        for &Move {
            to, asset, amount, ..
        } in &terms.moves
        {
            let (Payee::Account(owner) | Payee::Address(owner)) = to;
            if self.keys.contains_key(&owner) {
                *balances.entry((owner, asset)).or_default() += amount;
            }
            (self.outputs).extend((to == Payee::Address(owner)).then_some(Output {
                owner,
                asset,
                amount,
            }));
        }
        self.balances = balances;
        Outcome::Settled
    }

    fn end(&mut self, account: PublicKey, transfer: Hash, outcome: Outcome) {
        let Some(Entry { terms, .. }) = self.find(account, transfer).cloned() else {
            return;
        };
        let ends = |it: &mut Entry| {
            let is_its = it.account == account
                || terms
                    .as_ref()
                    .is_some_and(|terms| is_party(terms, it.account));
            it.transfer == transfer && is_its
        };
        let ended = self.open.extract_if(.., ends);
        self.results
            .extend(ended.map(|it| (it.account, transfer, outcome)));
    }
}

struct Run {
    net: Network,
    model: Model,
    runner: TestRunner,
    /// Whatever was signed, which may arrive at any time and any number of times.
    sent: Vec<Payment>,
    /// With their initiators.
    transfers: Vec<(Hash, PublicKey)>,
}

impl Run {
    fn below(&mut self, bound: usize) -> usize {
        any::<Index>()
            .new_tree(&mut self.runner)
            .unwrap()
            .current()
            .index(bound)
    }

    fn one_of<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())].clone()
    }

    fn recent<T: Clone>(&mut self, items: &[T], count: usize) -> T {
        self.one_of(&items[items.len().saturating_sub(count)..])
    }

    fn expiry_ms(&mut self) -> u64 {
        self.net.now_ms() + self.one_of(&[0, 1, 2, 2, 3, 4, 9, 30, 50, 51]) * GAP_MS
            - self.one_of(&[0, 1])
    }

    fn step(&mut self, me: &str) -> Step {
        let (transfer, initiator) = self.recent(&self.transfers.clone(), 6);
        match self.below(10) {
            0..3 => {
                let mut moves = vec![self.draw_move(me)];
                for _ in 0..self.one_of(&[0, 0, 0, 1, 3]) {
                    let from = self.one_of(&HOLDERS);
                    moves.push(self.draw_move(from));
                }
                Step::Initiate(Terms {
                    moves,
                    expiry_ms: self.expiry_ms(),
                    reference: Vec::new(),
                })
            }
            3..9 => Step::Authorize {
                transfer,
                initiator,
                expiry_ms: self.expiry_ms(),
            },
            _ => Step::Cancel { transfer },
        }
    }

    fn draw_move(&mut self, from: &str) -> Move {
        let (from, other) = (self.net.address(from), self.one_of(&HOLDERS));
        let to = match (self.below(6), self.net.address(other)) {
            (0, _) => Payee::Address(key("bob").public()),
            (kind, other) if kind == 1 || other == from => Payee::Address(other),
            (_, other) => Payee::Account(other),
        };
        Move {
            from,
            to,
            asset: self.one_of(&[USD, EUR]),
            amount: self.one_of(&[1, 20, 300, 900]),
        }
    }

    /// Its author may be behind, and may know only some of what is in flight.
    fn write(&mut self) {
        let me = self.one_of(&HOLDERS);
        let (account, lag) = (self.net.address(me), self.one_of(&[0, 0, 0, 0, 1, 3]));
        let (log, serial) = (
            &self.model.logs[&account],
            self.net.account(me).profile().serial,
        );
        let basis = basis_of(&log[..log.len().saturating_sub(lag)]);
        let keys = [serial, serial + 1].map(|it| {
            if it == 0 {
                signer(me)
            } else {
                format!("{me} {it}")
            }
        });
        if self.below(40) == 0 {
            let action = self.net.rekeying(me, serial + 1, &keys[1], me);
            return self.sent.push(self.net.sign(action, &[&keys[0], &keys[1]]));
        }
        let recent = Vec::from_iter(
            self.sent
                .iter()
                .rev()
                .take(20)
                .map(|it| ShortId::of(&self.net.world.id(it))),
        );
        let names = BTreeSet::from_iter(recent.into_iter().filter(|_| self.below(8) > 0));
        let steps =
            Vec::from_iter((0..self.one_of(&[0, 1, 2, 3, 4, 4, 30])).map(|_| self.step(me)));
        let (owner, frozen) = (self.one_of(&HOLDERS), self.below(4) == 0);
        let order = Freeze {
            asset: EUR,
            owner: self.net.address(owner),
            frozen,
        };
        let freezes = Vec::from_iter((self.below(4) == 0).then_some(order));
        let action = self.net.append_action(me, |it| {
            (it.basis, it.names, it.steps, it.freezes) =
                (basis, names.into_iter().collect(), steps, freezes);
        });
        let mut draft = action.draft(self.net.now_ms() + 3 * GAP_MS);
        draft.supply_changes = change(self.one_of(&[USD, EUR]), self.one_of(&[0, 0, 100]), 0);
        let append = self.net.world.sign(draft, &[&keys[0], "mint"]);
        (self.transfers).extend(
            self.net
                .transfer_ids(&append)
                .into_iter()
                .map(|id| (id, account)),
        );
        self.sent.push(append);
    }

    fn close_and_compare(&mut self, payments: &[Payment]) -> Vec<Outcome> {
        let (network, first) = (self.net.world.network, self.net.world.outputs.len());
        let expected = self.model.close(&network, self.net.now_ms(), payments);
        let ledger = self.net.close(payments);
        assert_eq!(Vec::from_iter(ledger.payments().map(|it| it.1)), expected);
        assert_eq!(self.net.world.outputs[first..], self.model.outputs);

        let named = |(name, id, outcome): (String, _, _)| (self.net.address(&name), id, outcome);
        let mut results = [
            self.net.ends_in(&ledger).into_iter().map(named).collect(),
            self.model.results.clone(),
        ];
        results
            .iter_mut()
            .for_each(|it| it.sort_by_key(|it| (it.0, it.1)));
        assert_eq!(results[0], results[1]);
        for (&(address, asset), &balance) in &self.model.balances {
            assert_eq!(
                self.net
                    .state()
                    .accounts()
                    .get(&address)
                    .unwrap()
                    .balance(asset),
                balance
            );
        }
        results[0].iter().map(|it| it.2).collect()
    }
}

#[test]
fn in_every_verdict_result_balance_and_output() {
    let (start, mut runner) = (Network::new(), TestRunner::deterministic());
    let mut counts = BTreeMap::<String, usize>::new();
    for _ in 0..40 {
        let mut run = Run {
            net: start.clone(),
            model: Model::default(),
            runner: TestRunner::new_with_rng(Default::default(), runner.new_rng()),
            sent: Vec::new(),
            transfers: vec![Default::default()],
        };
        for ledger in &start.ledgers {
            let payments = Vec::from_iter(ledger.payments().map(|it| it.0.to_payment()));
            (run.model).close(&start.world.network, ledger.header.close_time_ms, &payments);
        }
        let mut outcomes = Vec::new();
        for _ in 0..50 {
            (0..4).for_each(|_| run.write());
            let payments = Vec::from_iter((0..7).map(|_| run.recent(&run.sent.clone(), 8)));
            outcomes.extend(run.close_and_compare(&payments));
        }
        while run.net.state().accounts().next_lapse_ms().is_some() {
            outcomes.extend(run.close_and_compare(&[]));
        }
        assert_eq!(
            outcomes.len(),
            run.model.entered,
            "each entry gets one result"
        );
        outcomes
            .iter()
            .for_each(|it| *counts.entry(format!("{it:?}")).or_default() += 1);
    }
    assert!(
        counts.len() == 6 && counts.values().all(|it| *it > 100),
        "{counts:?}"
    );
}
