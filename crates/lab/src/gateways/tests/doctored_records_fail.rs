use trellis_ledger::accounts::Outcome;

use super::sound_run::{Run, ledger_of, transfer_of};
use crate::check::Promise::{self, AsOrdered, Balances, FinalAnswers, PaidOnce, Webhooks};
use crate::gateways::check::log::{Deal, Fact};
use crate::gateways::record::{Event, Fate, Webhook};
use crate::gateways::terms::{Firm, Key};
use crate::workload::OrderKind::{self, Exchange, Payout, Refusal, Remittance, Within};

fn broken_by(doctor: impl FnOnce(&mut Run)) -> Vec<Promise> {
    let mut run = Run::sound("");
    doctor(&mut run);
    run.broken()
}

/// Those of the first order of that kind.
fn facts_of(run: &Run, kind: OrderKind) -> Vec<(u64, Firm, Fact)> {
    let ledger = ledger_of(run.first(kind));
    Vec::from_iter(run.facts.iter().filter(|it| it.0 == ledger).cloned())
}

fn change_deals(run: &mut Run, kind: OrderKind, change: impl Fn(&mut Deal)) {
    let ledger = ledger_of(run.first(kind));
    for fact in run.facts.iter_mut().filter(|it| it.0 == ledger) {
        if let Fact::Deal(_, deal) = &mut fact.2 {
            change(deal);
        }
    }
}

fn answer_to(run: &mut Run, kind: OrderKind) -> &mut Fate {
    let order = run.first(kind);
    &mut run
        .record
        .answers
        .iter_mut()
        .find(|it| it.order == order)
        .unwrap()
        .fate
}

#[test]
fn a_sound_run_passes_though_webhooks_come_twice() {
    assert_eq!(
        broken_by(|run| run.record.webhooks.extend_from_within(..)),
        []
    );
}

#[test]
fn a_remittance_may_be_cancelled_without_a_reason_and_then_paid() {
    let try_before = |run: &mut Run, fate: Option<Fate>| {
        let facts = facts_of(run, Remittance);
        let is_senders =
            |it: &&(_, _, Fact)| matches!(&it.2, Fact::Deal(_, deal) if deal.order.is_some());
        let (ledger, firm, Fact::Deal(_, deal)) = facts.iter().find(is_senders).unwrap().clone()
        else {
            unreachable!()
        };
        let id = transfer_of(u32::MAX);
        let facts = [
            Some(Fact::Deal(Some(id), deal)),
            fate.map(|it| Fact::Cancellation(id, it)),
            Some(Fact::Result(id, Outcome::Cancelled)),
        ];
        run.facts.splice(
            ..0,
            facts.into_iter().flatten().map(|it| (ledger, firm, it)),
        );
    };
    assert_eq!(broken_by(|run| try_before(run, None)), []);
    assert_eq!(
        broken_by(|run| try_before(run, Some(Fate::Refused))),
        [PaidOnce]
    );
}

#[test]
fn a_key_that_pays_twice_fails() {
    assert!(broken_by(|run| run.facts.extend(facts_of(run, Within))).contains(&PaidOnce));
}

#[test]
fn a_row_that_two_attempts_pay_fails() {
    let broken = broken_by(|run| {
        let first_attempt = facts_of(run, Payout);
        change_deals(run, Payout, |deal| {
            if let Some((Key::Row { attempt, .. }, _)) = &mut deal.order {
                *attempt += 1;
            }
        });
        run.facts.extend(first_attempt);
    });
    assert!(broken.contains(&PaidOnce));
}

#[test]
fn an_answer_that_the_ledger_does_not_bear_out_fails() {
    let doctors: [fn(&mut Run); 6] = [
        |run| *answer_to(run, Within) = Fate::InsufficientFunds,
        |run| *answer_to(run, Remittance) = Fate::Expired,
        |run| *answer_to(run, Refusal) = *answer_to(run, Within),
        |run| {
            if let Fate::Paid(paid) = answer_to(run, Exchange) {
                paid.ledger += 1;
            }
        },
        |run| run.record.payouts[0].completed.as_mut().unwrap().1 += 1,
        |run| run.record.nonsense.push("a bad signature".into()),
    ];
    for doctor in doctors {
        assert_eq!(broken_by(doctor), [FinalAnswers]);
    }
}

#[test]
fn money_that_moves_otherwise_than_ordered_fails() {
    let doctors: [fn(&mut Run, usize); 3] = [
        |run, order| run.script[order].cents += 1,
        |run, order| run.script[order].payer.number += 1,
        |run, order| run.script[order].payee.number += 1,
    ];
    for (doctor, kind) in doctors.into_iter().zip([Exchange, Within, Payout]) {
        assert_eq!(
            broken_by(|run| doctor(run, run.first(kind) as usize)),
            [AsOrdered]
        );
    }
}

#[test]
fn a_remittance_whose_payee_is_not_credited_fails() {
    let broken = broken_by(|run| change_deals(run, Remittance, |deal| deal.credit = None));
    assert!(broken.contains(&AsOrdered));
}

#[test]
fn an_overdraft_fails_even_if_it_is_made_good() {
    let broken = broken_by(|run| {
        change_deals(run, Exchange, |deal| {
            if let Some(trade) = &mut deal.trade {
                trade.gets = trade.gives;
                (trade.gives.amount, trade.gets.amount) = (1 << 60, 1 << 60);
            }
        });
        let (desk, order) = (
            crate::gateways::terms::desk_customer(&run.gateways),
            run.script[run.first(Exchange) as usize],
        );
        for [shillings, dollars] in [
            run.closing.customers.get_mut(&desk).unwrap(),
            run.closing.accounts.get_mut(&desk.firm).unwrap(),
        ] {
            *shillings += order.received().amount as i64;
            *dollars -= order.cents as i64;
        }
    });
    assert!(broken.contains(&Balances));
}

#[test]
fn a_webhook_that_is_lost_or_changed_or_repeated_under_a_new_id_fails() {
    let doctors: [fn(&mut Vec<Webhook>); 4] = [
        |all| _ = all.pop(),
        |all| {
            all.push(Webhook {
                id: u64::MAX,
                ..all[500]
            })
        },
        |all| {
            all.push(Webhook {
                event: Event::Other,
                heard: u64::MAX,
                ..all[500]
            })
        },
        |all| all[500].firm += 1,
    ];
    for doctor in doctors {
        assert_eq!(
            broken_by(|run| doctor(&mut run.record.webhooks)),
            [Webhooks]
        );
    }
}

#[test]
fn a_balance_that_is_wrong_or_stale_or_from_the_future_fails() {
    let doctors: [fn(&mut Run); 6] = [
        |run| run.record.balance_reads[500].holdings[1] += 1,
        |run| run.record.balance_reads[500].known_ledger += 5_000,
        |run| {
            let read = run.record.balance_reads.last_mut().unwrap();
            (read.known_ledger, read.heard) = (1, 0);
        },
        |run| run.closing.customers.values_mut().next().unwrap()[0] += 1,
        |run| _ = run.closing.customers.remove(&run.script[0].payer),
        |run| run.closing.accounts.get_mut(&1).unwrap()[1] -= 1,
    ];
    for doctor in doctors {
        assert_eq!(broken_by(doctor), [Balances]);
    }
}
