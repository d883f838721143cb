//! What must be known before the books are emptied: that the nodes prove every ledger which it takes to fill them again.

use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::timeout;
use trellis_books::rows::{Head, Link};
use trellis_client::Client;

use super::repeats::Repeats;
use crate::SetupError;
use crate::account::{self, BaseWriter, Beginning, Network, Survey};
use crate::books::{Books, Fork, Opening};
use crate::config::Config;
use crate::follower::Ledgers;
use crate::giving_up::{PATIENCE, persist};

pub struct Plan {
    pub opening: Opening,
    /// If the books have posted ledgers that the network has given up.
    pub fork: Option<Fork>,
    /// Ledgers that a gateway has answered from and not saved.
    pub unsaved: Option<RangeInclusive<u64>>,
}

impl Plan {
    /// It opens the account again if its opening was given up, and changes nothing in the database.
    pub async fn check(
        config: &Config,
        books: &Books,
        nodes: &[Client],
    ) -> Result<Plan, SetupError> {
        let made = persist(async || Plan::make(config, books, nodes).await).await;
        made.map_err(|error| match error {
            SetupError::Node(error) => SetupError::NotRebuilt(error.to_string()),
            SetupError::OldBooksMissing => SetupError::BaseGivenUp,
            error => error,
        })
    }

    async fn make(config: &Config, books: &Books, nodes: &[Client]) -> Result<Plan, SetupError> {
        let (head, seeds) = (books.head().await?, books.seeds());
        let unsaved = head.last.sequence + 1..=books.last_promised().await?;
        let network = Network::reach(config, nodes).await?;
        let (survey, mut fork) = (network.survey().await?, Some(Fork::default()));
        if let Some(found) = survey.account(config.sponsor(), seeds.first().account_tag()) {
            seeds
                .number_of(&found.profile.key)
                .ok_or_else(|| seeds.missing())?;
            let opening = account::opening_of(&network, found).await?;
            fork = find_fork(&head, books.lifetime_ms(), &network, &opening, &survey).await?;
            if account::beginning_of(found) == Beginning::Upgraded {
                let mut bases = BaseWriter::new(&network, seeds, &opening);
                let base = bases.read_up_to(survey.header.sequence).await?;
                base.ok_or(SetupError::BaseGivenUp)?;
            }
        }
        let opening = account::begin(config, seeds, nodes).await?;
        Ok(Plan {
            opening,
            fork,
            unsaved: Some(unsaved).filter(|it| !it.is_empty()),
        })
    }
}

/// Reads the ledgers from the `opening` to the `survey`. If the last of the books with that `head` is not among them, the fork is
/// at the last that closed no later than that one. All that follow it have closed since the restart.
async fn find_fork(
    head: &Head,
    lifetime_ms: u64,
    network: &Network<'_>,
    opening: &Opening,
    survey: &Survey,
) -> Result<Option<Fork>, SetupError> {
    let (mut last, mut close_time_ms) = (opening.head.last, 0);
    let mut ledgers = Ledgers::after(
        network.config,
        network.nodes,
        last.sequence,
        opening.trust.clone(),
    );
    let patience = PATIENCE + Duration::from_millis(survey.rulebook.charter.ledger_ms);
    let (mut is_found, mut kept, mut repeated) = (last == head.last, last.sequence, last.sequence);
    let mut repeats = Repeats::new(head, network.config.network, lifetime_ms);
    while last.sequence < survey.header.sequence
        || (last.sequence < head.last.sequence && close_time_ms <= head.close_time_ms)
    {
        let missing =
            |_| SetupError::NotRebuilt(format!("no node has proved ledger {}", last.sequence + 1));
        let ledger = timeout(patience, ledgers.next()).await.map_err(missing)?;
        let header = &ledger.header;
        (last, close_time_ms) = (Link::of(header), header.close_time_ms);
        is_found |= last == head.last;
        if close_time_ms <= head.close_time_ms {
            kept = last.sequence;
        }
        if repeats.are_in(&ledger) || kept == last.sequence {
            repeated = last.sequence;
        }
    }
    Ok((!is_found).then_some(Fork { kept, repeated }))
}
