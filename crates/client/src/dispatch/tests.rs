//! A dispatcher among model nodes, on a clock that the test turns.

use trellis_ledger::{PaymentBuilder, SecretKey};

use super::*;

/// An append is signed this often.
const GAP_MS: u64 = 25;
/// From a proposal until the gateway has posted its ledger.
const CLOSING_MS: u64 = 650;
const CALM_MS: u64 = 80 + 120 + CLOSING_MS;

#[derive(Clone, Copy, PartialEq, Debug)]
enum Conduct {
    Honest,
    Dead,
    Hung,
    Overloaded,
    /// It lacks the route for progress.
    Old,
    /// Takes appends on and drops them, and says that it has seen no other's.
    Withholds,
    /// Shows a batch to its lookout alone, and says that all others' are listed.
    Feigns,
}
use Conduct::*;

#[derive(Default, Debug)]
struct Tally {
    waits_ms: Vec<u64>,
    copies_in_ledger: usize,
    offers: usize,
    signed: usize,
}

impl Tally {
    fn worst_cost_ms(&self) -> u64 {
        assert_eq!(self.waits_ms.len(), self.signed, "some never ended");
        self.waits_ms.iter().max().unwrap() - CALM_MS
    }

    fn delayed(&self) -> usize {
        let is_delayed = |it: &&u64| **it > CALM_MS + 50;
        self.waits_ms.iter().filter(is_delayed).count()
    }
}

struct Append {
    signed_ms: u64,
    holders: Vec<usize>,
    batched_ms: u64,
    listed_ms: u64,
}

/// Signs appends for `for_ms`, and runs half a minute more. Batches stand in queues for `queue_ms` of the time when they leave.
fn run(nodes: &[Conduct], for_ms: u64, queue_ms: impl Fn(u64) -> u64) -> Tally {
    let key = SecretKey::from_seed([1; 32]);
    let payment = (PaymentBuilder::default().sign(&Hash::default(), &[&key])).unwrap();
    let (mut dispatcher, mut tally) = (Dispatcher::new(nodes.len()), Tally::default());
    let mut appends = BTreeMap::<Hash, Append>::new();
    let mut timeouts = Vec::new();
    for now in (0..for_ms + 30_000).step_by(5) {
        if now < for_ms && now % GAP_MS == 0 {
            let mut id = Hash::default();
            id.0[..8].copy_from_slice(&now.to_be_bytes());
            let append = Append {
                signed_ms: now,
                holders: Vec::new(),
                batched_ms: u64::MAX,
                listed_ms: u64::MAX,
            };
            appends.insert(id, append);
            dispatcher.send(now, id, payment.clone());
            tally.signed += 1;
        }
        for (id, it) in
            appends.extract_if(.., |_, it| it.listed_ms.saturating_add(CLOSING_MS) <= now)
        {
            tally.waits_ms.push(now - it.signed_ms);
            dispatcher.end(now, &id, true);
        }
        for (_, errand) in timeouts.extract_if(.., |(at_ms, _)| *at_ms <= now) {
            match errand {
                Errand::Offer { node, id, .. } => {
                    dispatcher.on_offer(now, node, &id, Offered::Unanswered)
                }
                Errand::Ask { node, ids } => dispatcher.on_progress(now, node, &ids, &[]),
            }
        }
        for errand in dispatcher.poll(now) {
            match errand {
                Errand::Offer { node, .. } | Errand::Ask { node, .. } if nodes[node] == Hung => {
                    timeouts.push((now + 1_000, errand))
                }
                Errand::Offer { node, id, .. } => {
                    let (it, batched_ms) =
                        (appends.get_mut(&id).unwrap(), now + 80 + queue_ms(now));
                    if matches!(nodes[node], Honest | Old | Feigns) {
                        it.batched_ms = it.batched_ms.min(batched_ms);
                    }
                    if matches!(nodes[node], Honest | Old) && !it.holders.contains(&node) {
                        it.holders.push(node);
                        it.listed_ms = it.listed_ms.min(batched_ms + 120);
                        tally.copies_in_ledger += 1;
                    }
                    let offered = match nodes[node] {
                        Dead | Overloaded => Offered::Refused,
                        _ => Offered::Taken,
                    };
                    tally.offers += 1;
                    dispatcher.on_offer(now, node, &id, offered);
                }
                Errand::Ask { node, ids } => {
                    let seen = ids.iter().filter_map(|id| match nodes[node] {
                        Dead | Hung | Old => None,
                        Withholds => Some(Progress::Unseen),
                        Feigns => Some(Progress::Listed),
                        _ if appends[id].listed_ms <= now => Some(Progress::Listed),
                        _ if appends[id].batched_ms <= now => Some(Progress::Batched),
                        _ => Some(Progress::Unseen),
                    });
                    dispatcher.on_progress(now, node, &ids, &Vec::from_iter(seen));
                }
            }
        }
    }
    tally
}

#[test]
fn among_honest_nodes_each_append_is_sent_once() {
    for nodes in [
        &[Honest][..],
        &[Honest; 2],
        &[Honest; 5],
        &[Honest, Dead, Honest],
        &[Honest, Hung, Honest],
    ] {
        let tally = run(nodes, 60_000, |_| 0);
        assert_eq!(
            (tally.offers, tally.worst_cost_ms()),
            (tally.signed, 0),
            "{nodes:?}"
        );
    }
}

#[test]
fn a_first_node_that_is_dead_or_withholds_costs_a_fifth_of_a_second_and_one_that_feigns_under_one()
{
    for (first, most_ms) in [
        (Dead, 10),
        (Overloaded, 10),
        (Hung, 220),
        (Withholds, 220),
        (Feigns, 720),
    ] {
        for nodes in [&[first, Honest][..], &[first, Honest, Honest]] {
            let cost_ms = run(nodes, 60_000, |_| 0).worst_cost_ms();
            assert!(cost_ms <= most_ms, "{nodes:?} cost {cost_ms} ms");
        }
    }
}

#[test]
fn a_faulty_first_node_soon_delays_under_one_append_in_a_hundred_and_adds_no_copy() {
    for first in [Dead, Hung, Withholds, Feigns] {
        let tally = run(&[first, Honest, Honest], 600_000, |_| 0);
        assert!(
            tally.delayed() * 100 < tally.signed,
            "{first:?}: {}",
            tally.delayed()
        );
        assert_eq!(tally.copies_in_ledger, tally.signed, "{first:?}");
    }
}

#[test]
fn a_packer_and_a_lookout_that_lie_together_lose_no_append() {
    for liar in [Withholds, Feigns, Hung] {
        let cost_ms = run(&[liar, liar, Honest], 60_000, |_| 0).worst_cost_ms();
        assert!(cost_ms <= 5_000, "two that are {liar:?} cost {cost_ms} ms");
    }
}

#[test]
fn nodes_that_can_be_no_lookouts_get_two_copies() {
    let tally = run(&[Old; 3], 10_000, |_| 0);
    assert_eq!(tally.copies_in_ledger, 2 * tally.signed);
    assert!(run(&[Hung, Old, Old], 10_000, |_| 0).worst_cost_ms() <= 220);
}

#[test]
fn while_links_are_full_copies_add_less_than_an_eighth() {
    let queues: [fn(u64) -> u64; 4] = [
        |_| 400,
        |_| 5_000,
        |ms| ms / 10,
        |ms| 1_000 + ms * 7_919 % 1_009,
    ];
    for (place, queue_ms) in queues.into_iter().enumerate() {
        for nodes in [&[Honest; 2][..], &[Honest; 3], &[Honest, Dead, Honest]] {
            let Tally {
                copies_in_ledger,
                signed,
                ..
            } = run(nodes, 60_000, queue_ms);
            assert!(
                copies_in_ledger * 8 < signed * 9,
                "queue {place}, {nodes:?}: {copies_in_ledger} of {signed}"
            );
        }
    }
}

#[test]
fn a_node_that_refuses_is_offered_about_one_append_a_second_however_many_wait() {
    let tally = run(&[Overloaded; 3], 5_000, |_| 0);
    assert!(tally.offers <= 3 * 50, "{} offers in 35 s", tally.offers);
}

#[test]
fn false_alarms_do_not_use_up_the_copies_that_a_slightly_slow_network_needs() {
    let queue_ms = 250;
    let cost_ms = run(&[Withholds, Honest], 60_000, |_| queue_ms).worst_cost_ms() - queue_ms;
    assert!(cost_ms < 1_000, "it cost {cost_ms} ms");
}
