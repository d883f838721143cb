//! The rule, in front of a model of a gateway: one queue for its processor, and then a wait for the ledger and any partner.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use super::bulkhead::Kind;
use super::rule::{Culprit, REMITTANCES_AT_ONCE, Rule, Strain, TICK_MS, Verdict};
use super::waits::Standing;
use super::{Door, DoorMetrics};
use crate::error::ErrorCode;

/// Orders a second.
const CAPACITY: u64 = 2_000;
const LEDGER_MS: u64 = 700;
/// After this, the gateway answers that it has no answer.
const PATIENCE_MS: u64 = 10_000;

#[derive(Clone)]
struct Order {
    key: u64,
    kind: Kind,
    due_ms: u64,
    tried_ms: u64,
}

struct Model {
    rule: Rule<Order>,
    now_ms: u64,
    keys: u64,
    /// How long an order waits for others, once the processor is done with it.
    delay_ms: fn(&Order) -> u64,
    is_stalled: bool,
    /// A wait that no refusal shortens, as on a machine with busy neighbours.
    noise_ms: u64,
    standing: Standing,
    /// Each with when it went in.
    queue: VecDeque<(Order, u64)>,
    waiting: BTreeMap<(u64, u64), (Order, u64)>,
    retries: BTreeMap<(u64, u64), Order>,
    /// Each with when.
    confirmed: Vec<(Order, u64)>,
    refused: Vec<(Order, Culprit, u8)>,
    most_inside: usize,
}

fn to(firm: &str) -> Kind {
    Kind::Remittance {
        firm: firm.into(),
        desk: None,
    }
}

impl Model {
    fn new(delay_ms: fn(&Order) -> u64) -> Model {
        Model {
            rule: Rule::default(),
            now_ms: 0,
            keys: 0,
            delay_ms,
            is_stalled: false,
            noise_ms: 0,
            standing: Standing::default(),
            queue: VecDeque::new(),
            waiting: BTreeMap::new(),
            retries: BTreeMap::new(),
            confirmed: Vec::new(),
            refused: Vec::new(),
            most_inside: 0,
        }
    }

    fn order(&mut self, kind: &Kind, count: u64) {
        for _ in 0..count {
            self.keys += 1;
            self.send(Order {
                key: self.keys,
                kind: kind.clone(),
                due_ms: self.now_ms,
                tried_ms: self.now_ms,
            });
        }
    }

    fn send(&mut self, order: Order) {
        let (kind, key) = (&order.kind, Some(order.key));
        if let Some(verdict) = self.rule.arrive(self.now_ms, kind, key, || order.clone()) {
            self.hear(order, verdict);
        }
    }

    fn hear(&mut self, order: Order, verdict: Verdict) {
        match verdict {
            Verdict::Enter { at_ms } => self.queue.push_back((order, at_ms)),
            Verdict::Refuse {
                culprit,
                retry_after_s,
            } => {
                self.refused.push((order.clone(), culprit, retry_after_s));
                let at_ms = self.now_ms + 1_000 * u64::from(retry_after_s);
                self.retries.insert((at_ms, order.key), order);
            }
        }
    }

    /// Offers each kind at its rate a second. Returns the time that this took.
    fn run(&mut self, seconds: u64, rates: &[(Kind, u64)]) -> Range<u64> {
        let span = self.now_ms..self.now_ms + 1_000 * seconds;
        while self.now_ms < span.end {
            self.now_ms += TICK_MS;
            for (kind, rate) in rates {
                self.order(kind, rate * TICK_MS / 1_000);
            }
            self.step();
        }
        span
    }

    fn step(&mut self) {
        let (now_ms, later) = (self.now_ms, (self.now_ms + 1, 0));
        let rest = self.retries.split_off(&later);
        for (_, order) in std::mem::replace(&mut self.retries, rest) {
            let tried_ms = now_ms;
            self.send(Order { tried_ms, ..order });
        }
        let served = self.queue.len().min((CAPACITY * TICK_MS / 1_000) as usize);
        for (order, entered_ms) in self.queue.drain(..served) {
            let at_ms = now_ms + (self.delay_ms)(&order).min(PATIENCE_MS);
            self.waiting.insert((at_ms, order.key), (order, entered_ms));
        }
        let rest = self.waiting.split_off(&later);
        for (_, (order, entered_ms)) in std::mem::replace(&mut self.waiting, rest) {
            let has_ended = (self.delay_ms)(&order) < PATIENCE_MS;
            self.rule.leave(now_ms, &order.kind, entered_ms, has_ended);
            self.confirmed.extend(has_ended.then_some((order, now_ms)));
        }
        let wait_ms = self.noise_ms + self.queue.len() as u64 * 1_000 / CAPACITY;
        let strain = Strain {
            wait_ms: self.standing.add(now_ms, wait_ms),
            is_stalled: self.is_stalled,
        };
        self.rule.tick(now_ms, strain);
        for (_, order, verdict) in self.rule.take_verdicts() {
            self.hear(order, verdict);
        }
        self.most_inside = self.most_inside.max(self.rule.inside());
    }

    fn confirmed_in(&self, span: Range<u64>) -> impl Iterator<Item = &(Order, u64)> {
        self.confirmed.iter().filter(move |it| span.contains(&it.1))
    }

    fn refusals_of(&self, kind: &Kind) -> Vec<Culprit> {
        let of_kind = self.refused.iter().filter(|it| it.0.kind == *kind);
        of_kind.map(|it| it.1).collect()
    }
}

#[test]
fn an_overload_leaves_the_capacity_whole_and_new_orders_are_prompt_after_it() {
    for factor in [3, 10] {
        let (mut model, usual) = (Model::new(|_| LEDGER_MS), [(to("east"), CAPACITY * 4 / 5)]);
        model.run(5, &usual);
        let rush = model.run(10, &[(to("east"), factor * CAPACITY)]);
        model.run(3, &usual);
        let after = model.run(10, &usual);
        model.run(2, &usual);

        let from_the_fourth = || model.confirmed_in(rush.start + 3_000..rush.end);
        assert!(from_the_fourth().count() as u64 >= 7 * CAPACITY * 9 / 10);
        let admitted = from_the_fourth().filter(|it| it.0.tried_ms > rush.start + 3_000);
        let longest_ms = admitted.map(|(it, at_ms)| at_ms - it.tried_ms).max();
        assert!(longest_ms.unwrap() <= 2_000, "{longest_ms:?} at {factor}");

        assert!(!model.retries.is_empty(), "there is no backlog to pass");
        let new = (model.confirmed.iter()).filter(|it| after.contains(&it.0.due_ms));
        let prompt = new.filter(|(it, at_ms)| at_ms - it.due_ms <= LEDGER_MS + 400);
        assert_eq!(prompt.count() as u64, 10 * usual[0].1, "at {factor}");
        assert!(model.refused.iter().all(|it| it.1 == Culprit::Gateway));
    }
}

#[test]
fn the_greater_the_overload_the_later_a_back_end_is_told_to_come_again() {
    let told = [2, 10].map(|factor| {
        let mut model = Model::new(|_| LEDGER_MS);
        model.run(5, &[(Kind::Payment, factor * CAPACITY)]);
        model.refused.last().unwrap().2
    });
    assert!(told[0] <= 3 && told[1] == 8, "{told:?}");
}

#[test]
fn a_payroll_is_not_refused_and_nor_are_the_orders_beside_it() {
    for beside in [0, CAPACITY / 4] {
        let (mut model, usual) = (Model::new(|_| LEDGER_MS), [(Kind::Payment, beside)]);
        model.run(5, &usual);
        for _ in 0..8 {
            model.order(&Kind::Payment, 1_000);
            model.now_ms += TICK_MS;
            model.step();
        }
        model.run(15, &usual);
        assert_eq!(model.refused.len(), 0, "beside {beside} a second");
    }
}

#[test]
fn a_partner_that_hangs_is_named_and_keeps_nobody_else_out() {
    let mut model = Model::new(|it| {
        if it.kind == to("east") {
            u64::MAX
        } else {
            LEDGER_MS
        }
    });
    model.run(
        30,
        &[(to("east"), 1_200), (to("west"), 300), (Kind::Payment, 300)],
    );
    assert!(model.refused.len() > 1_000 && model.most_inside < REMITTANCES_AT_ONCE);
    let is_easts = |it: &(Order, Culprit, u8)| it.0.kind == to("east") && it.1 == Culprit::Partner;
    assert!(model.refused.iter().all(is_easts));
}

#[test]
fn orders_that_wait_for_a_screening_service_keep_out_none_that_need_no_screening() {
    let mut model = Model::new(|it| if it.key % 10 > 0 { u64::MAX } else { LEDGER_MS });
    model.run(30, &[(Kind::Payment, 1_800)]);
    assert_eq!(model.refused.len(), 0);
}

#[test]
fn a_slow_network_is_no_overload() {
    let mut model = Model::new(|_| 4_500);
    model.run(30, &[(to("east"), 1_800)]);
    assert_eq!(model.refused.len(), 0);
}

#[test]
fn a_noisy_machine_is_no_overload() {
    let (mut model, usual) = (Model::new(|_| 1_300), [(to("east"), 1_800)]);
    model.run(5, &usual);
    model.noise_ms = 300;
    model.run(40, &usual);
    assert_eq!(model.refused.len(), 0);
}

#[test]
fn a_slow_commit_each_second_keeps_no_burst_out() {
    let mut model = Model::new(|_| 1_000);
    for second in 0..25 {
        let rate = if second < 15 { 400 } else { 1_900 };
        model.noise_ms = 600;
        model.now_ms += TICK_MS;
        model.step();
        model.noise_ms = 0;
        model.run(1, &[(to("east"), rate)]);
        assert_eq!((model.rule.waiting(), model.rule.horizon_ms()), (0, 4_000));
    }
}

#[test]
fn a_wait_stands_from_the_second_of_two_slow_rounds_in_a_row() {
    let mut standing = Standing::default();
    let rounds = [
        (0, 5),
        (900, 900),
        (910, 5),
        (1_700, 800),
        (2_400, 700),
        (60_000, 900),
    ];
    let found = rounds.map(|(now_ms, wait_ms)| standing.add(now_ms, wait_ms));
    assert_eq!(found, [0, 5, 5, 5, 700, 0]);
}

#[test]
fn a_stall_is_blamed_on_no_partner_and_keeps_no_read_out() {
    let mut model = Model::new(|it| if it.kind == Kind::Read { 0 } else { u64::MAX });
    model.is_stalled = true;
    model.run(20, &[(to("east"), 1_500), (Kind::Read, 400)]);
    let culprits = model.refusals_of(&to("east"));
    assert!(!culprits.is_empty() && culprits.iter().all(|it| *it == Culprit::Ledger));
    assert_eq!(model.refusals_of(&Kind::Read), []);
}

#[test]
fn in_an_overload_a_light_bulkhead_loses_nothing_and_reads_make_way() {
    let mut model = Model::new(|it| if it.kind == Kind::Read { 0 } else { LEDGER_MS });
    let rates = [
        (Kind::Payment, 5 * CAPACITY),
        (to("east"), 100),
        (Kind::Read, 1_000),
    ];
    let rush = model.run(15, &rates);
    assert_eq!(model.refusals_of(&to("east")), []);
    let late = model.confirmed_in(rush.start + 5_000..rush.end);
    let reads = late.filter(|it| it.0.kind == Kind::Read).count() as u64;
    assert!((1..CAPACITY).contains(&reads), "{reads} in 10 s");
}

#[tokio::test(start_paused = true)]
async fn a_refusal_is_never_final_and_whoever_comes_again_too_soon_is_held() {
    let door = Door::new(DoorMetrics::default());
    tokio::spawn(door.clone().keep(|| false));
    let mut passes = Vec::new();
    let refusal = loop {
        match door.enter(to("east"), Some("key")).await {
            Ok(pass) => passes.push(pass),
            Err(refusal) => break refusal,
        }
    };
    assert_eq!(
        (refusal.code, refusal.retry, refusal.unpaid),
        (ErrorCode::PartnerUnavailable, true, false)
    );
    let refused = tokio::time::Instant::now();
    door.hold_if_early(["key", "new"].into_iter(), 1).await;
    assert!(refused.elapsed().is_zero());
    door.hold_if_early(["key"].into_iter(), 1).await;
    assert_eq!(
        refused.elapsed().as_secs(),
        u64::from(refusal.retry_after_s)
    );
}

#[tokio::test(start_paused = true)]
async fn clients_that_hang_up_in_the_line_leave_no_place_taken() {
    use futures_util::FutureExt;
    let door = Door::new(DoorMetrics::default());
    let tries = (0..30_000).filter_map(|_| door.enter(Kind::Read, None).now_or_never());
    drop(Vec::from_iter(tries));
    let rule = door.rule.lock();
    assert_eq!((rule.inside(), rule.waiting()), (0, 0));
}
