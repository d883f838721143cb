//! What must be known before the books are emptied: that the nodes prove every ledger which it takes to fill them again.

use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::timeout;
use trellis_books::rows::{Head, Link};
use trellis_client::Client;

use crate::SetupError;
use crate::account::{self, BaseWriter, Beginning, Network, Survey};
use crate::books::{Books, Opening};
use crate::config::Config;
use crate::follower::Ledgers;
use crate::giving_up::{PATIENCE, persist};

pub struct Plan {
    pub opening: Opening,
    /// Whether the books have posted a ledger that the network has given up.
    pub has_forked: bool,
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
        let (survey, mut has_forked) = (network.survey().await?, true);
        if let Some(found) = survey.account(config.sponsor(), seeds.first().account_tag()) {
            seeds
                .number_of(&found.profile.key)
                .ok_or_else(|| seeds.missing())?;
            let opening = account::opening_of(&network, found).await?;
            has_forked = !passes_through(&head, &network, &opening, &survey).await?;
            if account::beginning_of(found) == Beginning::Upgraded {
                let mut bases = BaseWriter::new(&network, seeds, &opening);
                let base = bases.read_up_to(survey.header.sequence).await?;
                base.ok_or(SetupError::BaseGivenUp)?;
            }
        }
        let opening = account::begin(config, seeds, nodes).await?;
        Ok(Plan {
            opening,
            has_forked,
            unsaved: Some(unsaved).filter(|it| !it.is_empty()),
        })
    }
}

/// Reads the ledgers from the `opening` to the `survey`, and says whether the last of the books with that `head` is among them.
async fn passes_through(
    head: &Head,
    network: &Network<'_>,
    opening: &Opening,
    survey: &Survey,
) -> Result<bool, SetupError> {
    let (mut last, mut close_time_ms) = (opening.head.last, 0);
    let mut ledgers = Ledgers::after(
        network.config,
        network.nodes,
        last.sequence,
        opening.trust.clone(),
    );
    let patience = PATIENCE + Duration::from_millis(survey.rulebook.charter.ledger_ms);
    let mut is_found = last == head.last;
    while last.sequence < survey.header.sequence
        || (last.sequence < head.last.sequence && close_time_ms <= head.close_time_ms)
    {
        let missing =
            |_| SetupError::NotRebuilt(format!("no node has proved ledger {}", last.sequence + 1));
        let header = timeout(patience, ledgers.next())
            .await
            .map_err(missing)?
            .header;
        (last, close_time_ms) = (Link::of(&header), header.close_time_ms);
        is_found |= last == head.last;
    }
    Ok(is_found)
}
