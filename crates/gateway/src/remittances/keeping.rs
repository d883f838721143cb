//! Keeps the details of just the remittances that were paid: fetches those that a restore has lost, and deletes the others.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;

use crate::books::Books;
use crate::database::Result;
use crate::partners::{MOST_SOUGHT, Partners};

const PAUSE: Duration = Duration::from_secs(1);

/// Each partner is asked by itself, so a slow one holds up neither posting nor the others.
pub async fn keep_details(books: Arc<Books>, partners: Arc<Partners>) -> Infallible {
    let (books, partners) = (&*books, &*partners);
    let recalls = partners
        .firms()
        .map(|firm| repeat(move || recall(books, partners, firm)));
    let recalls = join_all(Vec::from_iter(recalls));
    tokio::join!(repeat(|| books.forget_unpaid_offers()), recalls).0
}

/// `step` says whether there is more to do at once.
async fn repeat<F: Future<Output = Result<bool>>>(step: impl Fn() -> F) -> Infallible {
    loop {
        let outcome = step()
            .await
            .inspect_err(|error| tracing::debug!(%error, "cannot tend the details of remittances"));
        if !outcome.unwrap_or(false) {
            tokio::time::sleep(PAUSE).await;
        }
    }
}

async fn recall(books: &Books, partners: &Partners, firm: &str) -> Result<bool> {
    let due = books.due_recalls(firm, MOST_SOUGHT).await?;
    if due.is_empty() {
        return Ok(false);
    }
    let (lost, sought): (Vec<_>, _) = due.into_iter().unzip();
    let mut answers = partners.recall(firm, sought).await.unwrap_or_else(|error| {
        tracing::warn!(firm, %error, "cannot fetch the lost details of remittances");
        Vec::new()
    });
    if answers.is_empty() {
        answers.resize_with(lost.len(), || None);
    }
    books
        .end_recalls(&Vec::from_iter(lost.into_iter().zip(answers)))
        .await?;
    Ok(true)
}
