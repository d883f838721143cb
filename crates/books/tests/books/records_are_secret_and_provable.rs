use serde_json::json;
use trellis_books::records::*;
use trellis_books::*;
use trellis_ledger::{Hash, Payment, Receipt, Seal};

use crate::merchants::{holding, with_purpose};
use crate::network::*;
use crate::scene::*;

/// An append of three payments, in the last ledger.
fn three_payments() -> (Scene, Payment) {
    let mut it = Scene::new();
    let requests = ["order-1", "order-2", "order-3"].map(|key| payment(key, "ann", "bob", usd(12)));
    let append = it.at(NORTH).write(&requests);
    it.accept(std::slice::from_ref(&append));
    (it, append)
}

fn receipt(it: &Scene, append: &Payment) -> Receipt {
    let (network, ledger) = (&it.net.hash, it.net.ledgers.last().unwrap());
    let seal = Seal::sign(network, &key("validator"), &ledger.header);
    Receipt::make(network, ledger, &it.net.id(append), vec![seal]).unwrap()
}

#[test]
fn a_rival_finds_no_key_in_an_append_and_cannot_tell_that_a_record_is_repeated() {
    let (mut it, append) = three_payments();
    assert!(!append.bytes().windows(6).any(|bytes| bytes == b"order-"));
    let [first, second] = [(); 2].map(|()| {
        let append = it.net.forge(
            NORTH,
            Vec::new(),
            &[Record::Controls(controls("bob", true, &[]))],
        );
        it.accept(std::slice::from_ref(&append));
        append.view().append().unwrap()
    });
    assert!(first.records_root != second.records_root && first.records[..8] != second.records[..8]);
}

#[test]
fn two_clones_that_write_different_records_on_one_basis_share_no_keystream() {
    let it = Scene::new();
    let [one, two] = [true, false].map(|blocked| {
        let append = it.net.forge(
            NORTH,
            Vec::new(),
            &[Record::Controls(controls("a customer", blocked, &[]))],
        );
        append.view().append().unwrap().records
    });
    assert_ne!(one[..8], two[..8]);
}

#[test]
fn a_view_key_alone_rebuilds_the_books_and_anothers_opens_nothing() {
    let (mut it, append) = three_payments();
    let view: ViewKey = serde_json::from_value(json!(NORTH.keys(0).view)).unwrap();
    let reader = Reader::new(it.net.hash, it.net.address(NORTH), vec![view], 64);
    let mut supervisor = Gateway {
        reader,
        ..Gateway::new(&it.net, NORTH, 0)
    };
    supervisor.catch_up(&it.net).unwrap();
    assert!(supervisor.contents() == it.at(NORTH).contents());
    let made = RecordProof::make(&receipt(&it, &append), &EAST.keys(0).view, 0);
    assert_eq!(made, Err(Unreadable::Ciphertext.into()));
}

#[test]
fn a_capture_that_came_too_late_has_no_receipt_even_with_the_view_key() {
    for (delay_ms, is_paid) in [(0, true), (2 * GAP_MS, false)] {
        let mut it = Scene::new();
        let order = |key| payment(key, "ann", "bob", usd(60));
        it.record(NORTH, holding(order("hold"), 2 * GAP_MS));
        let capture = with_purpose(order("capture"), Purpose::Capture(id("hold")));
        let append = it.at(NORTH).write(&[capture]);
        it.pass_ms(delay_ms);
        it.accept(std::slice::from_ref(&append));
        assert_eq!(it.is(NORTH, "capture") == Is::Confirmed, is_paid);
        let of_append = receipt(&it, &append);
        let mut made = json!(of_append);
        made["record"] = json!(RecordProof::make(&of_append, &NORTH.keys(0).view, 0).unwrap());
        let given: BookReceipt = serde_json::from_value(made).unwrap();
        let verified = given.verify(&mut trellis_ledger::Verifier::new(&it.net.genesis, MEMBER));
        assert_eq!(verified.is_ok(), is_paid);
    }
}

#[test]
fn a_records_receipt_proves_that_record_to_someone_with_no_key() {
    let (mut it, append) = three_payments();
    let Some(Answer::Order(order, progress)) = it.at(NORTH).answer("order-2") else {
        panic!("it is not paid")
    };
    assert_eq!(progress.ledger_payment, it.net.id(&append));
    let of_append = receipt(&it, &append);
    let mut made = json!(of_append);
    made["record"] =
        json!(RecordProof::make(&of_append, &NORTH.keys(0).view, progress.record).unwrap());
    let given: BookReceipt = serde_json::from_value(made).unwrap();
    let verify = |receipt: &BookReceipt| {
        receipt.verify(&mut trellis_ledger::Verifier::new(&it.net.genesis, MEMBER))
    };
    let (account, record) = verify(&given).unwrap().unwrap();
    assert!(
        account == it.net.address(NORTH)
            && matches!(record, Record::Deal(deal) if deal.order == Some(order))
    );

    let edits: [fn(&mut BookReceipt); 4] = [
        |it| *it.record.as_mut().unwrap().bytes.last_mut().unwrap() ^= 1,
        |it| it.record.as_mut().unwrap().salt = Hash::default(),
        |it| it.record.as_mut().unwrap().index = 0,
        |it| it.proof.receipt.seals.clear(),
    ];
    for edit in edits {
        let mut altered = given.clone();
        edit(&mut altered);
        assert!(verify(&altered).is_err());
    }
}

#[test]
fn the_dump_gives_each_record_with_its_transfer() {
    let mut it = Scene::new();
    let decided_ms = it.net.now_ms();
    let transfer = it
        .record(
            NORTH,
            it.net.remittance(NORTH, "order-1", "ann", EAST, usd(12)),
        )
        .unwrap();
    let ledger = it.net.ledgers.last().unwrap().clone();
    let Some(Answer::Order(Order { key, .. }, _)) = it.at(NORTH).answer("order-1") else {
        panic!("it is not pending")
    };
    let money = json!({ "asset": 0, "amount": "12" });
    let order = json!({
        "key": { "id": key.id.to_string(), "text": "order-1", "request": key.request, "token": "back-end" },
        "payer": "ann", "paid": money, "to": { "remittance": { "firm": "east" } }, "received": money,
        "fee": "0", "quote": null, "purpose": null, "reference": "", "details": null,
    });
    let deal = json!({ "route": { "initiation": { "step": 0 } }, "decided_ms": decided_ms, "order": order, "trade": null, "credit": null });
    let line = json!({
        "ledger": ledger.header.sequence, "close_time_ms": ledger.header.close_time_ms, "append": transfer.append, "index": 0,
        "transfer": transfer.id(&it.net.hash), "record": { "deal": deal },
    });
    assert_eq!(
        json!(it.at(NORTH).reader.read(&ledger).lines()),
        json!([line])
    );
}

#[test]
fn no_two_events_have_one_id_even_if_a_restart_gives_a_ledger_up() {
    let (mut kept, mut given_up) = (Scene::new(), Scene::new());
    kept.record(NORTH, payment("k", "ann", "bob", usd(1)));
    given_up.record(NORTH, payment("k", "ann", "bob", usd(2)));
    let account = kept.net.address(NORTH);
    let mut events = kept.at(NORTH).history.events.clone();
    events.extend(given_up.at(NORTH).history.events.pop());
    let mut ids = Vec::from_iter(
        events
            .iter()
            .flat_map(|it| it.numbered(&account))
            .map(|(_, id, _)| id),
    );
    ids.sort();
    ids.dedup();
    // Two deposits, and a payment and its credit on each chain.
    assert_eq!(ids.len(), 6);
}

/// If this changes, no firm finds its account or reads its books again.
#[test]
fn the_keys_from_a_seed_and_the_bytes_of_an_append_are_pinned() {
    let (keys, tag) = (AccountKeys::from_seed(&[7; 32]), AccountKeys::tag(&[7; 32]));
    let records = [Record::Erasure {
        customer: party("ann"),
    }];
    let payment = sign_append(
        &keys,
        &Hash([1; 32]),
        keys.view.signer,
        Default::default(),
        &records,
        5,
    )
    .unwrap();
    let append = payment.view().append().unwrap();
    let found = [
        hex::encode(tag.0),
        hex::encode(keys.view.signer.0) + json!(keys.view)["secret"].as_str().unwrap(),
        hex::encode(append.records_root.0),
        hex::encode(append.records),
    ];
    assert_eq!(
        found,
        [
            "2c22a4bf09406a73cfabd2827f56b0103fee4517b6a556db957aa92433ae2fdb",
            "fca8049271132fbc763e9b01f8f43b5e79269b388566a32c732cb8089e3bdc9e93ea68482973ac60720cca826a90418e372a232d51505fc84e1a1e64b67cad37",
            "d86928b5cebfcde37abebc1dd706dd9942fe311495269f247b1e3e1a8d5272b5",
            "c896724f958c24b5b55c6669063233171bc8465cbcd00e3c8b63af2a"
        ]
    );
}
