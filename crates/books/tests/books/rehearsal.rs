//! A gateway runs the rules on whichever rows it happens to have in memory, and again once it has fetched those that they lacked.
//! So with any part of the rows they must not panic, and must come to the same end.

use std::fmt::Debug;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trellis_books::{Books, Row, RowsNeeded, Table, Tables};

const PARTS: u64 = 3;

macro_rules! on_each_table {
    ($action:ident, $to:expr, $from:expr, $with:expr) => {
        on_each_table!($action, $to, $from, $with, customers, phones, addresses, balances, deposits, answers, transfers, received, claims, reviews, payouts, payout_parts, token_spending, settings, bases, chunks, intents, refusals, treasury_orders, takings, account_spending, cases, case_counts)
    };
    ($action:ident, $to:expr, $from:expr, $with:expr, $($name:ident),+) => {{
        let Tables { $($name),+ } = &mut $to.tables;
        $($action($name, &mut $from.tables.$name, $with);)+
    }};
}

pub fn rehearse<T: PartialEq + Debug>(
    whole: &mut Books,
    rules: impl Fn(&mut Books) -> Result<T, RowsNeeded>,
) {
    let head = whole.head.clone();
    let mut finish = |mut books: Books| loop {
        let before = books.clone();
        match rules(&mut books) {
            Ok(outcome) => break (outcome, before),
            Err(RowsNeeded) => on_each_table!(fetch, books, whole, ()),
        }
    };
    let (expected, mut needed) = finish(Books::partial(head.clone()));
    let mut rng = StdRng::seed_from_u64(head.last.sequence);
    for _ in 0..PARTS {
        let mut part = Books::partial(head.clone());
        on_each_table!(copy_most, part, needed, &mut rng);
        assert_eq!(finish(part).0, expected);
    }
}

fn fetch<R: Row>(table: &mut Table<R>, whole: &mut Table<R>, (): ()) {
    let found = Vec::from_iter(table.wanted().filter_map(|key| whole.get(key).cloned()));
    table.load(found);
}

fn copy_most<R: Row>(table: &mut Table<R>, all: &mut Table<R>, rng: &mut StdRng) {
    table.load(all.rows().filter(|_| rng.random_ratio(2, 3)).cloned());
}
