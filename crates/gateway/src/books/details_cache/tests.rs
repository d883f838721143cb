use trellis_books::Text;

use super::*;
use crate::books::details_row::DetailsRow;
use crate::books::spared::Beneficiary;
use crate::ivms101::{Ivms101, Person};
use crate::model::Particulars;

const ANN: Hash = Hash([1; 32]);

fn ticket(texts: &Texts, era: u64, posted: u64, saved: u64) -> Ticket {
    texts.ticket(Standing { era, posted, saved })
}

/// In era 0, with all saved up to ledger 10.
fn settled() -> (Texts, Ticket) {
    let texts = Texts::new();
    ticket(&texts, 0, 9, 9);
    let ticket = ticket(&texts, 0, 10, 10);
    (texts, ticket)
}

#[test]
fn an_erasure_drops_what_was_kept_and_what_was_being_read() {
    let (texts, before) = settled();
    texts.note_read(before, ANN, "Ann");
    assert_eq!(texts.get(0, ANN).as_deref(), Some("Ann"));
    assert_eq!(texts.get(1, ANN), None);
    texts.note_read(before, ANN, "Ann");
    assert_eq!(texts.get(1, ANN), None);
}

#[test]
fn nothing_is_kept_between_the_posting_of_an_erasure_and_its_save() {
    // The second is a restore, after which the last save that is known has been undone.
    for (posted, saved) in [(11, 10), (5, 10)] {
        let (texts, _) = settled();
        texts.note_read(ticket(&texts, 1, posted, saved), ANN, "Ann");
        texts.note_read(ticket(&texts, 1, posted + 1, saved), ANN, "Ann");
        assert_eq!(texts.get(1, ANN), None);
        texts.note_read(ticket(&texts, 1, 12, 12), ANN, "Ann");
        assert!(texts.get(1, ANN).is_some());
    }
}

#[test]
fn a_remittances_details_are_given_only_with_their_payee() {
    let (texts, ticket) = settled();
    let person = |name| Person::of_customer("1", Some(name));
    let told = Particulars {
        details: [("beneficiary".into(), r#""beneficiary":{"#.into())].into(),
        ivms101: Some(Ivms101::new(person("Ann"), None)),
        ..Particulars::default()
    };
    let row = DetailsRow::new(&Text::suspense(), ANN, told.encode(), 10);
    let id = row.id;
    texts.note_read(ticket, id, &row.details);
    texts.note_written(ticket, &[Spared::Details(row)]);
    assert_eq!(texts.get(0, id), None);
    let payee = Beneficiary {
        id,
        customer: String::new(),
        other_customer: None,
        beneficiary: serde_json::json!(person("Bea")).to_string(),
    };
    texts.note_written(ticket, &[Spared::Beneficiary(payee)]);
    assert!(texts.get(0, id).unwrap().contains("Bea"));
}

#[test]
fn a_full_shelf_keeps_what_is_in_use_and_drops_the_rest() {
    let (shelf, text) = (Shelf::new(1 << 20), "x".repeat(100));
    let hashes = Vec::from_iter((0..50_000).map(|_| Hash(rand::random())));
    shelf.put(0, ANN, "Ann");
    for hash in &hashes {
        shelf.put(0, *hash, &text);
        assert!(shelf.get(0, ANN).is_some());
    }
    let left = hashes.iter().filter_map(|it| shelf.get(0, *it));
    assert!(left.map(|it| it.len()).sum::<usize>() < 1 << 20);
}
