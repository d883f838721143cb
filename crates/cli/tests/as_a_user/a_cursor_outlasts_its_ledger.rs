use std::time::Duration;

use tokio::time::timeout;
use trellis_client::api::HistoryEntry;
use trellis_client::wallet::Incoming;

use crate::harness::*;
use crate::wallets::{key, nodes};

/// A cursor from a ledger that a restart gave up has a number that the present chain has not reached, or has used for another.
#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_from_a_ledger_that_was_given_up_hides_no_later_payment() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    let till = key(1).public();
    for _ in 0..3 {
        user.ok(&format!("wallet issue mint {} 1 USD", till.address()));
    }
    let after = async |mut cursor: Option<String>, count| {
        let mut found = Vec::<HistoryEntry>::new();
        for _ in 0..count {
            let mut incoming = Incoming::new(nodes(&ports), till, cursor);
            let next = timeout(Duration::from_secs(60), incoming.next()).await;
            found.push(next.expect("a payment was missed").unwrap());
            cursor = found.last().map(|it| it.cursor.clone());
        }
        found
    };
    let all = after(None, 3).await;
    assert!(all.is_sorted_by(|one, next| one.ledger < next.ledger));
    for ledger in [all[2].ledger, 1_000_000] {
        let given_up = format!("{ledger}-0-{}", all[0].close_time_ms);
        assert_eq!(after(Some(given_up), 2).await, all[1..]);
    }
}
