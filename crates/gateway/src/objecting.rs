//! A gateway that runs has its account's key, so it objects to any notice of a recovery. Any append does that.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::Instant;
use trellis_books::rows::Head;
use trellis_books::{Authority, Request};
use trellis_client::Client;

use crate::account::Network;
use crate::books::Books;
use crate::config::Config;
use crate::intake::{Intake, grounds};

const RECORDING_TIME: Duration = Duration::from_secs(30);
const PAUSE_AFTER_A_TRY: Duration = Duration::from_secs(1);

/// Only a notice leaves an entry that stays open for longer than a lifetime. So it looks once in each silence of two lifetimes.
pub async fn object_to_notices(
    config: &Config,
    books: &Books,
    intake: &Intake,
    nodes: &[Client],
) -> Infallible {
    let silence_ms = books.genesis().charter.max_lifetime_ms.saturating_mul(2);
    let basis_of = |head: &Head| head.account.as_ref().map(|it| it.basis);
    let (mut postings, mut known, mut look_at_ms) = (books.postings(), None, u64::MAX);
    loop {
        let (basis, now_ms) = {
            let head = postings.borrow_and_update();
            (basis_of(&head), head.close_time_ms)
        };
        if basis != known {
            (known, look_at_ms) = (basis, now_ms.saturating_add(silence_ms));
        } else if now_ms >= look_at_ms {
            match has_open_entries(config, books, nodes, look_at_ms).await {
                Some(false) => look_at_ms = u64::MAX,
                Some(true) => {
                    tracing::warn!(
                        "the firms seem to have given notice that they will replace this account's key; objecting"
                    );
                    let deadline = Instant::now() + RECORDING_TIME;
                    _ = intake
                        .ask(Request::Ping, &grounds(Authority::Gateway), deadline)
                        .await;
                }
                None => {}
            }
            tokio::time::sleep(PAUSE_AFTER_A_TRY).await;
        }
        _ = postings.changed().await;
    }
}

/// `None` unless a ledger from `since_ms` on proves the answer.
async fn has_open_entries(
    config: &Config,
    books: &Books,
    nodes: &[Client],
    since_ms: u64,
) -> Option<bool> {
    let survey = Network::reach(config, nodes)
        .await
        .ok()?
        .survey_since(since_ms)
        .await
        .ok()?;
    let account = survey
        .accounts
        .iter()
        .find(|it| it.address == books.address())?;
    let is_known = books.postings().borrow().account.as_ref()?.basis == account.basis;
    is_known.then_some(account.open_entries > 0)
}
