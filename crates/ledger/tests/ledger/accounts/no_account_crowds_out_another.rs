//! The bounds on open entries, on lapses and on a ledger's events.

use trellis_ledger::accounts::*;
use trellis_ledger::*;

use super::network::*;
use crate::world::*;

/// Appends in a chain, each full of steps that `step` makes from their numbers.
fn flood(net: &Network, name: &str, count: usize, step: impl Fn(usize) -> Step) -> Vec<Payment> {
    let mut basis = net.account(name).basis();
    let steps = Vec::from_iter((0..count).map(step));
    let append = |steps: &[Step]| {
        let append = net.append_with(name, |it| (it.basis, it.steps) = (basis, steps.into()));
        basis = basis.after(&net.world.id(&append), &[]);
        append
    };
    steps.chunks(MAX_STEPS).map(append).collect()
}

fn authorizations(net: &Network, name: &str, count: usize, expiry_ms: u64) -> Vec<Payment> {
    let initiator = net.address("south");
    flood(net, name, count, |number| Step::Authorize {
        transfer: Domain::new("test").hash_of(&number),
        initiator,
        expiry_ms,
    })
}

/// Its ledgers have room for 1 MiB of events, and so for 1,024 lapses.
fn cramped() -> Network {
    let mut charter = Network::at_protocol(2).world.genesis.charter;
    charter.max_ledger_bytes = 48 << 20;
    let mut net = Network::with_charter(charter);
    net.set_up();
    net
}

#[test]
fn open_entries_count_only_against_their_writer_and_one_too_many_gets_its_result() {
    let mut net = Network::new();
    let step = Step::Initiate(net.terms(&[("north", "east", USD, 1)]));
    let full = flood(&net, "north", MAX_OPEN_ENTRIES, |_| step.clone());
    assert_eq!(net.accept(&full), []);

    let (one_more, refused) = net.initiation("north", net.terms(&[("north", "east", USD, 1)]));
    let (easts, id) = net.initiation("east", net.terms(&[("east", "south", USD, 1)]));
    let ended = net.accept(&[one_more, easts, net.authorization("south", id, "east")]);
    let expected = [
        ("north", refused, Outcome::NoRoom),
        ("east", id, Outcome::Settled),
        ("south", id, Outcome::Settled),
    ];
    assert_eq!(ended, ends(&expected));
    let ended = net.accept(&[net.authorization("north", id, "east")]);
    assert_eq!(ended, ends(&[("north", id, Outcome::NoRoom)]));
    assert_eq!(net.account("north").open_entries(), MAX_OPEN_ENTRIES);
}

#[test]
fn a_sponsors_accounts_share_a_bound_on_entries_and_each_is_sure_of_some() {
    let mut net = Network::new();
    let siblings = ["second", "third", "fourth"];
    net.accept(&siblings.map(|name| net.opening(origin("north", 0, name), name, "north")));
    let expiry_ms = net.now_ms() + 10 * GAP_MS;
    let last_share = ASSURED_ENTRIES + 10;
    let second_share = MAX_SPONSORED_ENTRIES - MAX_OPEN_ENTRIES - last_share;
    for (name, wanted, allowed) in [
        ("north", MAX_OPEN_ENTRIES, MAX_OPEN_ENTRIES),
        ("second", second_share, second_share),
        ("third", last_share + 1, last_share),
        ("fourth", ASSURED_ENTRIES + 1, ASSURED_ENTRIES),
        ("east", last_share + 1, last_share + 1),
    ] {
        let ended = net.accept(&authorizations(&net, name, wanted, expiry_ms));
        let outcomes = Vec::from_iter(ended.iter().map(|it| it.2));
        assert_eq!(outcomes, vec![Outcome::NoRoom; wanted - allowed], "{name}");
        assert_eq!(net.account(name).open_entries(), allowed);
    }
}

#[test]
fn a_flood_of_lapses_is_spread_over_ledgers_and_holds_up_no_other_accounts() {
    for [flooder, other] in [["north", "east"], ["east", "north"]] {
        let mut net = cramped();
        let appends = [(flooder, 2_000), (other, 3)]
            .map(|(name, count)| authorizations(&net, name, count, net.now_ms()));
        net.accept(&appends.concat());
        let counts = [(); 4].map(|()| {
            let ended = net.accept(&[]);
            [flooder, other].map(|name| ended.iter().filter(|it| it.0 == name).count())
        });
        assert_eq!(counts, [[512, 3], [1_024, 0], [464, 0], [0, 0]]);
    }
}

#[test]
fn an_entry_that_waits_for_its_lapse_lets_nothing_settle() {
    let mut net = cramped();
    let terms = Terms {
        expiry_ms: net.now_ms(),
        ..net.terms(&[("north", "east", USD, 1)])
    };
    let initiations = flood(&net, "north", 1_100, |_| Step::Initiate(terms.clone()));
    let ids = Vec::from_iter(initiations.iter().flat_map(|it| net.transfer_ids(it)));
    net.accept(&initiations);
    let ended = net.accept(&flood(&net, "east", ids.len(), |it| {
        net.authorize(ids[it], "north")
    }));
    assert!(ended.iter().all(|it| it.2 == Outcome::Lapsed));
    assert_eq!(
        (
            net.account("north").open_entries(),
            net.account("east").balance(USD)
        ),
        (76, FUNDS)
    );
}

#[test]
fn a_ledgers_events_are_bounded_and_each_firms_lanes_are_sure_of_a_share() {
    let mut net = cramped();
    let mut norths = authorizations(&net, "north", 40 * MAX_STEPS, 0);
    norths.push(net.world.three_payments()[0].clone());
    let easts = authorizations(&net, "east", 6 * MAX_STEPS, 0);
    let ledger = net.close_batches(
        [
            net.batches("north-1", &norths),
            net.batches("east-1", &easts),
        ]
        .concat(),
    );

    // Each append has 37,888 bytes of events. Half of the room is 524,288, and each of four firms is sure of 131,072.
    let applied = Vec::from_iter((0..47).filter(|it| ledger.results.is_applied(*it)));
    assert_eq!(applied, Vec::from_iter((0..14).chain(40..45)));
    net.accept(&norths[14..20]);
}
