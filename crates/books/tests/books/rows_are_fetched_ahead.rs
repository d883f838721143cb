//! A posting that waits for the database delays every answer of its ledger.

use trellis_books::{Books, Foresight, RowsNeeded, post};

use crate::network::*;
use crate::scene::Scene;

fn fetch(books: &mut Books, whole: &Books) {
    for ((_, table), (_, all)) in books.tables.named_mut().zip(whole.tables.named()) {
        let wanted = table.wanted_keys();
        let rows = all.encoded_rows().into_iter();
        let found = rows.filter_map(|(key, row)| wanted.contains(&key).then_some(row));
        table.load_encoded(&Vec::from_iter(found)).unwrap();
    }
}

#[test]
fn the_author_of_an_append_posts_it_without_asking_the_database() {
    let mut it = Scene::new();
    let mut gateway = it.at(NORTH).clone();
    let (whole, requests) = (
        &gateway.books,
        [
            payment("within", "ann", "bob", usd(1)),
            it.net.remittance(NORTH, "sent", "ann", EAST, usd(1)),
        ],
    );
    let mut books = Books::partial(whole.head.clone());
    Foresight::of_requests(&requests, &it.net.hash).read(&mut books.tables);
    // The firm's settings stay in memory once any ledger has been posted.
    books.tables.settings = whole.tables.settings.clone();
    let written = loop {
        match gateway.writer.decide(&mut books, &asked(&requests)) {
            Ok(written) => break written,
            Err(RowsNeeded) => fetch(&mut books, whole),
        }
    };
    it.net.accept(&[written.flight.unwrap().payment]);
    gateway.reader.has_read_all(&books.head);
    let run = [gateway.reader.read(it.net.ledgers.last().unwrap())];
    assert_eq!(post(&mut books, &run).unwrap().unwrap().entries.len(), 2);
    assert_eq!(books.tables.transfers.changed_rows(), 1);
}
