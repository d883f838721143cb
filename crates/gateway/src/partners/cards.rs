//! The cards that gateways have published, as the nodes prove them. A firm that lists only members, with their URLs, reads none.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use trellis_client::api::ErrorCode as NodeError;
use trellis_client::{Client, ClientError};
use trellis_ledger::PublicKey;
use trellis_ledger::trust::{Follower, TrustMap};

use crate::account::{Network, Survey};
use crate::books::Books;
use crate::card::{Card, claim_digest};
use crate::config::Remittances;
use crate::error::{ErrorCode, Reply, SetupError};
use crate::firm_name::sponsor_of;
use crate::http::REPLY_TIME;
use crate::policy::InForce;

/// Between the beginnings of two surveys: if nobody asks, while a partner fails that may have moved, and at the least.
const GAP: Duration = Duration::from_secs(30);
const GAP_WHILE_ONE_FAILS: Duration = Duration::from_secs(5);
const LEAST_GAP: Duration = Duration::from_secs(1);
const TIP_TIME: Duration = Duration::from_millis(500);
const SEALING_TIME: Duration = Duration::from_secs(2);

/// An account that has a card, under a name that its sponsor's admin has signed.
#[derive(Clone, PartialEq)]
pub struct Claimant {
    pub account: PublicKey,
    pub urls: Vec<String>,
    pub card: Card,
}

/// By name, the newest account last.
pub type Claimants = BTreeMap<String, Vec<Claimant>>;
/// Each with its firm.
type Admins = BTreeSet<(String, PublicKey)>;

#[derive(Clone, Default)]
struct Surveyed {
    /// When the last survey began, and whether it succeeded.
    last: Option<(Instant, bool)>,
    /// From the last that did.
    claimants: Option<Arc<Claimants>>,
}

pub struct Cards {
    surveyed: watch::Sender<Surveyed>,
    wanted: Notify,
    nodes: Vec<Client>,
    books: Arc<Books>,
    policy: InForce,
}

impl Cards {
    pub fn new(books: &Arc<Books>, nodes: &[Client], policy: &InForce) -> Arc<Cards> {
        Arc::new(Cards {
            surveyed: watch::Sender::default(),
            wanted: Notify::new(),
            nodes: nodes.into(),
            books: books.clone(),
            policy: policy.clone(),
        })
    }

    /// The policy's version rises when they change.
    pub fn known(&self) -> Option<Arc<Claimants>> {
        self.surveyed.borrow().claimants.clone()
    }

    /// From a survey that begins after this call.
    pub async fn fresh(&self) -> Reply<Arc<Claimants>> {
        let (asked, mut surveys) = (Instant::now(), self.surveyed.subscribe());
        self.wanted.notify_one();
        let next = surveys.wait_for(|it| it.last.is_some_and(|(began, _)| began >= asked));
        let next = timeout(REPLY_TIME, next).await.ok().and_then(Result::ok);
        let proven = next.filter(|it| matches!(it.last, Some((_, true))));
        proven.and_then(|it| it.claimants.clone()).ok_or_else(|| {
            ErrorCode::TryLater.because("no node has proved which gateways the ledger has")
        })
    }

    /// For a partner that fails at its published URLs, or answers with another key.
    pub fn doubt(&self) {
        let last = self.surveyed.borrow().last;
        if last.is_some_and(|(began, _)| began.elapsed() > GAP_WHILE_ONE_FAILS) {
            self.wanted.notify_one();
        }
    }

    pub async fn follow(self: Arc<Self>) -> Infallible {
        let (mut versions, mut admins) = (self.policy.versions(), Admins::new());
        let (first, mut network, mut due) = (self.policy.config(), None, Instant::now());
        loop {
            let config = self.policy.config();
            let is_needed = (config.remittances.as_ref()).is_some_and(Remittances::reads_cards);
            tokio::select! {
                _ = self.wanted.notified() => {}
                _ = sleep_until(due), if is_needed => {}
                _ = versions.changed() => continue,
            }
            let began = Instant::now();
            let found = async {
                let network = match &mut network {
                    Some(network) => network,
                    none => none.insert(Network::reach(&first, &self.nodes).await?),
                };
                self.read_cards(network, &mut admins).await
            };
            let found = found.await;
            let found = found.inspect_err(|error| tracing::warn!(%error, "cannot read the cards"));
            let is_changed = (found.iter()).any(|it| self.known().as_deref() != Some(it));
            due = began + if found.is_ok() { GAP } else { LEAST_GAP };
            self.surveyed.send_modify(|it| {
                it.last = Some((began, found.is_ok()));
                it.claimants = found.ok().map(Arc::new).or(it.claimants.take());
                // Before those who wait for this survey go on.
                if is_changed {
                    self.policy.note_change();
                }
            });
            sleep(LEAST_GAP.saturating_sub(began.elapsed())).await;
        }
    }

    /// Of a ledger that is no older than the books, so that no node can hide a card by showing an old one. A card may have been
    /// confirmed just now, so it also waits a while for the newest ledger that any node claims to have.
    async fn survey(&self, network: &Network<'_>) -> Result<Survey, SetupError> {
        let saved_ms = self.books.postings().borrow().close_time_ms;
        let tips = (self.nodes.iter()).map(|it| timeout(TIP_TIME, it.latest_ledger()));
        let tips = join_all(tips).await.into_iter().flatten().flatten();
        let newest_ms = (tips.map(|it| it.header.close_time_ms)).fold(saved_ms, u64::max);
        let began = Instant::now();
        // A ledger is confirmed before its seals are gathered.
        while began.elapsed() < SEALING_TIME {
            match network.survey_since(newest_ms).await {
                Ok(survey) => return Ok(survey),
                Err(_) => sleep(SEALING_TIME / 10).await,
            }
        }
        network.survey_since(saved_ms).await
    }

    async fn read_cards(
        &self,
        network: &Network<'_>,
        admins: &mut Admins,
    ) -> Result<Claimants, SetupError> {
        let survey = self.survey(network).await?;
        let mut all = unchecked_claimants(&survey);
        let is_signed = |admins: &Admins, Claimant { account, card, .. }: &Claimant| {
            let digest = claim_digest(&network.config.network, &card.firm, *account);
            let mut own = admins.iter().filter(|it| it.0 == sponsor_of(&card.firm));
            own.any(|(_, admin)| admin.verifies(&digest, &card.claim))
        };
        admins.extend(admins_of(&survey.map));
        // Any past key counts, or a sponsor could erase its firm's claim by replacing its own key.
        if !all.iter().all(|it| is_signed(admins, it)) {
            let asked = (self.nodes.iter()).map(|it| Box::pin(past_admins(network, it, &survey)));
            let late = |_| SetupError::Node(NodeError::NotYet.because("no node answers").into());
            let found = timeout(REPLY_TIME, select_ok(asked)).await;
            admins.extend(found.map_err(late)??.0);
            all.retain(|it| is_signed(admins, it));
        }
        let mut claimants = Claimants::new();
        for it in all {
            claimants.entry(it.card.firm.clone()).or_default().push(it);
        }
        Ok(claimants)
    }
}

/// The newest account last.
fn unchecked_claimants(survey: &Survey) -> Vec<Claimant> {
    let mut accounts = Vec::from_iter(survey.accounts.iter().filter(|it| !it.profile.expelled));
    accounts.sort_by_key(|it| it.profile.opened_after.0);
    Vec::from_iter(accounts.into_iter().filter_map(|it| {
        let (card, urls) = it.profile.urls.split_last()?;
        let card = Card::read(card)?;
        (sponsor_of(&card.firm) == it.profile.origin.sponsor).then(|| Claimant {
            account: it.address,
            urls: urls.into(),
            card,
        })
    }))
}

fn admins_of(map: &TrustMap) -> impl Iterator<Item = (String, PublicKey)> {
    map.firms.iter().map(|it| (it.name.clone(), it.admin))
}

/// Those of every trust map up to the survey's.
async fn past_admins(
    network: &Network<'_>,
    node: &Client,
    survey: &Survey,
) -> Result<Admins, ClientError> {
    let mut reader = Follower {
        restarts: network.config.restarts.clone(),
        ..Follower::from_genesis(&network.genesis, network.config.sponsor())
    };
    let mut admins = Admins::from_iter(admins_of(reader.roster.map()));
    loop {
        let mut changes = node.map_changes(reader.sequence).await?.changes;
        changes.retain(|it| it.header.sequence <= survey.header.sequence);
        if changes.is_empty() && reader.roster.hash() == survey.header.trust_map {
            return Ok(admins);
        } else if changes.is_empty() {
            let why = format!("{} has left out a change of the trust map", node.url());
            return Err(NodeError::NotYet.because(why).into());
        }
        for change in &changes {
            reader.follow(change)?;
            admins.extend(admins_of(reader.roster.map()));
        }
    }
}
