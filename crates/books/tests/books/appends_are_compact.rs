//! What version 2 saves, and the bytes that it must keep.

use serde_json::json;
use trellis_books::records::*;
use trellis_books::*;
use trellis_ledger::accounts::{Append, MAX_ACTION_BYTES, Move, Payee, Step, Terms, Transfer};
use trellis_ledger::{Domain, Hash};

use crate::network::*;
use crate::scene::*;

const PINNED: Domain = Domain::new("trellis/test-pinned");

fn uuid(number: u32) -> String {
    format!("{number:08x}-0000-4000-8000-000000000000")
}

#[test]
fn one_has_room_for_twice_as_many_payments_and_is_never_too_large() {
    let mut it = Scene::new();
    let requests = (0..1_000).map(|key| payment(&uuid(key), "ann", "bob", usd(0)));
    let Gateway { writer, books, .. } = it.at(NORTH);
    let written = writer.decide(books, &asked(&Vec::from_iter(requests)));
    let Written { fitted, flight, .. } = written.unwrap();
    let append = flight.unwrap().payment;
    assert!((700..1_000).contains(&fitted), "{fitted}");
    assert!(append.bytes().len() < MAX_ACTION_BYTES);
    it.accept(&[append]);
    assert_eq!(it.is(NORTH, &uuid(fitted as u32 - 1)), Is::Confirmed);
}

#[test]
fn remittances_share_a_reference_to_which_each_has_a_path_from_its_own_binding_alone() {
    let mut it = Scene::new();
    let bindings = [Some(Hash([1; 32])), None, Some(Hash([3; 32]))];
    let requests = [0, 1, 2].map(|place| {
        let mut request = it.net.remittance(NORTH, &uuid(place), "ann", EAST, usd(1));
        if let Request::Order(placement) = &mut request {
            placement.binding = bindings[place as usize];
        }
        request
    });
    let Gateway { writer, books, .. } = it.at(NORTH);
    let written = writer.decide(books, &asked(&requests)).unwrap();
    let (append, tree) = (written.flight.unwrap().payment, written.bindings.unwrap());
    let transfers = it.net.transfers_in(&append);
    let leads_to_its_reference = |place: u16, binding: Option<Hash>| {
        let reference = tree.path(place).reference(place, &binding.unwrap());
        transfers[usize::from(place)].terms.reference == reference.unwrap().0
    };
    assert!(leads_to_its_reference(0, bindings[0]) && leads_to_its_reference(2, bindings[2]));
    assert!(!leads_to_its_reference(0, bindings[2]));
    assert_eq!(transfers[0].terms.reference, transfers[2].terms.reference);
    assert_eq!(transfers[1].terms.reference, [0; 0]);
    it.accept(&[append]);
    it.record(EAST, acceptance(&transfers[2], NORTH, "bob"));
    assert_eq!(it.is(NORTH, &uuid(2)), Is::Confirmed);
}

/// If this changes, no firm in version 2 reads its books again.
#[test]
fn the_keys_from_a_seed_and_the_bytes_of_each_form_are_pinned() {
    let (from, to, transfer) = (
        key("from").public(),
        Payee::Account(key("to").public()),
        Hash([2; 32]),
    );
    let terms = Terms {
        moves: vec![Move {
            from,
            to,
            asset: USD,
            amount: 5,
        }],
        ..Terms::default()
    };
    let offered = Transfer {
        append: transfer,
        place: 0,
        initiator: from,
        terms: terms.clone(),
    };
    let [
        Request::Authorize { credit, .. },
        Request::Authorize { trade, .. },
    ] = [
        acceptance(&offered, NORTH, "c0ffee"),
        trading(&offered, NORTH, "quote"),
    ]
    else {
        unreachable!()
    };
    let deal = |route, order, trade, credit| {
        let (decided_ms, deadline_ms) = (1_000, None);
        Record::Deal(Box::new(Deal {
            route,
            decided_ms,
            deadline_ms,
            order,
            trade,
            credit,
        }))
    };
    let row = RowKey {
        payout: id("payout"),
        row: 7,
        attempt: 1,
    };
    let within = Order {
        details: Some(tied(transfer, id(&uuid(1)))),
        reference: b"invoice".into(),
        ..order(
            &uuid(1),
            "Ann_1",
            Destination::Customer(text("böb").into()),
            usd(5),
        )
    };
    let sent = order(
        &row.to_string(),
        "ann",
        Destination::Remittance { firm: text("east") },
        usd(5),
    );
    let records = [
        Record::Shortfall(Refusal::of(&within, Reason::InsufficientFunds)),
        deal(Route::WithinFirm, Some(within), None, None),
        deal(Route::Initiation { step: 0 }, Some(sent), None, None),
        deal(Route::Authorization { transfer }, None, None, credit),
        deal(Route::Authorization { transfer }, None, trade, None),
        Record::Ping,
    ];
    let authorization = Step::Authorize {
        transfer,
        initiator: offered.initiator,
        expiry_ms: 5,
    };
    let append = Append {
        steps: vec![Step::Initiate(terms), authorization.clone(), authorization],
        ..Append::default()
    };
    let keys = AccountKeys::of_version(&[7; 32], RecordsVersion::Two);
    let payment = sign_append(&keys, &transfer, offered.initiator, append, &records, 5).unwrap();
    let found = PINNED.hash_of(&(json!(keys.view).to_string(), &payment));
    assert_eq!(
        (
            payment.view().append().unwrap().records.len(),
            &*found.to_string()
        ),
        (
            442,
            "287e6720112f15b527dfa4bd2f38d05a54b848ba9c1f597fe94d549ff94cb998"
        )
    );
}
