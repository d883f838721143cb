//! What a gateway must learn of the network before it has books. Any node may answer, and only what seals prove counts.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, timeout, timeout_at};
use trellis_client::Client;
use trellis_client::api::{ErrorCode, PaymentStatus};
use trellis_ledger::accounts::AccountState;
use trellis_ledger::trust::{Follower, TrustMap};
use trellis_ledger::{Genesis, Hash, Header, Payment, Rejection, Rulebook};

use crate::SetupError;
use crate::books::Trust;
use crate::config::Config;
use crate::http::REPLY_TIME;
use crate::keys::TagForms;
use crate::submitter::Submitter;

/// How long the other nodes get to show a newer ledger, once one has proved its own.
const SECOND_OPINION: Duration = Duration::from_millis(500);
const CONFIRMATION_TIME: Duration = Duration::from_secs(2);

pub struct Network<'a> {
    pub config: &'a Config,
    pub nodes: &'a [Client],
    pub genesis: Genesis,
    pub submitter: Submitter,
}

/// The network as one ledger left it.
pub struct Survey {
    pub header: Header,
    pub map: TrustMap,
    pub accounts: Vec<AccountState>,
    pub rulebook: Rulebook,
    /// The ledger that proved the rulebook, which may be an earlier one.
    pub rulebook_ledger: u64,
}

impl<'a> Network<'a> {
    pub async fn reach(config: &'a Config, nodes: &'a [Client]) -> Result<Network<'a>, SetupError> {
        let genesis = best(nodes, |node| genesis_at(config, node), |_| 0).await?;
        Ok(Network {
            config,
            nodes,
            genesis,
            submitter: Submitter::new(nodes),
        })
    }

    /// The newest that any node proves.
    pub async fn survey(&self) -> Result<Survey, SetupError> {
        self.survey_since(0).await
    }

    /// The same, of a ledger that closed at `since_ms` or later. A near node that is behind then hides no far one.
    pub async fn survey_since(&self, since_ms: u64) -> Result<Survey, SetupError> {
        let recent = |node| async move {
            let survey = Some(self.survey_at(node).await?);
            (survey.filter(|it| it.header.close_time_ms >= since_ms))
                .ok_or_else(|| not_yet(node, "is behind"))
        };
        best(self.nodes, recent, |it| it.header.sequence).await
    }

    /// The trust map that a ledger left. Without that ledger's proven `hash`, it is the newest that any node shows.
    pub async fn trust_after(&self, ledger: u64, hash: Option<Hash>) -> Result<Trust, SetupError> {
        best(
            self.nodes,
            |node| self.trust_at(node, ledger, hash),
            |it| it.ledger,
        )
        .await
    }

    /// Sends it to every node, and waits a moment for a ledger. It proves nothing, so look at the next survey. Returns why
    /// the payment was rejected, if every node said that it was.
    pub async fn submit(&self, payment: &Payment) -> Option<Rejection> {
        let verdicts = self.nodes.iter().map(|node| async move {
            let answer = timeout(CONFIRMATION_TIME, node.submit(payment, CONFIRMATION_TIME));
            match answer.await.ok()?.ok()?.status {
                PaymentStatus::Rejected { rejection, .. } => Some(rejection),
                _ => None,
            }
        });
        let verdicts = futures_util::future::join_all(verdicts).await;
        Option::<Vec<_>>::from_iter(verdicts)?.pop()
    }

    /// Half of what the charter allows, as for any payment.
    pub fn lifetime_ms(&self) -> u64 {
        self.genesis.charter.max_lifetime_ms / 2
    }

    fn reader(&self) -> Follower {
        Follower {
            restarts: self.config.restarts.clone(),
            ..Follower::from_genesis(&self.genesis, self.config.sponsor())
        }
    }

    async fn survey_at(&self, node: &Client) -> Result<Survey, SetupError> {
        let (firm, mut reader) = (self.config.sponsor(), self.reader());
        let rules = node.rulebook(firm).await?.sealed;
        node.follow_trust_map(&mut reader, rules.header.sequence)
            .await?;
        if !reader.believes(&rules) {
            return Err(not_yet(node, "has not proved the network's rules"));
        }
        let sealed = node.sealed_accounts(Some(firm)).await?.sealed;
        node.follow_trust_map(&mut reader, sealed.header.sequence)
            .await?;
        let accounts =
            (sealed.open()).filter(|_| reader.is_convinced_by(&sealed.header, &sealed.seals));
        Ok(Survey {
            accounts: accounts.ok_or_else(|| not_yet(node, "has not proved the accounts"))?,
            header: sealed.header,
            map: reader.roster.map().clone(),
            rulebook: rules.rulebook,
            rulebook_ledger: rules.header.sequence,
        })
    }

    async fn trust_at(
        &self,
        node: &Client,
        ledger: u64,
        hash: Option<Hash>,
    ) -> Result<Trust, SetupError> {
        let mut reader = self.reader();
        node.follow_trust_map(&mut reader, ledger).await?;
        let header = node.seals(ledger).await?.header;
        if hash.is_some_and(|it| it != header.hash()) || header.trust_map != reader.roster.hash() {
            return Err(not_yet(
                node,
                "has not proved the trust map at the account's opening",
            ));
        }
        Ok(Trust {
            ledger: reader.sequence,
            map: reader.roster.map().clone(),
        })
    }
}

impl Survey {
    /// A firm that is later admitted under the same name could open another
    /// with that tag, so the earliest counts.
    pub fn account(&self, firm: &str, tag: TagForms) -> Option<&AccountState> {
        tag.into_iter().find_map(|tag| {
            let own = (self.accounts.iter())
                .filter(|it| it.profile.origin.sponsor == firm && it.profile.origin.tag == tag);
            own.min_by_key(|it| it.profile.origin.admission)
        })
    }
}

async fn genesis_at(config: &Config, node: &Client) -> Result<Genesis, SetupError> {
    let genesis = node.genesis().await?;
    let (url, theirs, ours) = (node.url(), genesis.hash(), config.network);
    match theirs == ours {
        true => Ok(genesis),
        false => Err(SetupError::Config(format!(
            "{url} is of network {theirs}, not {ours}"
        ))),
    }
}

/// Among failures, one that may pass is preferred, so that a liar cannot stop the gateway while the others are down.
async fn best<'a, T, F: Future<Output = Result<T, SetupError>>>(
    nodes: &'a [Client],
    ask: impl Fn(&'a Client) -> F,
    merit: fn(&T) -> u64,
) -> Result<T, SetupError> {
    let mut open = FuturesUnordered::from_iter(nodes.iter().map(ask));
    let (mut answers, mut deadline) = (Vec::new(), Instant::now() + REPLY_TIME);
    while let Ok(Some(answer)) = timeout_at(deadline, open.next()).await {
        if answer.is_ok() {
            deadline = deadline.min(Instant::now() + SECOND_OPINION);
        }
        answers.push(answer);
    }
    if !open.is_empty() {
        let silence = ErrorCode::NotYet.because("no node has answered with a proof in time");
        answers.insert(0, Err(SetupError::Node(silence.into())));
    }
    let best = answers.into_iter().max_by_key(|answer| match answer {
        Ok(found) => (Some(merit(found)), false),
        Err(error) => (None, error.may_retry()),
    });
    best.ok_or_else(|| SetupError::Config("list at least one node under `nodes`".into()))?
}

fn not_yet(node: &Client, why: &str) -> SetupError {
    let error = ErrorCode::NotYet.because(format!("{} {why}", node.url()));
    SetupError::Node(error.into())
}
