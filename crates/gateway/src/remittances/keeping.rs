//! Keeps the details of just the remittances that were paid: fetches those that a restore has lost, and deletes the others.

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::books::{Books, Recall, Recalled, Sought};
use crate::database::Result;
use crate::partners::Partners;

const PAUSE: Duration = Duration::from_secs(1);
/// While remittances are made. The replies to those of a twin that has died wait for their payees' names.
const BUSY_PAUSE: Duration = Duration::from_millis(400);
/// The usual details of this many fit in a reply.
const SOUGHT_IN_A_MESSAGE: usize = 40;
/// A restore loses thousands for each second that it goes back, and a round trip can take a quarter of a second.
const MESSAGES_AT_ONCE: usize = 32;

pub async fn keep_details(books: Arc<Books>, partners: Arc<Partners>) -> Infallible {
    let forget = async {
        loop {
            repeat(|| books.forget_unpaid_offers()).await;
            sleep(PAUSE).await;
        }
    };
    tokio::join!(recall_from_all(&books, &partners), forget).0
}

/// One query says which partners to ask. Each is asked by itself, so a slow one holds up neither posting nor the others.
async fn recall_from_all(books: &Arc<Books>, partners: &Arc<Partners>) -> Infallible {
    let (mut asked, mut tasks) = (HashSet::new(), JoinSet::new());
    loop {
        let due = report(books.firms_to_recall_from().await);
        let pause = if due.is_empty() { PAUSE } else { BUSY_PAUSE };
        while let Some(ended) = tasks.try_join_next() {
            asked.remove(&ended.expect("no recall panics"));
        }
        for firm in due {
            if partners.firms().contains(&firm) && asked.insert(firm.clone()) {
                let (books, partners) = (books.clone(), partners.clone());
                tasks.spawn(async move {
                    repeat(|| recall(&books, &partners, &firm)).await;
                    firm
                });
            }
        }
        sleep(pause).await;
    }
}

/// `step` says whether there is more to do at once.
async fn repeat<F: Future<Output = Result<bool>>>(step: impl Fn() -> F) {
    while report(step().await) {}
}

fn report<T: Default>(outcome: Result<T>) -> T {
    let log = |error: &_| tracing::debug!(%error, "cannot tend the details of remittances");
    outcome.inspect_err(log).unwrap_or_default()
}

async fn recall(books: &Books, partners: &Partners, firm: &str) -> Result<bool> {
    let due = books.due_recalls(firm, MESSAGES_AT_ONCE * SOUGHT_IN_A_MESSAGE);
    let mut due = due.await?.into_iter();
    if due.len() == 0 {
        return Ok(false);
    }
    let messages = (0..due.len().div_ceil(SOUGHT_IN_A_MESSAGE)).map(|_| {
        ask(
            partners,
            firm,
            due.by_ref().take(SOUGHT_IN_A_MESSAGE).collect(),
        )
    });
    let answers = join_all(Vec::from_iter(messages)).await;
    books
        .end_recalls(&Vec::from_iter(answers.into_iter().flatten()))
        .await?;
    Ok(true)
}

/// It leaves out those for which the reply had no room.
async fn ask(
    partners: &Partners,
    firm: &str,
    due: Vec<(Recall, Sought)>,
) -> Vec<(Recall, Option<Recalled>)> {
    let (lost, sought): (Vec<_>, _) = due.into_iter().unzip();
    let mut answers = partners.recall(firm, sought).await.unwrap_or_else(|error| {
        tracing::warn!(firm, %error, "cannot fetch the lost details of remittances");
        Vec::new()
    });
    if answers.is_empty() {
        answers.resize_with(lost.len(), || None);
    }
    lost.into_iter().zip(answers).collect()
}
