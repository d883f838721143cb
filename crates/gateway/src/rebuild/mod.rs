//! Rebuilds books whose last ledgers a restart of the network has given up.

mod lost_refusals;
mod plan;
mod repeats;
mod stops;

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use self::plan::Plan;
use crate::books::{Books, Lost, ShowProgress, Task};
use crate::config::Config;
use crate::database::{Database, DatabaseError};
use crate::service::{open, open_in};
use crate::{Operator, SetupError};

const PROGRESS_POLL: Duration = Duration::from_secs(1);

/// Posts all ledgers since the `checkpoint` or the account's opening again, and then calls `tell`. If it is cut short, it must be
/// run again.
pub async fn rebuild(
    config: &Config,
    checkpoint: Option<&Path>,
    show: ShowProgress<'_>,
    tell: impl FnOnce(&Lost),
) -> Result<Operator, SetupError> {
    let (books, nodes) = match open(config).await {
        Err(SetupError::Database(DatabaseError::NotWhole(_) | DatabaseError::DamagedFile(_))) => {
            open_in(config, Database::new(&config.database)?.for_salvage()).await?
        }
        opened => opened?,
    };
    let checkpoint = checkpoint.map(|it| books.open_checkpoint(it)).transpose()?;
    let checkpoint = checkpoint.as_ref();
    let plan = Plan::check(config, &books, &nodes, checkpoint, show).await?;
    books
        .start_over(&plan.opening, plan.fork, &plan.unsaved, checkpoint, show)
        .await?;
    let operator = tokio::select! {
        operator = Operator::start(config) => operator?,
        never = show_posting(&books, &plan, show) => match never {},
    };
    let books = &operator.engine.books;
    tell(&Lost {
        lines: books.list_lost().await?,
        unsaved: books.unsaved().await?,
    });
    books.note_lost_addresses().await?;
    books.note_lost_reviews().await?;
    stops::decide_again(&operator.engine).await?;
    books.end_rebuild().await?;
    Ok(operator)
}

async fn show_posting(books: &Books, plan: &Plan, show: ShowProgress<'_>) -> Infallible {
    let first = plan.opening.head.last.sequence;
    loop {
        if let Ok(head) = books.head().await {
            let [done, all] = [head.last.sequence, plan.last].map(|it| it.saturating_sub(first));
            show(Task::PostingLedgers, done, all.max(done));
        }
        tokio::time::sleep(PROGRESS_POLL).await;
    }
}
