//! Rebuilds books whose last ledgers a restart of the network has given up.

mod lost_refusals;
mod plan;
mod repeats;
mod stops;

use self::plan::Plan;
use crate::books::Lost;
use crate::config::Config;
use crate::database::{Database, DatabaseError};
use crate::service::{open, open_in};
use crate::{Operator, SetupError};

/// Posts all ledgers since the account's opening again, and then calls `tell`. If it is cut short, it must be run again.
pub async fn rebuild(config: &Config, tell: impl FnOnce(&Lost)) -> Result<Operator, SetupError> {
    let (books, nodes) = match open(config).await {
        Err(SetupError::Database(DatabaseError::NotWhole(_) | DatabaseError::DamagedFile(_))) => {
            open_in(config, Database::new(&config.database)?.for_salvage()).await?
        }
        opened => opened?,
    };
    let plan = Plan::check(config, &books, &nodes).await?;
    books.start_over(&plan.opening, plan.fork).await?;
    let operator = Operator::start(config).await?;
    let books = &operator.engine.books;
    tell(&Lost {
        lines: books.list_lost().await?,
        unsaved: plan.unsaved,
    });
    books.note_lost_addresses().await?;
    books.note_lost_reviews().await?;
    stops::decide_again(&operator.engine).await?;
    books.end_rebuild().await?;
    Ok(operator)
}
