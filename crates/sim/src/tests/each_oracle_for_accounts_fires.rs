//! Controls. Each doctors a sound ledger, state or answer in one way, and requires the oracle's complaint about just that.

use trellis_ledger::accounts::{Outcome, Payee, Step};
use trellis_ledger::{Hash, Ledger, Payment, Rejection};
use trellis_replica::{Answer, OutputState};

use super::bench::Bench;
use crate::network::test_key;
use crate::oracle::{AccountModel, Answers, Fact, Verdict, facts_of};
use crate::writers::check_orders;
use crate::{Writer, transfers_of};

/// In the next ledger one account pays another, a wallet, and the other's address. A clone of the payer comes too late.
struct Case {
    bench: Bench,
    payer: Writer,
    initiation: Payment,
    authorization: Payment,
    by_the_clone: Payment,
    transfer: Hash,
}

impl Case {
    fn new() -> Case {
        let mut bench = Bench::new();
        let (mut payer, mut payee) = (bench.open("payer"), bench.open("payee"));
        let (by_the_clone, expiry_ms) = (
            payer.clone().append(vec![], bench.expiry_ms()),
            bench.expiry_ms(),
        );
        let payees = [
            Payee::Account(payee.address),
            Payee::Address(test_key("wallet-1").public()),
            Payee::Address(payee.address),
        ];
        let (initiation, transfer) = bench.initiation(&mut payer, &payees);
        let step = Step::Authorize {
            transfer,
            initiator: payer.address,
            expiry_ms,
        };
        Case {
            authorization: payee.append(vec![step], expiry_ms),
            bench,
            payer,
            initiation,
            by_the_clone,
            transfer,
        }
    }

    fn payments(&self) -> [Payment; 4] {
        [
            &self.initiation,
            &self.authorization,
            &self.by_the_clone,
            &self.initiation,
        ]
        .map(Payment::clone)
    }

    fn ledger(&self) -> Ledger {
        self.bench.next(&[&self.payments()]).0
    }

    /// The model, once it has taken what `ledger` applied.
    fn model_after(&self, ledger: &Ledger) -> AccountModel {
        let (state, mut model) = (&self.bench.state, self.bench.chain.accounts.clone());
        let rules = (&state.rulebook().charter, &state.rulebook().junk);
        let outputs = state.tip().output_count;
        model.begin(&ledger.header, outputs, rules, state.roster().map());
        for (payment, _) in ledger.payments().filter(|(_, applied)| *applied) {
            model.take(0, payment.id(&state.network()), payment);
        }
        model
    }

    /// The facts are: the two appends, the settlement, a result for each party, and one credit.
    fn told(&self, doctor: impl FnOnce(&mut Vec<Fact>)) -> Verdict {
        let ledger = self.ledger();
        let mut facts = facts_of(&ledger, &self.bench.chain.network);
        assert_eq!(facts.len(), 6);
        doctor(&mut facts);
        self.model_after(&ledger).finish(&facts)
    }

    fn flipped(&self, position: usize) -> Ledger {
        let mut ledger = self.ledger();
        ledger.results.applied[0] ^= 1 << position;
        ledger.header.results = ledger.results.hash();
        ledger
    }

    fn answered(&self, payment: &Payment, answer: Answer) -> Verdict {
        let (mut answers, chain) = (Answers::default(), &self.bench.chain);
        let id = payment.view().id(&chain.network);
        answers.sent(id, payment);
        answers.check(chain, chain.tip().sequence, &id, answer)
    }
}

#[track_caller]
fn complains(verdict: Verdict, words: &str) {
    let what = verdict.expect_err("the oracle should fire").what;
    assert!(what.contains(words), "{what}");
}

fn accepted(payment: &Payment) -> Fact {
    Fact::Applied {
        action: Some(payment.clone()),
        first_output: 0,
    }
}

#[test]
fn a_sound_ledger_passes() {
    let mut case = Case::new();
    assert_eq!(case.told(|_| ()), Ok(()));
    assert_eq!(
        case.bench.close(&case.payments()),
        [true, true, false, false]
    );
    let accounts = &case.bench.chain.accounts;
    assert_eq!(
        accounts.audit.results(case.transfer, case.payer.address),
        [Outcome::Settled]
    );
    assert_eq!(accounts.get(&case.payer.address).unwrap().balance(0), 970);
}

#[test]
fn two_appends_whose_authors_knew_nothing_of_each_other_are_caught() {
    let case = Case::new();
    complains(
        case.told(|it| it.push(accepted(&case.by_the_clone))),
        "neither's author knew",
    );
    complains(check_orders(&case.model_after(&case.flipped(2))), "twice");
}

#[test]
fn an_append_that_is_accepted_twice_is_caught() {
    let case = Case::new();
    complains(
        case.told(|it| it.push(accepted(&case.initiation))),
        "accepted a second time",
    );
}

#[test]
fn a_ledger_that_takes_or_passes_over_the_wrong_append_is_caught() {
    for (position, words) in [
        (1, "applied: false; its bar is None"),
        (2, "applied: true; its bar is Some(ForGood)"),
        (3, "applied: true; its bar is Some(ForGood)"),
    ] {
        let mut case = Case::new();
        let ledger = case.flipped(position);
        complains(
            case.bench.chain.extend(&ledger, case.bench.state.roster()),
            words,
        );
    }
}

#[test]
fn a_transfer_that_a_party_did_not_authorize_is_caught() {
    complains(
        Case::new().told(|it| _ = it.remove(1)),
        "without the standing consent",
    );
}

#[test]
fn a_transfer_that_settles_after_its_expiry_is_caught() {
    let case = Case::new();
    let mut ledger = case.ledger();
    ledger.header.close_time_ms = case.bench.expiry_ms() + 1;
    let facts = facts_of(&ledger, &case.bench.chain.network);
    complains(
        case.model_after(&ledger).finish(&facts),
        "without the standing consent",
    );
}

#[test]
fn a_transfer_that_settles_twice_or_in_part_is_caught() {
    let case = Case::new();
    complains(
        case.told(|it| it.push(it[2].clone())),
        "settles a second time",
    );
    for loses_a_move in [true, false] {
        let doctor = |facts: &mut Vec<Fact>| match &mut facts[2] {
            Fact::Settled { terms, .. } if loses_a_move => _ = terms.moves.remove(0),
            Fact::Settled { outputs, .. } => _ = outputs.pop(),
            other => panic!("{other:?}"),
        };
        complains(case.told(doctor), "does not settle as it was initiated");
    }
}

#[test]
fn an_entry_with_no_result_two_results_or_a_false_one_is_caught() {
    let case = Case::new();
    complains(
        case.told(|it| _ = it.remove(4)),
        "is owed 1 results, but has 0 entries open",
    );
    complains(case.told(|it| it.push(it[4].clone())), "is owed no result");
    complains(case.told(|it| _ = it.remove(2)), "settled, and it did not");
}

#[test]
fn a_transfer_of_money_that_its_account_never_got_is_caught() {
    let mut case = Case::new();
    case.bench.chain.accounts.audit = Default::default();
    complains(case.told(|_| ()), "is overdrawn");
}

#[test]
fn an_output_to_an_account_that_is_not_born_spent_is_caught() {
    let mut case = Case::new();
    complains(
        case.told(|it| _ = it.pop()),
        "where the rules give Some(Credited",
    );
    case.bench.close(&case.payments());
    let Bench { chain, state } = &mut case.bench;
    let (tip, last) = (chain.tip().sequence, chain.outputs.len() - 1);
    let unspent = OutputState::Unspent(chain.outputs[last].0);
    complains(
        Answers::check_output(chain, tip, last as u64, unspent),
        "not Spent",
    );
    chain.outputs[last].1 = None;
    complains(chain.check_holdings(state), "as spent: true");
}

#[test]
fn a_wrong_balance_or_supply_is_caught() {
    let mut case = Case::new();
    let (_, later) = case.bench.next(&[&case.payments()]);
    complains(case.bench.chain.check_holdings(&later), "its accounts are");
    case.bench.chain.outputs[0].0.amount += 1;
    complains(
        case.bench.chain.check_holdings(&case.bench.state),
        "nobody holds",
    );
}

#[test]
fn only_an_action_that_no_ledger_took_or_can_take_may_be_refused_for_good() {
    let mut case = Case::new();
    let conflict = Answer::Rejected(Rejection::Conflict { append: 2 });
    let bare = transfers_of(&case.bench.chain.network, &case.initiation).remove(0);
    complains(case.answered(&case.by_the_clone, conflict), "Conflict");
    complains(
        case.answered(&bare, Answer::Rejected(Rejection::NoInputs)),
        "NoInputs",
    );
    case.bench.close(&case.payments());
    assert_eq!(case.answered(&case.by_the_clone, conflict), Ok(()));
    for answer in [
        Answer::Rejected(Rejection::AlreadyDone),
        Answer::Expired,
        Answer::Unknown,
    ] {
        complains(
            case.answered(&case.initiation, answer),
            "the chain has it at Some",
        );
        complains(case.answered(&bare, answer), "the chain has it at Some");
    }
}
