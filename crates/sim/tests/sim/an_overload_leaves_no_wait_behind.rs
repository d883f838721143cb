//! A network that is offered many times what it can do goes on at full speed, and new payments are prompt soon after.

use trellis_sim::{Fault, Hardware};

use crate::small_network::Run;

/// The payments a second that these machines can confirm.
const CAPACITY: u64 = 3_000;
const CALM_RATE: u64 = 1_000;

fn assert_recovers(seed: u64, times: u64, seconds: u64) {
    assert_recovers_on(Hardware::default(), seed, times, seconds);
}

fn assert_recovers_on(hardware: Hardware, seed: u64, times: u64, seconds: u64) {
    let outputs_for_s = 37 + times * seconds * CAPACITY / CALM_RATE;
    let mut run = Run::seeded(seed, hardware, CALM_RATE, outputs_for_s, None);
    run.load.declares_retries = true;
    run.world.demand_that_room_is_used();
    run.world.demand_fair_service(&run.honest);
    let (machines, millicores) = (run.machines().collect(), 56);
    run.world.begin(Fault::Starve {
        machines,
        millicores,
    });
    let calm_ms = run.pass(5);
    run.pass(2);
    let calm_p99_ms = run.p99_ms(calm_ms);

    // Confirmations follow a calm wait behind.
    run.load.rate = times * CAPACITY;
    let rush_ms = run.pass(seconds);
    let rush_ms = rush_ms.start + calm_p99_ms..rush_ms.end + calm_p99_ms;
    run.load.rate = CALM_RATE;
    run.pass(5);
    let due_ms = run.pass(10);
    run.pass(3);
    let confirmed =
        (run.waits_ms.iter()).filter(|(since_ms, ms)| rush_ms.contains(&(since_ms + ms)));
    let (rate, p99_ms) = (confirmed.count() as u64 / seconds, run.p99_ms(due_ms));
    assert!(calm_p99_ms <= 2_000, "they are late without it too");
    assert!(
        p99_ms <= 2_000,
        "the p99 was {p99_ms} ms, after {rate} a second"
    );
    assert!(rate >= CAPACITY * 9 / 10, "it confirmed {rate} a second");
}

#[test]
fn three_times_the_capacity_costs_no_speed_and_new_payments_are_prompt_five_seconds_later() {
    assert_recovers(1, 3, 12);
}

#[test]
fn ten_times_the_capacity_costs_no_speed_and_new_payments_are_prompt_five_seconds_later() {
    assert_recovers(1, 10, 4);
}

#[test]
#[should_panic(expected = " a second")] // Expected to fail: bug 1175.
fn nor_does_it_if_a_refusal_costs_as_much_as_checking_a_signature() {
    let hardware = Hardware {
        refusal_us: 6,
        ..Hardware::default()
    };
    assert_recovers_on(hardware, 1, 10, 4);
}

/// From the fourth second, since the first three only fill the pipeline.
#[test]
fn clients_that_pause_keep_the_capacity_at_ten_times_the_load_however_dear_a_refusal_is() {
    let hardware = Hardware {
        refusal_us: 6,
        ..Hardware::default()
    };
    let mut run = Run::seeded(1, hardware, CALM_RATE, 400, None);
    (run.load.declares_retries, run.load.pauses) = (true, true);
    let (machines, millicores) = (run.machines().collect(), 56);
    run.world.begin(Fault::Starve {
        machines,
        millicores,
    });
    run.pass(5);
    run.load.rate = 10 * CAPACITY;
    run.pass(3);
    let before = run.waits_ms.len();
    run.pass(9);
    let rate = (run.waits_ms.len() - before) as u64 / 9;
    assert!(rate >= CAPACITY * 9 / 10, "it confirmed {rate} a second");
}
