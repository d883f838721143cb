use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::clock::{Clock, SECOND, unix_ms};
use crate::fixtures::{SMOKE, setting, smoke_with};
use crate::load::entry::Entrances;
use crate::load::{Mix, Order, Spender, Void, arrivals};
use crate::plan::Setting;
use crate::wallets::Slice;

fn assert_near(found: usize, expected: f64) {
    assert!(
        (found as f64 - expected).abs() < 4.0 * expected.sqrt(),
        "{found} is far from {expected}"
    );
}

fn spender(setting: &Setting, slice: Slice) -> (Spender, Mix) {
    let mix = Mix::new(&setting.workload.phases[0].traffic, setting.wallets.count);
    (Spender::new(setting.wallets.clone(), slice, 1), mix)
}

fn orders(setting: &Setting, slice: Slice, count: usize) -> Vec<Order> {
    let (mut spender, mix) = spender(setting, slice);
    (0..count).map(|_| spender.order(&mix).unwrap()).collect()
}

#[test]
fn payments_fall_due_at_the_rate_of_the_ramp_and_of_each_burst() {
    let phase = "[[phase]]\nname = 'p'\nduration_s = 20\nrate = 0\nrate_to = 2000\nburst = { every_s = 10, for_s = 2, rate = 5000 }";
    let due: Vec<u64> = arrivals(
        &setting(&smoke_with(phase)).workload.phases[0],
        100.0,
        0.5,
        1,
    )
    .collect();
    for (from_s, until_s, mean_rate) in [
        (100, 102, 5_000.0),
        (102, 110, 600.0),
        (110, 112, 5_000.0),
        (112, 120, 1_600.0),
    ] {
        let found = due
            .iter()
            .filter(|due| (from_s * SECOND..until_s * SECOND).contains(due))
            .count();
        assert_near(found, 0.5 * mean_rate * (until_s - from_s) as f64);
    }
}

#[test]
fn shapes_and_hot_wallets_have_their_shares_and_no_output_is_spent_twice() {
    let orders = orders(&setting(SMOKE), Slice::ALL, 5_000);
    let count = |fits: fn(&Order) -> bool| orders.iter().filter(|order| fits(order)).count();
    assert_near(
        count(|order| (order.inputs.len(), order.payees.len()) == (2, 2)),
        1_000.0,
    );
    assert_near(count(|order| order.inputs.len() == 4), 150.0);
    // A fifth are hot, and Zipf gives the first ten 7.9% of the rest.
    assert_near(
        count(|order| order.payees[0] < 10),
        5_000.0 * (0.2 + 0.8 * 0.079),
    );
    assert_eq!(
        count(|order| order.payees.len() > 1 && order.payees.last() != Some(&order.sender)),
        0
    );
    let mut spent: Vec<u64> = orders
        .iter()
        .flat_map(|order| &order.inputs)
        .map(|coin| coin.number)
        .collect();
    spent.sort_unstable();
    assert!(spent.windows(2).all(|pair| pair[0] != pair[1]));
}

#[test]
fn hosts_never_share_a_wallet() {
    let setting = setting(SMOKE);
    let (one, other) = (
        orders(&setting, Slice(0.0..0.3), 1_000),
        orders(&setting, Slice(0.3..1.0), 1_000),
    );
    assert!(
        one.iter()
            .all(|one| other.iter().all(|other| one.sender != other.sender))
    );
}

#[test]
fn the_run_is_void_once_no_business_can_pay() {
    let (mut spender, mix) = spender(&setting(SMOKE), Slice::ALL);
    let void = std::iter::repeat_with(|| spender.order(&mix))
        .take(30_000)
        .find_map(Result::err);
    assert!(matches!(void, Some(Void::NoOutputs(_))));
}

#[test]
fn clients_enter_by_the_shares_and_avoid_a_node_that_broke_unless_no_other_is_left() {
    let (setting, mut rng) = (setting(SMOKE), SmallRng::seed_from_u64(1));
    let home: Vec<usize> = (0..10).collect();
    let entrances = Entrances::new(
        &setting.network,
        &setting.shares,
        &home,
        Arc::default(),
        Clock::starting_at(unix_ms()),
    );
    let mut entering = |fits: &dyn Fn(usize) -> bool| {
        (0..3_000)
            .filter(|_| fits(entrances.first(0, &mut rng)))
            .count()
    };
    assert_near(
        entering(&|node| entrances.firm_of(node) == 0),
        3_000.0 / 2.929,
    );
    (0..14).for_each(|node| entrances.avoid(node));
    assert_eq!(entering(&|node| node == 14), 3_000);
    entrances.avoid(14);
    assert!(entering(&|node| node != 14) > 0);
}

/// With a thousandth of its wallets and of its payments.
#[test]
fn the_steady_workload_spends_as_many_outputs_as_it_makes_and_never_runs_short() {
    let workload = include_str!("../../../../../workloads/steady.toml")
        .replace("30_000_000", "30_000")
        .replace("businesses = 2_000", "businesses = 200")
        .replace("business_outputs = 500", "business_outputs = 40");
    let setting = setting(&workload);
    let (mut spender, mix) = spender(&setting, Slice::ALL);
    let (mut made, mut spent) = (0, 0);
    for _ in 0..200_000 {
        let order = spender.order(&mix).unwrap();
        spender.settle(&order, setting.wallets.output_count() + made);
        made += order.payees.len() as u64;
        spent += order.inputs.len() as u64;
    }
    // A chained payment is 1x2.
    let chained = mix.traffic.chain_confirmed + mix.traffic.chain_pending;
    let growth = (made as f64 - spent as f64) / 200_000.0 * (1.0 - chained) + chained;
    assert!(growth.abs() < 0.02, "each payment adds {growth} outputs");
}
