//! What happened before the books began, and no ledger that they post will show: who is frozen, what the genesis gave
//! their customers, and whether other books have had their seed.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Once};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{join_all, select_all};
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use trellis_client::Client;
use trellis_client::api::OutputStatus;
use trellis_ledger::{AssetId, Frozen, Hash, Header, MAX_FROZEN_OWNERS, PublicKey};

use crate::books::{BEACON, Books, OtherBooks, OutputRow};
use crate::error::SetupError;

const PAUSE: Duration = Duration::from_millis(500);
/// How often it looks whether the books have come to a ledger.
const POLL: Duration = Duration::from_millis(50);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// How long a node that does not answer holds up a question to all of them.
const ANSWER_TIME: Duration = Duration::from_secs(3);
/// The same for a chunk of the genesis, for the lists of who is frozen, or for all pages of a history.
const DOWNLOAD_TIME: Duration = Duration::from_secs(30);
/// How many of an address's own payments are looked at. Deposits do not count, since anyone can make those.
const MOST_SPENDS: usize = 100;
const PAGE: u32 = 1_000;
/// Pages of different ledgers may have more owners between them than any one list.
const MOST_LISTED: usize = 2 * MAX_FROZEN_OWNERS;

/// The nodes are asked again every second, and the log needs to hear of it only once.
static DISPUTED: Once = Once::new();

type Result<T> = std::result::Result<T, SetupError>;
type FrozenLists = BTreeMap<AssetId, BTreeSet<PublicKey>>;
type ListHashes = BTreeMap<AssetId, Hash>;

/// What one step of a task came to.
#[derive(PartialEq)]
enum Step {
    Taken,
    NoneLeft,
    /// No node helped.
    Stuck,
}

/// A payment that a customer's key has signed, and the books have not made.
struct Foreign {
    id: Hash,
    /// Those that the key has signed for.
    inputs: Vec<u64>,
}

/// What the nodes say of an output of the genesis. An honest one may be down, slow or behind.
#[derive(Default)]
struct Word {
    some_say_unspent: bool,
    some_say_spent: bool,
    all_say_spent: bool,
}

impl Word {
    /// Only other holders of the seed can have spent it. So without a sign of those, no number of nodes can have it left
    /// out. With one, their word counts if they agree. Books that only cannot tell wait for an operator.
    fn is_spent(&self, number: u64, foreign: Option<&Foreign>, others: OtherBooks) -> Option<bool> {
        if !self.some_say_spent || foreign.is_none() && others == OtherBooks::NoSign {
            return self.some_say_unspent.then_some(false);
        } else if foreign.is_none() && others == OtherBooks::Possible {
            return None;
        }
        let spends_it = |payment: &Foreign| payment.inputs.contains(&number);
        (self.all_say_spent || foreign.is_some_and(spends_it)).then_some(true)
    }
}

pub struct Past {
    pub books: Arc<Books>,
    pub nodes: Vec<Client>,
}

impl Past {
    /// What should be known before the first answer. Nodes that are down must not hold up a start, so `run` goes on with it.
    pub async fn learn_first(&self) {
        let examine = async {
            if self.books.unexamined().await?.as_deref() == Some(BEACON) {
                self.examine_one().await?;
            }
            Ok::<_, SetupError>(())
        };
        let _ = timeout(2 * ANSWER_TIME, async {
            tokio::join!(examine, self.inherit_all())
        })
        .await;
    }

    /// Credits the outputs of the genesis, as far as the nodes help.
    pub async fn inherit_all(&self) -> Result<()> {
        while self.inherit().await? == Step::Taken {}
        Ok(())
    }

    pub async fn run(self) -> Infallible {
        let freezes = (self.nodes.iter()).map(|node| Box::pin(repeat(|| self.learn_freezes(node))));
        tokio::select! {
            (never, ..) = select_all(freezes) => never,
            never = repeat(|| self.inherit()) => never,
            never = repeat(|| self.examine_one()) => never,
        }
    }

    async fn examine_one(&self) -> Result<Step> {
        let Some(customer) = self.books.unexamined().await? else {
            return Ok(Step::NoneLeft);
        };
        let Some(foreign) = self.foreign_payment(&customer).await else {
            return Ok(Step::Stuck);
        };
        let foreign = foreign.map(|payment| payment.id);
        self.books.note_examined(&customer, foreign).await?;
        Ok(Step::Taken)
    }

    /// A payment that the customer's key has signed and the books have not made, unless no node answers. The signature is
    /// checked, so no node can make one up.
    async fn foreign_payment(&self, customer: &str) -> Option<Option<Foreign>> {
        let ask = |node| timeout(DOWNLOAD_TIME, self.foreign_payment_at(node, customer));
        let (mut answers, mut found) = (
            FuturesUnordered::from_iter(self.nodes.iter().map(ask)),
            None,
        );
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Some(Some(payment))) => return Some(Some(payment)),
                Ok(Some(None)) => found = Some(None),
                Ok(None) | Err(_) => {}
            }
        }
        found
    }

    async fn foreign_payment_at(&self, node: &Client, customer: &str) -> Option<Option<Foreign>> {
        let network = self.books.network();
        for address in self.books.seeds().addresses(customer) {
            for (ledger, id) in last_spends(node, &address).await? {
                if self.books.has_made(customer, &id).await.ok()? {
                    continue;
                }
                let ledger = timeout(ANSWER_TIME, node.ledger(ledger)).await.ok()?.ok()?;
                let proof = ledger.applied().find(|(payment, _)| {
                    payment.lists_signer(&address)
                        && payment.id(&network) == id
                        && payment.is_signed(&id)
                });
                let inputs = proof.map(|(payment, _)| payment.inputs_of(address).collect());
                return Some(inputs.map(|inputs| Foreign { id, inputs }));
            }
        }
        Some(None)
    }

    /// Credits the claimed outputs of the genesis that can be decided, or else reads its next chunk.
    async fn inherit(&self) -> Result<Step> {
        let (mut step, mut first) = (Step::NoneLeft, 0);
        loop {
            let claimed = self.books.claimed_first_outputs(first).await?;
            let Some(last) = claimed.last() else { break };
            first = last.number + 1;
            if self.settle(claimed).await? {
                step = Step::Taken;
            } else if step == Step::NoneLeft {
                step = Step::Stuck;
            }
        }
        if step == Step::Taken {
            return Ok(step);
        }
        let Some(index) = self.books.unread_chunk().await? else {
            return Ok(step);
        };
        let download = |node| {
            Box::pin(async move {
                match Client::genesis_chunk(node, index).await {
                    Ok(bytes) if self.books.is_chunk(index, &bytes) => Ok(bytes),
                    _ => Err(()),
                }
            })
        };
        let first = futures_util::future::select_ok(self.nodes.iter().map(download));
        let Ok(Ok((bytes, _))) = timeout(DOWNLOAD_TIME, first).await else {
            return Ok(Step::Stuck);
        };
        self.books.read_chunk(index, &bytes).await?;
        Ok(Step::Taken)
    }

    /// Returns whether any of them could be decided.
    async fn settle(&self, claimed: Vec<OutputRow>) -> Result<bool> {
        let ledger = self.books.progress().await?.ledger;
        let credited = self.books.credited_first_outputs(&claimed).await?;
        let (done, claimed): (Vec<_>, Vec<_>) =
            (claimed.into_iter()).partition(|row| credited.contains(&row.number));
        let words = join_all(claimed.iter().map(|row| self.word_on(row, ledger))).await;
        let disputed = (claimed.iter().zip(&words)).filter(|(_, word)| word.some_say_spent);
        let owners = BTreeSet::from_iter(disputed.map(|(row, _)| row.customer.clone()));
        let found = join_all(owners.iter().map(|id| self.foreign_payment(id))).await;
        let foreign = BTreeMap::from_iter(owners.into_iter().zip(found));
        let others = self.books.other_books().await?;

        let (mut unspent, mut spent) = (done, Vec::new());
        for (row, word) in claimed.into_iter().zip(words) {
            let foreign = foreign
                .get(&row.customer)
                .and_then(|it| it.as_ref()?.as_ref());
            match word.is_spent(row.number, foreign, others) {
                Some(false) => unspent.push(row),
                Some(true) => spent.push(row.number),
                None if word.some_say_spent => DISPUTED.call_once(|| {
                    tracing::warn!(
                        customer = row.customer,
                        output = row.number,
                        "a node says that an output of the genesis is spent, and none proves it, so its customer waits; \
                         list an honest node with indexes, or run `trellis gateway rescan`"
                    )
                }),
                None => {}
            }
        }
        if unspent.is_empty() && spent.is_empty() {
            return Ok(false);
        }
        self.books.settle_first_outputs(unspent, spent).await?;
        Ok(true)
    }

    /// `ledger` is the books' own.
    async fn word_on(&self, row: &OutputRow, ledger: u64) -> Word {
        let mut word = Word {
            some_say_unspent: ledger == 0,
            ..Word::default()
        };
        if ledger > 0 {
            let ask = |node| timeout(ANSWER_TIME, Client::output(node, row.number));
            let replies = join_all(self.nodes.iter().map(ask)).await;
            let mut say_spent = 0;
            for reply in replies.into_iter().flatten().flatten() {
                say_spent += usize::from(reply.status == OutputStatus::Spent);
                word.some_say_unspent |=
                    matches!(reply.status, OutputStatus::Unspent { .. }) && reply.as_of >= ledger;
            }
            (word.some_say_spent, word.all_say_spent) =
                (say_spent > 0, say_spent == self.nodes.len());
        }
        word
    }

    /// Each node is asked by itself, so that a liar holds up no other.
    async fn learn_freezes(&self, node: &Client) -> Result<Step> {
        if self.books.knows_freezes().await? {
            return Ok(Step::NoneLeft);
        }
        let progress = self.books.progress().await?;
        let lists = if progress.hash.is_none() {
            sleep(POLL).await;
            return Ok(Step::Taken);
        } else if self.books.has_never_frozen(&progress) {
            FrozenLists::new()
        } else {
            match timeout(DOWNLOAD_TIME, self.proven_lists(node, progress.ledger)).await {
                Ok(Ok(Some(lists))) => lists,
                Ok(Err(error)) => return Err(error),
                Ok(Ok(None)) | Err(_) => return Ok(Step::Stuck),
            }
        };
        self.books.learn_freezes(&lists).await?;
        Ok(Step::Taken)
    }

    /// Who is frozen after some ledger from `since` on. Its header commits to the lists.
    async fn proven_lists(&self, node: &Client, since: u64) -> Result<Option<FrozenLists>> {
        let Some((first, hashes)) = self.proven_hashes(node, since).await? else {
            return Ok(None);
        };
        let mut lists = FrozenLists::new();
        for &asset in hashes.keys() {
            let (owners, mut from) = (lists.entry(asset).or_default(), None);
            while owners.len() <= MOST_LISTED {
                let page = node.frozen_owners(asset, from, PAGE).await?;
                owners.extend(page.owners.iter().map(|address| address.0));
                from = page.next;
                if from.is_none() {
                    break;
                }
            }
        }
        if hashes_of(&lists) == hashes {
            return Ok(Some(lists));
        }
        // An issuer may change its list in every ledger, and a node shows only the latest. Whichever ledger a page was of,
        // the orders since the first header bring it up to a second.
        let Some((last, hashes)) = self.proven_hashes(node, first).await? else {
            return Ok(None);
        };
        lists.retain(|asset, _| hashes.contains_key(asset));
        for sequence in first + 1..=last {
            let ledger = node.ledger(sequence).await?;
            let orders = ledger.applied().flat_map(|(payment, _)| payment.freezes());
            for order in orders.filter(|order| hashes.contains_key(&order.asset)) {
                let owners = lists.entry(order.asset).or_default();
                if !order.frozen {
                    owners.remove(&order.owner);
                } else if owners.len() <= MOST_LISTED {
                    owners.insert(order.owner);
                }
            }
        }
        Ok((hashes_of(&lists) == hashes).then_some(lists))
    }

    /// The node's latest ledger, if it is one from `since` on, and the hash of each list after it.
    async fn proven_hashes(&self, node: &Client, since: u64) -> Result<Option<(u64, ListHashes)>> {
        let sealed = node.motions().await?.sealed;
        let sequence = sealed.header.sequence;
        let Some(hashes) = sealed.frozen_lists().filter(|_| sequence >= since) else {
            return Ok(None);
        };
        let is_proved = self.is_in_the_books(node, &sealed.header).await?;
        Ok(is_proved.then_some((sequence, hashes)))
    }

    /// Waits for the books to pass the header's ledger, and follows the hashes from it to their last.
    async fn is_in_the_books(&self, node: &Client, header: &Header) -> Result<bool> {
        let mut progress = self.books.progress().await?;
        while progress.ledger < header.sequence {
            sleep(POLL).await;
            progress = self.books.progress().await?;
        }
        let (mut hash, later) = (header.hash(), progress.ledger - header.sequence);
        if later > 0 {
            let count = u32::try_from(later).map_or(PAGE, |count| count.min(PAGE));
            for next in node.headers(header.sequence + 1, count).await?.headers {
                if next.parent != hash {
                    return Ok(false);
                }
                hash = next.hash();
            }
        }
        Ok(progress.hash == Some(hash))
    }
}

fn hashes_of(lists: &FrozenLists) -> ListHashes {
    let hash = |(asset, owners): (&AssetId, _)| (*asset, Frozen::list_hash(owners));
    lists.iter().map(hash).collect()
}

/// The ledgers and ids of the latest payments that spent from `address`, by the node's word, if it answers.
async fn last_spends(node: &Client, address: &PublicKey) -> Option<Vec<(u64, Hash)>> {
    let (mut spends, mut cursor) = (Vec::new(), None::<String>);
    loop {
        let page = timeout(ANSWER_TIME, node.history(address, cursor.as_deref(), PAGE));
        let mut page = page.await.ok()?.ok()?;
        for entry in &page.entries {
            let has_spent = entry.movements.iter().any(|it| it.spent.0 > 0);
            spends.extend((entry.payment.filter(|_| has_spent)).map(|id| (entry.ledger, id)));
        }
        cursor = (page.entries.pop().filter(|_| page.more)).map(|entry| entry.cursor);
        if cursor.is_none() || spends.len() >= MOST_SPENDS {
            spends.truncate(MOST_SPENDS);
            return Some(spends);
        }
    }
}

/// A restore can undo any step, so none is the last.
async fn repeat<F: Future<Output = Result<Step>>>(step: impl Fn() -> F) -> Infallible {
    loop {
        match step().await {
            Ok(Step::Taken) => {}
            Ok(Step::NoneLeft) => sleep(PAUSE).await,
            Ok(Step::Stuck) => sleep(PAUSE_AFTER_FAILURE).await,
            Err(error) => {
                tracing::warn!(%error, "cannot learn what came before the books");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_foreign_payment_lets_one_node_have_only_its_own_inputs_left_out() {
        let (id, inputs) = (Hash::default(), vec![3]);
        let foreign = Some(&Foreign { id, inputs });
        let word = |all_say_spent: bool| Word {
            some_say_unspent: !all_say_spent,
            some_say_spent: true,
            all_say_spent,
        };
        assert_eq!(
            word(false).is_spent(3, foreign, OtherBooks::NoSign),
            Some(true)
        );
        assert_eq!(word(false).is_spent(4, foreign, OtherBooks::NoSign), None);
        assert_eq!(
            word(true).is_spent(4, foreign, OtherBooks::NoSign),
            Some(true)
        );
    }
}
