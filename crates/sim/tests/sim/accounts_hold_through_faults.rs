//! Settlement accounts on a network. The oracles check every ledger's effects and every answer, whatever else a test asserts.

use trellis_ledger::accounts::{Append, Move, Outcome, Payee, Step, Terms};
use trellis_ledger::snapshot::Schedule;
use trellis_ledger::trust::Change;
use trellis_ledger::{Amendment, Hash, Payment, PaymentBuilder, Rejection, SupplyChange};
use trellis_replica::{Answer, Stage};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Fault, Graph, Plan, World, Writer, transfers_of};

use crate::consortium::{Edit, play_among_with};
use crate::stage::{Scene, TWO_SEEDS, WINDOW, crash, far_apart, never_resting, play, with_liars};

const FUNDS: u64 = 1_000;
const LONG_MS: u64 = 140_000;

/// At protocol 2, with no actions but the scenario's.
fn quiet(mut plan: Plan) -> Plan {
    plan.charter.protocol = 2;
    plan
}

fn busy(plan: Plan) -> Plan {
    Plan {
        action_gap_ms: Some(30),
        ..quiet(plan)
    }
}

fn four(seed: u64) -> Plan {
    Plan::calm(seed, Graph::flat(3, 4))
}

fn count(world: &World, outcome: Outcome) -> usize {
    let outcomes = world.accounts().audit.outcomes();
    outcomes.filter(|it| *it == outcome).count()
}

fn settle_more(world: &mut World, transfers: usize) -> Result<(), Broken> {
    let target = count(world, Outcome::Settled) + transfers;
    world.wait_for("settlements", |it| count(it, Outcome::Settled) >= target)
}

/// Sends the payment until the machine gives a final answer.
fn answer(world: &mut World, machine: usize, payment: &Payment) -> Result<Answer, Broken> {
    let id = payment.view().id(&world.network());
    world.take_answers();
    for _ in 0..200 {
        world.submit(machine, payment.clone());
        world.run_for(200)?;
        let mut told = world.take_answers().into_iter();
        if let Some((.., answer)) = told.find(|it| it.1 == id && it.2.is_final()) {
            return Ok(answer);
        }
    }
    panic!("{}node {machine} gave no final answer", world.account());
}

fn confirm(world: &mut World, payment: &Payment) -> Result<(), Broken> {
    let answer = answer(world, 0, payment)?;
    assert!(matches!(answer, Answer::Confirmed { .. }), "{answer:?}");
    Ok(())
}

/// The firm's own account, with `FUNDS` of the first asset.
fn open(world: &mut World, firm: &str, admission: u32) -> Result<Writer, Broken> {
    let mut writer = Writer::new(world.network(), firm, admission, firm);
    let expiry_ms = world.ledger_time_ms() + LONG_MS;
    confirm(world, &writer.opening(&world.admin_of(firm), expiry_ms))?;
    let issue = PaymentBuilder {
        expiry_ms,
        supply_changes: vec![SupplyChange {
            asset: 0,
            issued: FUNDS,
            redeemed: 0,
        }],
        ..PaymentBuilder::default()
    };
    confirm(world, &writer.write(issue, Append::default()))?;
    writer.post(world.accounts());
    Ok(writer)
}

fn append(world: &World, writer: &mut Writer, step: Step) -> Payment {
    writer.append(vec![step], world.ledger_time_ms() + LONG_MS)
}

/// An append that initiates a transfer of 10, and that transfer's id.
fn initiation(world: &World, payer: &mut Writer, to: Payee, life_ms: u64) -> (Payment, Hash) {
    let terms = Terms {
        moves: vec![Move {
            from: payer.address,
            to,
            asset: 0,
            amount: 10,
        }],
        expiry_ms: world.ledger_time_ms() + life_ms,
        reference: Vec::new(),
    };
    let (payment, network) = (append(world, payer, Step::Initiate(terms)), world.network());
    let id = transfers_of(&network, &payment)[0].view().id(&network);
    (payment, id)
}

fn initiate(
    world: &mut World,
    payer: &mut Writer,
    to: Payee,
    life_ms: u64,
) -> Result<Hash, Broken> {
    let (payment, id) = initiation(world, payer, to, life_ms);
    confirm(world, &payment).map(|()| id)
}

fn authorize(
    world: &mut World,
    party: &mut Writer,
    transfer: Hash,
    by: &Writer,
) -> Result<(), Broken> {
    let step = Step::Authorize {
        transfer,
        initiator: by.address,
        expiry_ms: world.ledger_time_ms() + LONG_MS,
    };
    confirm(world, &append(world, party, step))
}

fn results(world: &World, transfer: Hash, party: &Writer) -> Vec<Outcome> {
    world
        .accounts()
        .audit
        .results(transfer, party.address)
        .into()
}

fn to_a_wallet() -> Payee {
    Payee::Address(test_key("wallet-1").public())
}

#[test]
fn crashes_and_power_cuts_at_any_write_lose_no_append_and_repeat_no_transfer() {
    for writes in 0..12 {
        play(far_apart(busy(four(writes))), |world| {
            settle_more(world, 5)?;
            let cut = world.begin(Fault::Crash {
                machines: (0..4).collect(),
                fuse: Some(writes),
                disk: [Aftermath::Synced, Aftermath::Torn][writes as usize % 2],
            });
            world.wait_for("a crash", |it| (0..4).any(|at| it.replica(at).is_none()))?;
            world.run_for(500)?;
            world.end(cut);
            settle_more(world, 5)?;
            world.restart([1], Aftermath::Kept);
            settle_more(world, 5)?;
            world.heal()
        });
    }
}

#[test]
fn open_entries_settle_and_lapse_at_a_node_that_caught_up_by_a_snapshot_or_by_ledgers() {
    let schedule = Schedule {
        ledgers: 100,
        outputs: u64::MAX,
        chunk_outputs: 4,
    };
    for snapshots in [Some(schedule), None] {
        let plan = Plan {
            snapshots,
            ..busy(four(0))
        };
        play(plan, |world| {
            let away = world.begin(crash([3], Aftermath::Empty));
            let (mut payer, mut payee) = (open(world, "f0", 0)?, open(world, "f1", 0)?);
            let (mut stale, to) = (payer.clone(), Payee::Account(payee.address));
            let settles = initiate(world, &mut payer, to, LONG_MS)?;
            let lapses = initiate(world, &mut payer, to, LONG_MS)?;
            world.close_ledgers(20 * WINDOW)?;
            world.end(away);
            world.wait_for("its vote", |it| it.is_at(3, Stage::Voting))?;
            assert_eq!(world.snapshots_fetched(3) > 0, snapshots.is_some());
            // From here on no ledger closes without it.
            world.begin(crash([2], Aftermath::Synced));
            let (again, _) = initiation(world, &mut stale, to, LONG_MS);
            let conflict = Rejection::Conflict { append: 2 };
            assert_eq!(answer(world, 3, &again)?, Answer::Rejected(conflict));
            authorize(world, &mut payee, settles, &payer)?;
            assert_eq!(results(world, settles, &payer), [Outcome::Settled]);
            let expiry_ms = world.ledger_time_ms() + LONG_MS;
            confirm(world, &payer.rekeying(&world.admin_of("f0"), expiry_ms))?;
            world.close_ledgers(2)?;
            assert_eq!(results(world, lapses, &payer), [Outcome::Lapsed]);
            world.heal()
        });
    }
}

#[test]
fn a_busy_network_moves_to_protocol_2_and_takes_no_action_before_it_has() {
    for seed in TWO_SEEDS {
        let mut plan = far_apart(busy(four(seed)));
        (plan.charter.protocol, plan.payment_gap_ms) = (1, Some(20));
        let mut charter = plan.charter.clone();
        play(plan, |world| {
            world.run_for(2_000)?;
            assert_eq!(world.accounts().iter().len(), 0);
            charter.protocol = 2;
            let motion = Change::Amend(Amendment::SetCharter(charter));
            let signed = world.sign_edit(0, motion, LONG_MS);
            assert!(world.submit_edit(0, signed));
            let before = world.header(0).rulebook;
            world.wait_for("the motion", |it| it.header(it.height()).rulebook != before)?;
            world.restart([1], Aftermath::Torn);
            settle_more(world, 10)?;
            world.restart([2], Aftermath::Empty);
            settle_more(world, 10)?;
            world.heal()
        });
    }
}

#[test]
fn an_expelled_firm_pays_its_money_out_and_its_namesake_gets_none_of_it() {
    let plan = |graph| busy(Plan::calm(0, graph));
    play_among_with(plan, (3, 4), &[0], |it| {
        let (mut gone, mut partner) = (open(it.world, "f4", 0)?, open(it.world, "f0", 0)?);
        let pending = initiate(
            it.world,
            &mut gone,
            Payee::Account(partner.address),
            LONG_MS,
        )?;
        it.enact(Edit::Expel(4))?;
        authorize(it.world, &mut partner, pending, &gone)?;
        assert_eq!(results(it.world, pending, &gone), [Outcome::Expelled]);
        assert_eq!(results(it.world, pending, &partner), [Outcome::Expelled]);
        it.enact(Edit::Admit(4))?;
        let world = &mut *it.world;
        let namesake = open(world, "f4", 1)?;
        assert_ne!(namesake.address, gone.address);
        let expiry_ms = world.ledger_time_ms() + 3_000;
        let takeover = gone.rekeying(&world.admin_of("f4"), expiry_ms);
        assert_eq!(answer(world, 0, &takeover)?, Answer::Expired);
        let payout = initiate(world, &mut gone, to_a_wallet(), LONG_MS)?;
        assert_eq!(results(world, payout, &gone), [Outcome::Settled]);
        world.heal()
    });
}

#[test]
fn an_accepted_append_that_is_sent_again_is_confirmed_where_it_was_and_pays_once() {
    play(quiet(four(0)), |world| {
        let mut payer = open(world, "f0", 0)?;
        let (payment, transfer) = initiation(world, &mut payer, to_a_wallet(), LONG_MS);
        let first = answer(world, 0, &payment)?;
        assert_eq!(answer(world, 1, &payment)?, first);
        world.restart([1], Aftermath::Torn);
        world.restart([2], Aftermath::Empty);
        for machine in [1, 2] {
            assert_eq!(answer(world, machine, &payment)?, first);
        }
        // The ledger then no longer remembers it, and its key is no longer the account's.
        for _ in 0..5 {
            payer.post(world.accounts());
            let expiry_ms = world.ledger_time_ms() + LONG_MS;
            (0..110).for_each(|_| world.submit(0, payer.append(Vec::new(), expiry_ms)));
            world.run_for(2_000)?;
        }
        assert!(world.accounts().get(&payer.address).unwrap().log.len() > 520);
        let expiry_ms = world.ledger_time_ms() + LONG_MS;
        confirm(world, &payer.rekeying(&world.admin_of("f0"), expiry_ms))?;
        assert_eq!(answer(world, 3, &payment)?, first);
        // The oracle forbids a refusal, also long after its expiry.
        let bare = transfers_of(&world.network(), &payment).remove(0);
        for step in 0..40 {
            world.submit(step % 4, payment.clone());
            world.submit(step % 4, bare.clone());
            world.run_for(10_000)?;
        }
        assert_eq!(results(world, transfer, &payer), [Outcome::Settled]);
        assert_eq!(
            world.accounts().get(&payer.address).unwrap().balance(0),
            990
        );
        world.heal()
    });
}

#[test]
fn of_a_clone_and_its_original_one_is_confirmed_and_the_other_refused() {
    for seed in 0..4 {
        play(far_apart(quiet(four(seed))), |world| {
            let original = open(world, "f0", 0)?;
            let mut copies = [original.clone(), original];
            let rivals = [0, 1]
                .map(|at| initiation(world, &mut copies[at], to_a_wallet(), LONG_MS - at as u64).0);
            (0..2).for_each(|at| world.submit(at, rivals[at].clone()));
            world.run_for(3_000)?;
            let told = [0, 1].map(|at| world.last_answer(at, &rivals[at]));
            let conflict = Some(Answer::Rejected(Rejection::Conflict { append: 2 }));
            assert!(told.contains(&conflict), "{told:?}");
            assert!(
                told.iter()
                    .any(|it| matches!(it, Some(Answer::Confirmed { .. }))),
                "{told:?}"
            );
            world.heal()
        });
    }
}

#[test]
fn appends_in_flight_are_accepted_in_any_order_and_an_authorization_may_come_first() {
    play(quiet(four(0)), |world| {
        let (mut payer, mut payee) = (open(world, "f0", 0)?, open(world, "f1", 0)?);
        let to = Payee::Account(payee.address);
        let sent = [(); 4].map(|()| initiation(world, &mut payer, to, LONG_MS));
        // The third never arrives.
        for (payment, transfer) in [3, 0, 1].map(|at| &sent[at]) {
            authorize(world, &mut payee, *transfer, &payer)?;
            confirm(world, payment)?;
            assert_eq!(results(world, *transfer, &payee), [Outcome::Settled]);
        }
        let deposit = world.deposit(payee.address, 5);
        confirm(world, &deposit)?;
        let balances = &world.accounts().get(&payee.address).unwrap().balances;
        assert_eq!(balances.values().sum::<i128>(), 1_035);
        world.heal()
    });
}

/// A network at rest closes a ledger only every 8 s, and a payer's money is held until its transfer has a result.
#[test]
fn an_idle_network_wakes_for_a_lapse() {
    for seed in TWO_SEEDS {
        let plan = Plan {
            payment_gap_ms: None,
            ..quiet(four(seed))
        };
        play(plan, |world| {
            let (mut payer, payee) = (open(world, "f0", 0)?, open(world, "f1", 0)?);
            for life_ms in [2_000, 5_000, 11_000] {
                let expiry_ms = world.now_ms() + life_ms;
                let transfer = initiate(world, &mut payer, Payee::Account(payee.address), life_ms)?;
                let height = world.height();
                world.wait_for("the lapse", |it| !results(it, transfer, &payer).is_empty())?;
                assert_eq!(results(world, transfer, &payer), [Outcome::Lapsed]);
                let (late_ms, ledgers) = (world.now_ms() - expiry_ms, world.height() - height);
                assert!(
                    late_ms < 1_000,
                    "its result came {late_ms} ms after its expiry"
                );
                assert!(
                    ledgers <= 2 * WINDOW,
                    "waiting for it took {ledgers} ledgers"
                );
            }
            Ok(())
        });
    }
}

#[test]
fn a_liars_actions_move_no_money_and_hold_no_transfer_up() {
    for seed in 0..3 {
        let plan = with_liars(seed, Graph::flat(3, 4), &[(3, Lie::Embezzle)]);
        play(never_resting(far_apart(busy(plan))), |world| {
            settle_more(world, 30)?;
            let mut accounts = world.accounts().iter().map(|(_, it)| it);
            let liar = accounts.find(|it| it.profile.name == "liar-3").unwrap();
            assert!(
                liar.log.len() > 10,
                "only {} of its appends were accepted",
                liar.log.len()
            );
            assert_eq!(liar.balance(0), 0);
            drop(accounts);
            world.heal()
        });
    }
}
