//! Reviews that wait for a screening service, under rules that no longer have one. Nobody would answer, so a person must.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};

use crate::books::Books;
use crate::error::Reply;
use crate::orders::Orders;
use crate::policy::InForce;

const REASON: &str = "The firm no longer has the screening service that this waited for.";
const HELD_AT_ONCE: usize = 1_000;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// At a start, and after each change of the rules.
pub async fn hold_as_rules_change(
    books: Arc<Books>,
    orders: Arc<Orders>,
    policy: InForce,
) -> Infallible {
    let mut postings = books.postings();
    loop {
        let changed = postings.borrow().policy_changed;
        if policy.check_recorded().is_ok() && hold(&books, &orders).await.is_ok() {
            let _ = postings.wait_for(|it| it.policy_changed != changed).await;
        } else {
            tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
}

pub async fn hold(books: &Books, orders: &Orders) -> Reply<()> {
    let screens = books.look(|rows| rows.tables.rules().is_some_and(|it| it.screens));
    if screens.await? {
        return Ok(());
    }
    let sql = "SELECT id FROM posted_reviews WHERE state = 'screening'";
    let waiting: Vec<(String,)> = books.database.read().await?.query(sql, vec![]).await?;
    let hold = |(id,): (String,)| async move { orders.hold_for_a_person(&id, REASON.into()).await };
    (stream::iter(waiting).map(Ok))
        .try_for_each_concurrent(HELD_AT_ONCE, hold)
        .await
}
