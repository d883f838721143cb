//! Which of the nodes' answers to believe.
//!
//! Someone who believes a false `rejected` pays again, and someone who believes a false `confirmed` never pays. A receipt
//! proves a confirmation. Nothing proves a failure, so that takes *witnesses*: more nodes than firms may lie.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use trellis_ledger::trust::{FollowError, Follower};
use trellis_ledger::{Genesis, Hash, Payment, Receipt, Verifier};

use super::following::{
    Crossing, Survivors, more_than_may_lie, on_survivors_word, restarts_at, updated,
};
use super::present_chain::{check_chain, is_kept};
use super::staleness::stalled_since;
use super::word::{Asking, final_word};
use super::{Attempt, Nodes, Outcome};
use crate::api::ErrorCode;
use crate::{Client, ClientError};

/// A search waits for a hung node as long as a question to all the nodes may take, so those need time without one.
const SEARCH_REST: Duration = Duration::from_secs(10);

/// Gets final answers that no single one of several nodes can make up.
pub struct Notary {
    nodes: Nodes,
    network: Hash,
    /// So many firms include an honest one.
    enough_firms: usize,
    known: Mutex<Known>,
    /// When the last search for its restarts ended.
    sought: tokio::sync::Mutex<Option<Instant>>,
}

struct Known {
    verifier: Verifier,
    /// The last header whose seals held, and the map under which they did. The payments of one ledger share that check.
    sealed: Option<(Hash, Hash)>,
    /// By URL, how many of the restarts each node is known to have gone through.
    restarts_passed: BTreeMap<String, usize>,
    /// The restarts that nodes have shown with their survivors' seals. They only make the wallet read more history.
    shown: BTreeSet<Crossing>,
    /// By URL, the map that each node had in force when it was last asked for them. The first time, it is not asked for that.
    shown_up_to: BTreeMap<String, Option<Hash>>,
}

/// When a payment was signed, compared with the restarts that the wallet has been given.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Age {
    New,
    /// A restart may have given up a ledger that had it. The receipt from that ledger would still hold.
    MayBeGivenUp,
}

/// What the nodes have said of one payment.
#[derive(Default)]
struct Tally {
    by_node: BTreeMap<String, Outcome>,
    /// Those that have given the same answer again. In between, the other nodes have had their turns.
    insistent: BTreeSet<String>,
    /// Why one of them will never settle it.
    obstacle: Option<ClientError>,
    /// By URL, the ledger at which each node first seemed stalled.
    stalled_at: BTreeMap<String, u64>,
}

impl Notary {
    /// It goes on from `verifier`'s maps and restarts. Any quorum convinces it, whichever firm `verifier` relies on, so that
    /// a wallet can pay while its own firm is stalled.
    pub fn new(nodes: Nodes, genesis: &Genesis, verifier: Verifier) -> Notary {
        Notary {
            enough_firms: more_than_may_lie(genesis),
            network: verifier.newest().network,
            known: Mutex::new(Known {
                verifier: verifier.for_any_quorum(),
                sealed: None,
                restarts_passed: BTreeMap::new(),
                shown: BTreeSet::new(),
                shown_up_to: BTreeMap::new(),
            }),
            sought: Default::default(),
            nodes,
        }
    }

    /// As [`Nodes::deliver`], but it goes on until a receipt or enough nodes bear the answer out.
    pub async fn deliver(&self, payment: &Payment) -> Result<Outcome, ClientError> {
        self.send(payment, self.age(&BTreeSet::new())).await
    }

    pub(super) async fn send(&self, payment: &Payment, age: Age) -> Result<Outcome, ClientError> {
        self.settle(payment, Attempt::asking, age).await
    }

    /// The restarts that it has seen take effect, by the maps that they halted. If the network has returned to one of those
    /// maps, another restart of it may be yet to come.
    pub(super) fn crossed(&self) -> BTreeSet<Hash> {
        let verifier = &self.known.lock().verifier;
        let mut crossed = verifier.crossed();
        crossed.remove(&verifier.newest().roster.hash());
        crossed
    }

    /// The restarts that are known to have taken effect, whether it was given them or a node has shown them.
    pub(super) async fn crossings(&self) -> BTreeSet<Crossing> {
        self.seek_restarts(None).await;
        let known = self.known.lock();
        let given = known.verifier.crossings().into_iter();
        given.chain(known.shown.iter().copied()).collect()
    }

    /// Looks for its restarts at all the nodes, unless a search has ended `since` then, or ever.
    async fn seek_restarts(&self, since: Option<Instant>) {
        let mut sought = self.sought.lock().await;
        if *sought <= since {
            let known = self.known.lock().verifier.clone();
            let further = self.nodes.across_restarts(known).await;
            self.known.lock().update(further);
            *sought = Some(Instant::now());
        }
    }

    /// Whether it was given a restart that no node has shown. That may be void, or yet to come, or its survivors out of reach.
    fn awaits_a_restart(&self) -> bool {
        self.known.lock().verifier.anew_for_a_restart().is_some()
    }

    /// Learns of the restarts on the node's chain, even of those that it was not given.
    pub(super) async fn note_restarts_at(&self, node: &Client) -> Result<(), ClientError> {
        let asked_at = self.known.lock().shown_up_to.get(node.url()).copied();
        let map = match asked_at {
            Some(_) => Some(node.trust_map().await?.hash),
            None => None,
        };
        if asked_at == Some(map) {
            return Ok(());
        }
        let reader = self.known.lock().verifier.anew();
        let survivors = Survivors {
            at_least: self.enough_firms,
            are_needed: false,
        };
        let shown = restarts_at(node, reader, survivors).await?;
        let mut known = self.known.lock();
        known.shown.extend(shown);
        known.shown_up_to.insert(node.url().into(), map);
        Ok(())
    }

    /// A node that a restart has left out is no witness of anything. Mostly it is stalled, so that is a reason to look again.
    async fn admit(&self, node: &Client) -> Result<(), ClientError> {
        self.admit_after(node, Duration::ZERO).await
    }

    /// The same within a question to all the nodes, which has no time for a search of its own.
    pub(super) async fn admit_quickly(&self, node: &Client) -> Result<(), ClientError> {
        self.admit_after(node, SEARCH_REST).await
    }

    async fn admit_after(&self, node: &Client, rest: Duration) -> Result<(), ClientError> {
        let rested_since = Instant::now().checked_sub(rest);
        let is_suspect =
            self.awaits_a_restart() && stalled_since(node.network().await?.close_time_ms).is_some();
        self.seek_restarts(rested_since.filter(|_| is_suspect))
            .await;
        let crossed = self.known.lock().verifier.crossed().len();
        let passed = self.known.lock().restarts_passed.get(node.url()).copied();
        if passed.unwrap_or(0) < crossed {
            let known = self.known.lock().verifier.clone();
            check_chain(node, &known).await?;
            (self.known.lock().restarts_passed).insert(node.url().into(), crossed);
        }
        Ok(())
    }

    /// That of a payment from an earlier run, which is known to come after the restarts `crossed`.
    pub(super) fn age(&self, crossed: &BTreeSet<Hash>) -> Age {
        let restarts = self.known.lock().verifier.newest().restarts.clone();
        match restarts.halted_maps().all(|it| crossed.contains(&it)) {
            true => Age::New,
            false => Age::MayBeGivenUp,
        }
    }

    /// As [`Notary::send`], for a payment that no node is to get.
    pub(super) async fn look_up(
        &self,
        payment: &Payment,
        age: Age,
    ) -> Result<Outcome, ClientError> {
        let id = payment.view().id(&self.network);
        self.settle(payment, |_| Asking::ById(id), age).await
    }

    pub(super) fn witnesses(&self) -> usize {
        self.enough_firms.min(self.nodes.count())
    }

    async fn settle(
        &self,
        payment: &Payment,
        asking: impl Fn(&Attempt) -> Asking,
        age: Age,
    ) -> Result<Outcome, ClientError> {
        let id = payment.view().id(&self.network);
        let tally = &Mutex::new(Tally::default());
        let attempt = |attempt: Attempt| {
            let (node, asking) = (self.nodes.client(&attempt), asking(&attempt));
            async move {
                let word = final_word(node, payment, asking).await;
                if word.is_ok() {
                    self.admit(node).await?;
                }
                let word = tally.lock().note(node, word)?;
                self.weigh(tally, node, id, word, age).await
            }
        };
        let outcome = self.nodes.deliver_by(attempt).await;
        outcome.map_err(|error| match (&error, tally.lock().obstacle.take()) {
            (ClientError::Unwitnessed { .. }, Some(obstacle)) => obstacle,
            _ => error,
        })
    }

    /// Fails unless a receipt or enough nodes bear the node's word out.
    async fn weigh(
        &self,
        tally: &Mutex<Tally>,
        node: &Client,
        id: Hash,
        word: Outcome,
        age: Age,
    ) -> Result<Outcome, ClientError> {
        let agreeing = tally.lock().agreeing(word);
        let is_witnessed = agreeing >= self.witnesses();
        let is_in_doubt = age == Age::MayBeGivenUp && self.awaits_a_restart();
        if is_witnessed && (is_in_doubt || !word.is_confirmed()) {
            check_live(tally, node).await?;
        }
        let ledger = match word {
            // An only node is its own witness just where no honest node could give a proof.
            Outcome::Confirmed { ledger, .. } if !is_witnessed || agreeing == 1 => ledger,
            _ if is_witnessed => return Ok(word),
            _ => return Err(unwitnessed(node)),
        };
        let mut receipt = self.receipt(node, id, ledger).await;
        // The other nodes may be those that the restart left out.
        if shows_unknown_restart(&receipt)
            && (is_witnessed || tally.lock().is_unopposed(node, word))
        {
            receipt = self.survivors_receipt(node, id, ledger).await;
            if shows_unknown_restart(&receipt) {
                tally.lock().obstacle = receipt.err();
                return Err(unwitnessed(node));
            }
        }
        let Receipt {
            header,
            first_output,
            ..
        } = receipt?;
        let known = || self.known.lock().verifier.clone();
        let stands = age == Age::New || is_witnessed || is_kept(node, &known(), &header).await;
        let proved = Outcome::Confirmed {
            ledger: header.sequence,
            first_output,
        };
        stands.then_some(proved).ok_or_else(|| unwitnessed(node))
    }

    /// One for the payment `id` that a quorum has sealed, or else a restart's survivors.
    pub(super) async fn any_receipt(
        &self,
        node: &Client,
        id: Hash,
        ledger: u64,
    ) -> Option<Receipt> {
        let mut receipt = self.receipt(node, id, ledger).await;
        if shows_unknown_restart(&receipt) {
            receipt = self.survivors_receipt(node, id, ledger).await;
        }
        receipt.ok()
    }

    /// The node's proof that `ledger` has applied the payment `id`.
    async fn receipt(&self, node: &Client, id: Hash, ledger: u64) -> Result<Receipt, ClientError> {
        // By default a node gives the seals of the payment's own time, and mostly the map has not changed since.
        let unasked = node.receipt(&id, Some(ledger), None, None).await;
        let verifier = self.known.lock().verifier.clone();
        if let Ok(reply) = unasked
            && reply.receipt.header.trust_map == verifier.newest().roster.hash()
            && self.holds(&reply.receipt, id, verifier.newest())
        {
            return Ok(reply.receipt);
        }
        let verifier = updated(node, &verifier).await?;
        self.known.lock().update(verifier);
        let reader = self.known.lock().verifier.newest().clone();
        self.receipt_for(&reader, node, id, ledger).await
    }

    /// The same, from beyond a restart that the wallet was not given. Its survivors' seals stand in for witnesses.
    async fn survivors_receipt(
        &self,
        node: &Client,
        id: Hash,
        ledger: u64,
    ) -> Result<Receipt, ClientError> {
        let known = self.known.lock().verifier.clone();
        let survivors = Survivors {
            at_least: self.enough_firms,
            are_needed: self.nodes.count() > 1,
        };
        let reader = on_survivors_word(node, known, survivors).await?;
        self.receipt_for(&reader, node, id, ledger).await
    }

    async fn receipt_for(
        &self,
        reader: &Follower,
        node: &Client,
        id: Hash,
        ledger: u64,
    ) -> Result<Receipt, ClientError> {
        let reply = node.receipt(&id, Some(ledger), None, Some(reader.sequence));
        let receipt = reply.await?.receipt;
        match self.holds(&receipt, id, reader) {
            true => Ok(receipt),
            false => Err(node.garbled(format!("its receipt does not prove payment {id}"))),
        }
    }

    fn holds(&self, receipt: &Receipt, id: Hash, reader: &Follower) -> bool {
        let sealed = Some((receipt.header.hash(), reader.roster.hash()));
        let was_sealed = self.known.lock().sealed == sealed;
        let holds = receipt.payment.view().id(&self.network) == id
            && receipt.leads_to_header(&self.network)
            && (was_sealed || reader.is_convinced_by(&receipt.header, &receipt.seals));
        if holds {
            self.known.lock().sealed = sealed;
        }
        holds
    }
}

/// Stalled nodes may be those that a restart has left out, so the last witness must be one that closes ledgers. If this
/// machine's clock is fast, its next ledger shows that.
async fn check_live(tally: &Mutex<Tally>, node: &Client) -> Result<(), ClientError> {
    let latest = node.network().await?;
    let stalled_at = &mut tally.lock().stalled_at;
    if stalled_since(latest.close_time_ms).is_none()
        || latest.as_of > *stalled_at.entry(node.url().into()).or_insert(latest.as_of)
    {
        return Ok(());
    }
    let problem = format!("{} is stalled", node.url());
    Err(ErrorCode::NotYet.because(problem).into())
}

fn unwitnessed(node: &Client) -> ClientError {
    ClientError::Unwitnessed {
        url: node.url().into(),
    }
}

fn shows_unknown_restart(receipt: &Result<Receipt, ClientError>) -> bool {
    matches!(
        receipt,
        Err(ClientError::MapChange(FollowError::Restarted { .. }))
    )
}

impl Known {
    /// Another node may have shown a newer map meanwhile.
    fn update(&mut self, verifier: Verifier) {
        let is_later = verifier.newest().sequence > self.verifier.newest().sequence;
        if verifier.supersedes(&self.verifier) || is_later && !self.verifier.supersedes(&verifier) {
            self.verifier = verifier;
        }
    }
}

impl Tally {
    fn note(
        &mut self,
        node: &Client,
        word: Result<Outcome, ClientError>,
    ) -> Result<Outcome, ClientError> {
        match &word {
            Ok(outcome) => {
                if self.by_node.insert(node.url().into(), *outcome) == Some(*outcome) {
                    self.insistent.insert(node.url().into());
                }
            }
            Err(error @ ClientError::Forgotten { .. }) => self.obstacle = Some(error.clone()),
            Err(_) => {}
        }
        word
    }

    fn is_unopposed(&self, node: &Client, word: Outcome) -> bool {
        self.insistent.contains(node.url()) && self.agreeing(word) == self.by_node.len()
    }

    /// Honest nodes can differ on why a payment has failed.
    fn agreeing(&self, word: Outcome) -> usize {
        let is_alike = |it: &&Outcome| **it == word || !it.is_confirmed() && !word.is_confirmed();
        self.by_node.values().filter(is_alike).count()
    }
}
