use trellis_books::records::*;
use trellis_books::rows::Stage;
use trellis_books::*;

use crate::network::*;
use crate::scene::*;

/// Old books whose `ann` and `bob` have that much. Filler takes them into separate chunks.
fn base(ledger: u64, amounts: [u64; 2], more: Vec<Carried>) -> Vec<Request> {
    let customer = |id: &str| Carried::Customer(NORTH.profile(id), controls(id, false, &[]));
    let balance = |id, amount| Carried::Balance {
        customer: text(id),
        money: usd(amount),
    };
    let filler = (0..3_000).map(|number| Carried::Claim(Claim::Quote(id(&number.to_string()))));
    let items = [customer("ann"), balance("ann", amounts[0])]
        .into_iter()
        .chain(filler);
    let items = Vec::from_iter(
        items
            .chain([customer("bob"), balance("bob", amounts[1])])
            .chain(more),
    );
    let chunks = Vec::from_iter(Chunk::split(ledger, items.into_iter()).map(Request::Base));
    assert_eq!(chunks.len(), 2);
    chunks
}

/// North's old gateway has swept 10 into the account.
fn swept() -> (Scene, u64) {
    let mut it = Scene::opened();
    it.accept(&[it.net.deposit(&[NORTH.customer("ann").public()], usd(10))]);
    it.accept(&it.net.sweeps(NORTH, "ann"));
    let ledger = it.net.state.tip().sequence;
    (it, ledger)
}

#[test]
fn nothing_is_decided_before_a_base_is_whole() {
    let (mut it, ledger) = swept();
    it.record(NORTH, base(ledger, [10, 0], vec![]).remove(0));
    assert_eq!(it.at(NORTH).books.head.stage, Stage::Seeking);
    assert_eq!(
        it.would(NORTH, payment("k", "ann", "bob", usd(1))),
        Decision::Wait
    );
}

#[test]
fn the_first_whole_base_counts_and_no_chunk_of_another() {
    let (mut it, ledger) = swept();
    let (one, two) = (base(ledger, [10, 0], vec![]), base(ledger, [3, 7], vec![]));
    let Request::Base(twice) = two[1].clone() else {
        unreachable!()
    };
    for chunk in [&one[0], &two[1]] {
        it.record(NORTH, chunk.clone());
    }
    it.accept(&[it.net.forge(NORTH, Vec::new(), &[Record::Base(twice)])]);
    let appends = [&two[0], &one[1]].map(|chunk| it.at(NORTH).write(std::slice::from_ref(chunk)));
    it.accept(&appends);
    assert_eq!(
        (it.amounts(NORTH, USD), it.troubles(NORTH)),
        ([3, 7, 0], vec![])
    );
}

#[test]
fn a_deposit_between_the_bases_ledger_and_its_chunks_is_credited_once() {
    let (mut it, ledger) = swept();
    let bob = NORTH.customer("bob").public();
    it.accept(&[it.net.deposit(&[bob], usd(5))]);
    for chunk in base(ledger, [10, 0], vec![]) {
        it.record(NORTH, chunk);
        it.accept(&[it.net.deposit(&[bob], usd(1))]);
    }
    assert_eq!(it.amounts(NORTH, USD), [10, 7, 0]);
}

#[test]
fn what_the_account_held_beyond_the_base_goes_to_suspense() {
    let (mut it, ledger) = swept();
    for chunk in base(ledger, [6, 0], vec![]) {
        it.record(NORTH, chunk);
    }
    assert_eq!(
        (it.amounts(NORTH, USD), it.troubles(NORTH)),
        ([6, 0, 4], vec![])
    );
}

#[test]
fn a_base_that_names_no_earlier_ledger_of_the_account_never_counts() {
    let (mut it, ledger) = swept();
    for named in [0, ledger + 9] {
        it.record(
            NORTH,
            Request::Base(Chunk::split(named, std::iter::empty()).next().unwrap()),
        );
    }
    assert_eq!(it.at(NORTH).books.head.stage, Stage::Seeking);
}

#[test]
fn keys_frozen_deposits_reviews_and_what_was_spent_today_carry_over() {
    let (mut it, _) = swept();
    let (number, address, customer) = (
        it.net.outputs.len() as u64,
        NORTH.customer("bob").public(),
        text("bob"),
    );
    it.accept(&[
        it.net.deposit(&[address], usd(5)),
        it.net.freeze(address, USD, true),
    ]);
    let (ledger, day) = (it.net.state.tip().sequence, it.net.now_ms() / DAY_MS);
    let key = order("old", "ann", Destination::Customer(party("bob")), usd(1)).key;
    let refusal = Refusal {
        attempt: None,
        key,
        reason: Reason::TooFragmented,
        details: None,
    };
    let of = Reviewed::Credit {
        ledger: 1,
        place: 0,
        came_while_blocked: true,
        is_returned: false,
    };
    let review = Review {
        reason: None,
        id: text("in_1"),
        customer: party("ann"),
        money: usd(4),
        of,
        state: ReviewState::Held,
        opened_ms: 0,
        verdict: None,
    };
    let more = vec![
        Carried::Answer(id("old"), Answer::Refused(refusal).into()),
        Carried::Deposit(Deposit {
            number,
            customer: customer.clone(),
            address,
            money: usd(5),
        }),
        Carried::Frozen {
            customer,
            address,
            asset: USD,
        },
        Carried::Review(review.into()),
        Carried::CustomerSpent {
            customer: text("ann"),
            day,
            money: usd(93),
        },
        Carried::Setting(policy(Rules {
            customer_daily_limits: vec![usd(100)],
            ..Rules::default()
        })),
    ];
    for chunk in base(ledger, [10, 5], more) {
        it.record(NORTH, chunk);
    }
    assert_eq!(
        it.would(NORTH, payment("old", "ann", "bob", usd(1))),
        Decision::Done
    );
    for (key, payer, payee, amount, reason) in [
        ("a", "bob", "ann", 1, Reason::Frozen),
        ("b", "ann", "bob", 7, Reason::InsufficientFunds),
        ("c", "ann", "bob", 8, Reason::OverLimit),
    ] {
        assert_eq!(
            it.outcome(NORTH, payment(key, payer, payee, usd(amount))),
            Is::Refused(reason)
        );
    }
    it.accept(&[it.net.freeze(address, USD, false)]);
    it.accept(&it.net.sweeps(NORTH, "bob"));
    assert_eq!(
        (it.amounts(NORTH, USD), it.troubles(NORTH)),
        ([10, 5, 0], vec![])
    );
}
