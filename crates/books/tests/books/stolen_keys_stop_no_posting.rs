use trellis_books::records::*;
use trellis_books::rows::{Head, Link, Trouble};
use trellis_books::*;
use trellis_ledger::accounts::{Act, Action, Append, Payee, Step};
use trellis_ledger::encode;

use crate::network::*;
use crate::scene::*;

fn deal(it: &Scene, route: Route, order: Order) -> Record {
    let deal = Deal {
        route,
        decided_ms: it.net.now_ms(),
        deadline_ms: None,
        order: Some(order),
        trade: None,
        credit: None,
    };
    Record::Deal(deal.into())
}

fn to_bob(key: &str, amount: u64) -> Order {
    order(key, "ann", Destination::Customer(party("bob")), usd(amount))
}

#[test]
fn records_that_the_seed_does_not_open_raise_an_alarm_and_their_transfers_go_to_suspense() {
    let mut it = Scene::new();
    let theft = Step::Initiate(it.net.terms(&[(
        NORTH,
        Payee::Address(key("thief").public()),
        usd(30),
    )]));
    let append = Append {
        records: vec![7; 99],
        ..it.net.next_append(NORTH, vec![theft])
    };
    it.accept(&[it.net.act(NORTH, Act::Append(append), &[0])]);
    assert_eq!(it.amounts(NORTH, USD), [FUNDS, 0, -30]);
    assert_eq!(
        it.troubles(NORTH),
        [
            Trouble::Unreadable,
            Trouble::Unexplained,
            Trouble::Overdrawn(Text::suspense())
        ]
    );
    assert_eq!(
        it.outcome(NORTH, payment("k", "ann", "bob", usd(1))),
        Is::Confirmed
    );
}

#[test]
fn the_signing_key_cannot_move_records_to_another_append_or_let_them_live_longer() {
    let edits: [fn(&mut Append, &mut u64); 3] = [
        |append, _| append.urls = Some(Vec::new()),
        |append, _| append.records_root.0[0] ^= 1,
        |_, expiry_ms| *expiry_ms += 1,
    ];
    for edit in edits {
        let mut it = Scene::new();
        let honest = it.at(NORTH).write(&[payment("k", "ann", "bob", usd(1))]);
        let (mut append, mut expiry_ms) =
            (honest.view().append().unwrap(), honest.view().expiry_ms());
        edit(&mut append, &mut expiry_ms);
        let draft = Action {
            account: it.net.address(NORTH),
            act: Act::Append(append),
        }
        .draft(expiry_ms);
        it.accept(&[draft.sign(&it.net.hash, &[&NORTH.keys(0).signing]).unwrap()]);
        assert_eq!(
            (it.is(NORTH, "k"), it.troubles(NORTH)),
            (Is::Undecided, vec![Trouble::Unreadable])
        );
    }
}

#[test]
fn a_record_that_contradicts_the_books_changes_nothing() {
    let mut scene = Scene::new();
    scene.record(NORTH, payment("k", "ann", "bob", usd(1)));
    let Record::Deal(mut early) = deal(&scene, Route::WithinFirm, to_bob("new", 1)) else {
        unreachable!()
    };
    early.decided_ms += DAY_MS;
    for record in [
        deal(&scene, Route::WithinFirm, to_bob("k", 2)),
        deal(&scene, Route::Initiation { step: 0 }, to_bob("new", 2)),
        deal(
            &scene,
            Route::Authorization {
                transfer: scene.net.hash,
            },
            to_bob("new", 2),
        ),
        Record::Deal(early),
        Record::Refusal(Refusal {
            attempt: None,
            key: to_bob("k", 1).key,
            reason: Reason::Declined,
            details: None,
        }),
        Record::Customer(Profile {
            id: text("thief"),
            ..NORTH.profile("ann")
        }),
        Record::Controls(controls("nobody", true, &[])),
        Record::Verdict(Verdict {
            review: text("none"),
            state: ReviewState::Allowed,
            by: None,
            details: None,
        }),
    ] {
        let mut it = scene.clone();
        it.accept(&[it.net.forge(NORTH, Vec::new(), &[record])]);
        assert_eq!(it.troubles(NORTH), [Trouble::Contradiction]);
        assert!(it.at(NORTH).contents()[1..] == scene.at(NORTH).contents()[1..]);
    }
}

#[test]
fn a_record_that_makes_money_or_overdraws_keeps_the_law_and_raises_an_alarm() {
    let mut it = Scene::new();
    let minted = Order {
        received: usd(u64::MAX),
        ..to_bob("k", 101)
    };
    it.accept(&[it
        .net
        .forge(NORTH, Vec::new(), &[deal(&it, Route::WithinFirm, minted)])]);
    assert_eq!(
        it.amounts(NORTH, USD),
        [-1, u64::MAX.into(), 101 - i128::from(u64::MAX)]
    );
    assert_eq!(
        it.troubles(NORTH)[..2],
        [Trouble::Overdrawn(text("ann")), Trouble::Unexplained]
    );
}

#[test]
fn no_record_holds_a_name_that_a_database_would_refuse() {
    for name in ["", "nul\0", &"x".repeat(MAX_TEXT_BYTES + 1)] {
        assert!(borsh::from_slice::<Text>(&encode(name)).is_err());
    }
}

#[test]
fn books_that_lack_the_next_seed_stop_before_it_and_go_on_once_they_have_it() {
    let mut it = Scene::new();
    it.record(NORTH, it.net.remittance(NORTH, "open", "ann", EAST, usd(5)));
    it.accept(&[it.net.rekeying(NORTH, 1)]);
    let ledger = it.net.state.tip().sequence;
    assert_eq!(
        it.outcome(NORTH, payment("k", "ann", "bob", usd(1))),
        Is::Confirmed
    );
    assert_eq!(it.is(NORTH, "open"), Is::Undecided);

    let mut lacking = Gateway::new(&it.net, NORTH, 1);
    let key = NORTH.keys(1).view.signer;
    assert_eq!(
        lacking.catch_up(&it.net),
        Err(Stop::MissingSeed { ledger, key })
    );
    assert_eq!(lacking.books.head.last.sequence, ledger - 1);
    lacking.reader = it.at(NORTH).reader.clone();
    lacking.catch_up(&it.net).unwrap();
    assert!(lacking.contents() == it.at(NORTH).contents());

    // A twin never reads the ledger with the new key, if the other has posted that one.
    let mut twin = Gateway::new(&it.net, NORTH, 1);
    twin.books = lacking.books.clone();
    twin.reader.has_read_all(&twin.books.head);
    it.accept(&[]);
    let ledger = twin.books.head.last.sequence + 1;
    assert_eq!(
        twin.catch_up(&it.net),
        Err(Stop::MissingSeed { ledger, key })
    );
}

#[test]
fn only_the_seed_in_force_opens_records_so_books_with_more_seeds_are_the_same() {
    let mut it = Scene::new();
    let (append, expiry_ms) = (
        it.net.next_append(NORTH, Vec::new()),
        it.net.now_ms() + LIFETIME_MS,
    );
    let records = [deal(&it, Route::WithinFirm, to_bob("k", 1))];
    let early = sign_append(
        &NORTH.keys(1),
        &it.net.hash,
        it.net.address(NORTH),
        append,
        &records,
        expiry_ms,
    )
    .unwrap();
    it.accept(&[it
        .net
        .act(NORTH, Act::Append(early.view().append().unwrap()), &[0, 1])]);
    assert_eq!(
        (it.is(NORTH, "k"), it.troubles(NORTH)),
        (Is::Undecided, vec![Trouble::Unreadable])
    );
}

#[test]
fn books_stop_at_a_chain_that_lacks_their_last_ledger() {
    let mut it = Scene::new();
    let mut restarted = it.net.clone();
    it.record(NORTH, payment("k", "ann", "bob", usd(1)));
    for _ in 0..2 {
        restarted.close(&[]);
    }
    let last = it.net.state.tip().sequence;
    assert_eq!(
        it.at(NORTH).catch_up(&restarted),
        Err(Stop::OtherChain(last))
    );
}

#[test]
fn books_stop_if_they_began_after_the_opening() {
    let it = Scene::new();
    let books = Books::whole(Head::new(
        it.net.address(NORTH),
        Link::of(&it.net.ledgers[0].header),
    ));
    let mut late = Gateway {
        books,
        ..Gateway::new(&it.net, NORTH, 1)
    };
    assert_eq!(late.catch_up(&it.net), Err(Stop::StartedLate));
}

#[test]
fn books_whose_sums_break_the_law_post_nothing_more() {
    let mut it = Scene::new();
    it.at(NORTH)
        .books
        .head
        .totals
        .get_mut(&KES)
        .unwrap()
        .balances += 1;
    let ledger = it.net.close(&[]).header.sequence;
    let net = it.net.clone();
    assert_eq!(
        it.at(NORTH).catch_up(&net),
        Err(Stop::LawBroken {
            ledger,
            asset: KES,
            surplus: -1
        })
    );
}
