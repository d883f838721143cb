//! Ledgers of 4/3 MiB hold 39 of these wide payments a second. Four firms take them in turn.
//!
//! The subject is the ceiling of a ledger, so slots crawl, four seconds apart. At the usual pace no simulated load reaches it.

use trellis_ledger::trust::NamedQuorumSet;
use trellis_ledger::{Batch, Charter, Output, Payment, PaymentBuilder};
use trellis_replica::{Answer, Message, TryLater, Tuning};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Broken, Fault, Graph, Plan, World};

use crate::stage::{Scene, WINDOW, crawling, play, with_liars};

const FIRMS: usize = 4;
const WIDTH: u64 = 200;
/// The first wallet's outputs of the first asset in the genesis, some of them.
const FOUNDING: [u64; 8] = [0, 4, 12, 16, 24, 28, 36, 40];
const FOUNDING_AMOUNT: u64 = 1 << 40;
const STEP_MS: u64 = 200;
const CEILING: u64 = (4 << 20) / 3;

fn plan() -> Plan {
    let trusts = NamedQuorumSet::of_firms(3, (0..FIRMS).map(|firm| format!("f{firm}")));
    let graph = Graph::new(
        "firms",
        [1; FIRMS].map(|validators| (validators, trusts.clone())),
    );
    // Simulated segments are tiny, so this many outputs would keep any disk syncing for seconds.
    let mut plan = Plan {
        payment_gap_ms: None,
        work_ms: 0,
        ..Plan::calm(0, graph)
    };
    (
        plan.charter.max_open_slots,
        plan.charter.max_firm_bytes,
        plan.charter.max_ledger_bytes,
    ) = (1, CEILING, CEILING);
    crawling(plan)
}

struct Clients {
    coins: Vec<u64>,
    refused: Vec<Payment>,
    turn: usize,
    /// How many of the firms they use.
    firms: usize,
}

/// All its outputs but the last hold the same amount.
fn split(world: &World, input: u64, amount: u64) -> Payment {
    let (key, state) = (test_key("wallet-0"), world.replica(0).unwrap().state());
    let output = |amount| Output {
        owner: key.public(),
        asset: 0,
        amount,
    };
    let mut outputs = vec![output(amount / WIDTH); WIDTH as usize - 1];
    outputs.push(output(amount / WIDTH + amount % WIDTH));
    let expiry_ms = state.tip().close_time_ms + 100_000;
    let draft = PaymentBuilder {
        expiry_ms,
        inputs: vec![input],
        outputs,
        ..Default::default()
    };
    draft.sign(&state.network(), &[&key]).unwrap()
}

impl Clients {
    fn new(world: &mut World) -> Result<Clients, Broken> {
        let splits = FOUNDING.map(|input| split(world, input, FOUNDING_AMOUNT));
        splits
            .iter()
            .for_each(|payment| world.submit(0, payment.clone()));
        world.close_ledgers(3)?;
        let coins = splits
            .iter()
            .flat_map(|payment| match world.last_answer(0, payment) {
                Some(Answer::Confirmed { first_output, .. }) => {
                    first_output..first_output + WIDTH - 1
                }
                answer => panic!("{answer:?}"),
            });
        Ok(Clients {
            coins: coins.collect(),
            refused: Vec::new(),
            turn: 0,
            firms: FIRMS,
        })
    }

    /// In each of `steps`, sends `new` payments, and before them up to `again` that were refused. Returns how many of
    /// the new ones were refused.
    fn send(
        &mut self,
        world: &mut World,
        steps: u64,
        new: usize,
        again: usize,
    ) -> Result<usize, Broken> {
        let mut new_refused = 0;
        for _ in 0..steps {
            let mut payments: Vec<Payment> = self
                .refused
                .drain(..again.min(self.refused.len()))
                .collect();
            let retries = payments.len();
            payments.extend(
                self.coins
                    .drain(..new)
                    .map(|coin| split(world, coin, FOUNDING_AMOUNT / WIDTH)),
            );
            let sent: Vec<(usize, Payment)> = (self.turn..)
                .map(|turn| turn % self.firms)
                .zip(payments)
                .collect();
            self.turn += sent.len();
            sent.iter()
                .for_each(|(machine, payment)| world.submit(*machine, payment.clone()));
            world.run_for(STEP_MS)?;
            for (place, (machine, payment)) in sent.into_iter().enumerate() {
                if world.last_answer(machine, &payment)
                    == Some(Answer::TryLater(TryLater::Overloaded))
                {
                    new_refused += usize::from(place >= retries);
                    self.refused.push(payment);
                }
            }
        }
        Ok(new_refused)
    }
}

#[test]
fn the_heap_that_a_stall_leaves_is_not_refused() {
    play(plan(), |world| {
        let mut clients = Clients::new(world)?;
        // 35 a second, then nothing for 2 s, and then all that at once.
        assert_eq!(clients.send(world, 100, 7, 0)?, 0);
        world.run_for(2_000)?;
        assert_eq!(
            clients.send(world, 1, 77, 0)? + clients.send(world, 50, 7, 0)?,
            0
        );
        Ok(())
    });
}

#[test]
fn a_dead_leader_and_then_no_quorum_get_nothing_refused() {
    play(plan(), |world| {
        let mut clients = Clients {
            firms: 2,
            ..Clients::new(world)?
        };
        // 30 a second all along.
        let mut refused = clients.send(world, 40, 6, 0)?;
        let first = world.begin(Fault::Pause(3));
        refused += clients.send(world, 80, 6, 0)?;
        let second = world.begin(Fault::Pause(2));
        refused += clients.send(world, 15, 6, 0)?;
        world.end(first);
        world.end(second);
        assert_eq!(refused + clients.send(world, 80, 6, 0)?, 0);
        Ok(())
    });
}

#[test]
fn a_rate_just_over_the_ceiling_is_noticed_before_a_ledger_s_worth_is_left_over() {
    play(plan(), |world| {
        let mut clients = Clients::new(world)?;
        assert_eq!(clients.send(world, 50, 7, 0)?, 0);
        // 45 a second for 24 s is 144 more than six ledgers take.
        let refused = clients.send(world, 120, 9, 0)?;
        assert!((144 - 117..144 + 117).contains(&refused), "{refused}");
        Ok(())
    });
}

#[test]
fn a_rush_is_refused_and_afterwards_new_payments_go_ahead_of_its_backlog() {
    play(plan(), |world| {
        let mut clients = Clients::new(world)?;
        // Of 1,200 in 15 s, about four ledgers take 156 each, and the first second or two go unrationed.
        let refused = clients.send(world, 75, 16, 0)?;
        assert!((300..620).contains(&refused), "{refused}");
        clients.send(world, 20, 1, 60)?;
        assert_eq!(clients.send(world, 30, 1, 60)?, 0);
        assert!(
            !clients.refused.is_empty(),
            "there was no backlog to go ahead of"
        );
        clients.send(world, 75, 1, 60)?;
        assert!(clients.refused.is_empty());
        world.close_ledgers(7)?;
        assert!(!world.replica(0).unwrap().is_overloaded());
        Ok(())
    });
}

/// As under the default charter, a firm may fill three eighths of a ledger, and have twice that waiting.
#[test]
fn a_firm_that_dumps_its_whole_budget_gets_no_payment_of_another_refused() {
    let (liar, honest) = (6, [0, 1, 2, 3, 4, 5]);
    let mut plan = Plan {
        payment_gap_ms: None,
        work_ms: 0,
        ..with_liars(0, Graph::flat(5, 7), &[(6, Lie::BadHistory)])
    };
    (
        plan.charter.max_open_slots,
        plan.charter.max_firm_bytes,
        plan.charter.max_ledger_bytes,
    ) = (1, 1 << 20, (8 << 20) / 3);
    play(crawling(plan), |world| {
        let mut clients = Clients {
            firms: 1,
            ..Clients::new(world)?
        };
        let network = world.replica(0).unwrap().state().network();
        let junk = split(world, u64::MAX, FOUNDING_AMOUNT).bytes().repeat(28);
        let (mut numbers, mut refused) = (1 << 60.., clients.send(world, 45, 4, 0)?);
        for _ in 0..3 {
            for number in numbers.by_ref().take(9) {
                let batch = Batch::sign(
                    &network,
                    &test_key("f6-1"),
                    number,
                    Vec::new(),
                    junk.clone(),
                );
                world.forge(liar, &honest, Message::Batch(batch.unwrap()));
            }
            refused += clients.send(world, 110, 4, 0)?;
        }
        assert_eq!(refused, 0);
        Ok(())
    });
}

#[test]
fn one_slow_validator_of_four_does_not_make_the_others_refuse_more_in_a_rush() {
    let mut plan = plan();
    plan.graph.one_way_ms[3] = vec![1_500; FIRMS];
    play(plan, |world| {
        let mut clients = Clients {
            firms: 3,
            ..Clients::new(world)?
        };
        clients.send(world, 30, 10, 0)?;
        // Of 1,200 in 24 s, six ledgers can take 156 each.
        let refused = clients.send(world, 120, 10, 0)?;
        assert!(refused < 360, "{refused}");
        Ok(())
    });
}

/// Here ledgers are quick, so it is the firm's share of its peers' disks that holds it back.
#[test]
fn an_honest_firm_that_rushes_gets_its_whole_share_and_has_no_batch_dropped() {
    let mut plan = Plan {
        large_files: true,
        tuning: Tuning::default(),
        ..plan()
    };
    plan.charter = Charter {
        max_firm_bytes: 1 << 20,
        max_ledger_bytes: 1 << 20,
        max_open_slots: WINDOW as u32,
        ..plan.charter
    };
    play(plan, |world| {
        let mut clients = Clients {
            firms: 1,
            ..Clients::new(world)?
        };
        let mut refused = clients.send(world, 10, 50, 0)?;
        let (first, began_ms) = (world.height() + 1, world.now_ms());
        refused += clients.send(world, 20, 50, 0)?;
        let ledgers = first..=world.height();
        let taken: usize = ledgers.map(|it| world.batch_bytes_at(1, it)).sum();
        let per_second = taken as u64 * 1_000 / (world.now_ms() - began_ms);
        assert!((850_000..1_150_000).contains(&per_second), "{per_second}");
        assert!(refused > 0);
        for status in (0..FIRMS).map(|machine| world.status(machine).unwrap()) {
            assert_eq!(status.counters.batches_fetched, 0);
            assert!(status.passed_over.is_empty());
        }
        Ok(())
    });
}

/// The control for that oracle: here only the ledgers are full.
#[test]
#[should_panic(expected = "though all processors and links have room")]
fn the_oracle_of_room_fires_on_a_refusal_by_idle_machines() {
    play(plan(), |world| {
        world.demand_that_room_is_used();
        Clients::new(world)?.send(world, 75, 16, 0).map(drop)
    });
}
