//! What must be known before the books are emptied: that the nodes prove every ledger which it takes to fill them again.

use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::timeout;
use trellis_books::rows::{Head, Link};
use trellis_client::Client;
use trellis_ledger::Ledger;

use super::repeats::Repeats;
use crate::SetupError;
use crate::account::{self, BaseWriter, Beginning, Network, Survey};
use crate::books::{Books, Checkpoint, Fork, Opening, ShowProgress, Task};
use crate::config::Config;
use crate::follower::Ledgers;
use crate::giving_up::{PATIENCE, persist};

pub struct Plan {
    pub opening: Opening,
    /// If the books have posted ledgers that the network has given up.
    pub fork: Option<Fork>,
    /// Ledgers that a gateway has answered from and not saved.
    pub unsaved: RangeInclusive<u64>,
    /// The network's last ledger, when the plan was made.
    pub last: u64,
}

impl Plan {
    /// It opens the account again if its opening was given up, and changes nothing in the database.
    pub async fn check(
        config: &Config,
        books: &Books,
        nodes: &[Client],
        checkpoint: Option<&Checkpoint>,
        show: ShowProgress<'_>,
    ) -> Result<Plan, SetupError> {
        let made = persist(async || Plan::make(config, books, nodes, checkpoint, show).await).await;
        made.map_err(|error| match error {
            SetupError::Node(error) => SetupError::NotRebuilt(error.to_string()),
            SetupError::OldBooksMissing => SetupError::BaseGivenUp,
            error => error,
        })
    }

    async fn make(
        config: &Config,
        books: &Books,
        nodes: &[Client],
        checkpoint: Option<&Checkpoint>,
        show: ShowProgress<'_>,
    ) -> Result<Plan, SetupError> {
        let (head, seeds) = (books.head().await?, books.seeds());
        let unsaved = head.last.sequence + 1..=books.last_promised().await?;
        let network = Network::reach(config, nodes).await?;
        let (survey, mut fork) = (network.survey().await?, Some(Fork::default()));
        let resumed = match checkpoint {
            Some(it) => Some(resume(books, &head, it, &network, &survey).await?),
            None => None,
        };
        if let Some(found) = survey.account(config.sponsor(), seeds.first().account_tag()) {
            seeds
                .number_of(&found.profile.key)
                .ok_or_else(|| seeds.missing())?;
            let opening = match &resumed {
                Some(opening) => opening,
                None => &account::opening_of(&network, found).await?,
            };
            fork = find_fork(&head, books.lifetime_ms(), &network, opening, &survey, show).await?;
            if resumed.is_none() && account::beginning_of(found) == Beginning::Upgraded {
                let mut bases = BaseWriter::new(&network, seeds, opening);
                let base = bases.read_up_to(survey.header.sequence).await?;
                base.ok_or(SetupError::BaseGivenUp)?;
            }
        }
        let opening = match resumed {
            Some(opening) => opening,
            None => account::begin(config, seeds, nodes).await?,
        };
        Ok(Plan {
            opening,
            fork,
            unsaved,
            last: survey.header.sequence,
        })
    }
}

/// The checkpoint's ledger must be both on the network's chain and on that of the books with this `head`. If the first holds, the
/// second does unless it has closed since the two parted.
async fn resume(
    books: &Books,
    head: &Head,
    Checkpoint { head: kept, .. }: &Checkpoint,
    network: &Network<'_>,
    survey: &Survey,
) -> Result<Opening, SetupError> {
    let refuse = |why| Err(SetupError::UnfitCheckpoint(why));
    let (given_up, sequence) = (
        "the network lacks the checkpoint's ledger",
        kept.last.sequence,
    );
    if books.database.is_salvage() {
        return Err(SetupError::Config(
            "books that are not whole cannot be rebuilt from a checkpoint".into(),
        ));
    } else if sequence > head.last.sequence || kept.close_time_ms > head.close_time_ms {
        return refuse("they are older than the checkpoint");
    } else if sequence >= survey.header.sequence && kept.last != Link::of(&survey.header) {
        return refuse(given_up);
    }
    let trust = network.trust_after(sequence, None).await?;
    if sequence < survey.header.sequence {
        let mut ledgers = Ledgers::after(network.config, network.nodes, sequence, trust.clone());
        if next(&mut ledgers, sequence, survey).await?.header.parent != kept.last.hash {
            return refuse(given_up);
        }
    }
    Ok(Opening {
        genesis: network.genesis.clone(),
        head: kept.clone(),
        trust,
    })
}

async fn next(ledgers: &mut Ledgers, last: u64, survey: &Survey) -> Result<Ledger, SetupError> {
    let patience = PATIENCE + Duration::from_millis(survey.rulebook.charter.ledger_ms);
    let missing = |_| SetupError::NotRebuilt(format!("no node has proved ledger {}", last + 1));
    timeout(patience, ledgers.next()).await.map_err(missing)
}

/// Reads the ledgers from the `opening` to the `survey`. If the last of the books with that `head` is not among them, the fork is
/// at the last that closed no later than that one. All that follow it have closed since the restart.
async fn find_fork(
    head: &Head,
    lifetime_ms: u64,
    network: &Network<'_>,
    opening: &Opening,
    survey: &Survey,
    show: ShowProgress<'_>,
) -> Result<Option<Fork>, SetupError> {
    let (mut last, mut close_time_ms) = (opening.head.last, 0);
    let mut ledgers = Ledgers::after(
        network.config,
        network.nodes,
        last.sequence,
        opening.trust.clone(),
    );
    let first = last.sequence;
    let (mut is_found, mut kept, mut repeated) = (last == head.last, last.sequence, last.sequence);
    let mut repeats = Repeats::new(head, &opening.head, network.config.network, lifetime_ms);
    while last.sequence < survey.header.sequence
        || (last.sequence < head.last.sequence && close_time_ms <= head.close_time_ms)
    {
        let ledger = next(&mut ledgers, last.sequence, survey).await?;
        let header = &ledger.header;
        let all = survey.header.sequence.max(header.sequence) - first;
        show(Task::ProvingLedgers, header.sequence - first, all);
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
