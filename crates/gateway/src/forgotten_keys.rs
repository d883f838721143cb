//! Noticing after an upgrade that the old books had lost something.
//!
//! An old gateway's payments bear no mark of their firm. So if its lost books had a customer whom the base lacks, the upgrade took
//! that customer's payments for a stranger's. They can be told once the customer's id is known again. The books then get the key
//! prefix that the upgrade would have drawn, before the customer gets the money with which its old keys could pay again.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use trellis_books::records::{BaseName, Carried, Setting};
use trellis_books::{Authority, Change, Request, Text};
use trellis_client::wallet::Nodes;
use trellis_client::{Client, ClientError, api};
use trellis_ledger::{Hash, PublicKey};

use crate::account::{self, BaseWriter, Beginning, Network, new_key_prefix};
use crate::books::{Books, Unchecked};
use crate::config::Config;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::giving_up::PATIENCE;
use crate::intake::{Intake, grounds};
use crate::orders::{self, unrecorded};
use crate::{SetupError, new_seed};

const ADDRESSES_AT_ONCE: usize = 256;
const ENTRIES_IN_A_PAGE: u32 = 100;
/// How long the creation of a customer waits for the nodes, and that of each further one in an import.
const FIRST_CHECK: Duration = Duration::from_secs(2);
const FURTHER_CHECK: Duration = Duration::from_millis(10);
/// An import shares its node token with the running gateway, and so takes half of the 2,000 requests a second that the docs give it.
const ADDRESS_GAP: Duration = Duration::from_millis(1);
/// Between the pages of the queue, for the same reason.
const PAGE_GAP: Duration = Duration::from_secs(1);
const RETRY_GAP: Duration = Duration::from_secs(2);

/// By their addresses.
type Spends = BTreeMap<PublicKey, Hash>;

#[derive(Clone)]
pub struct ForgottenKeys {
    books: Arc<Books>,
    intake: Intake,
    clients: Vec<Client>,
    nodes: Nodes,
    /// No old gateway can have had the seed.
    is_new: bool,
    /// The parts of an import wait out their gaps one after another.
    turn: Arc<Mutex<()>>,
    unchecked: Arc<Unchecked>,
}

impl ForgottenKeys {
    pub fn new(
        config: &Config,
        books: &Arc<Books>,
        intake: &Intake,
        clients: &[Client],
    ) -> Result<ForgottenKeys, SetupError> {
        Ok(ForgottenKeys {
            books: books.clone(),
            intake: intake.clone(),
            clients: clients.into(),
            nodes: Nodes::new(clients.into())?,
            is_new: new_seed::is_new(config, books.seeds()),
            turn: Arc::default(),
            unchecked: Unchecked::new(books).into(),
        })
    }

    /// Checks those of the `customers` whom the books lack. If no node can say, they are checked as soon as one can, since a
    /// firm need not list any with indexes.
    pub async fn check_before_creating(&self, customers: Vec<Text>) -> Reply<()> {
        if self.is_new || self.prefix().await?.is_some() {
            return Ok(());
        }
        let new = self.books.look(move |rows| {
            let is_new = |it: &&Text| rows.tables.customers.get(it).is_none();
            Vec::from_iter(customers.iter().filter(is_new).cloned())
        });
        let new = new.await?;
        let mut left = &new[..];
        for part in new.chunks(ADDRESSES_AT_ONCE) {
            if new.len() > 1 {
                let _turn = self.turn.lock().await;
                sleep(ADDRESS_GAP * (part.len() * self.books.seeds().all().len()) as u32).await;
            }
            let patience = FIRST_CHECK + FURTHER_CHECK * part.len() as u32;
            match timeout(patience, self.payment_of_new(part)).await {
                Ok(Ok(None)) => left = &left[part.len()..],
                Ok(Ok(found)) => return self.bar(found).await,
                _ => return self.unchecked.add(left).await,
            }
        }
        Ok(())
    }

    pub async fn check_later(self) -> Infallible {
        if self.is_new {
            return std::future::pending().await;
        }
        loop {
            if let Err(error) = self.empty_queue().await {
                tracing::debug!(%error, "cannot yet check whether new customers have paid before");
            }
            sleep(RETRY_GAP).await;
        }
    }

    async fn empty_queue(&self) -> Reply<()> {
        loop {
            let customers = self.books.unchecked().await?;
            if customers.is_empty() {
                return Ok(());
            }
            let found = self.payment_of_new(&customers).await.map_err(unchecked)?;
            self.bar(found).await?;
            self.books.note_checked(customers).await?;
            sleep(PAGE_GAP).await;
        }
    }

    /// For customers whom the books have, perhaps since the base. It fails if no node can say, unless none ever will.
    pub async fn check_before_sweeping(&self, config: &Config, customers: &[Text]) -> Reply<()> {
        if self.is_new || self.prefix().await?.is_some() || self.no_node_keeps_history().await {
            return Ok(());
        }
        let find = async {
            let mut spends = self.spends(customers).await?;
            if !spends.is_empty() {
                self.drop_carried(config, &mut spends).await?;
            }
            self.first_signed(spends).await
        };
        self.bar(find.await.map_err(unchecked)?).await
    }

    /// Indexes with a budget forget their oldest ledgers for good. A node that does not answer may still have them.
    async fn no_node_keeps_history(&self) -> bool {
        // Not the account's, of which nodes keep no history at all.
        let any = self.books.seeds().addresses("anyone")[0];
        let probes = join_all(
            self.clients
                .iter()
                .map(|it| it.history_after(&any, None, 1)),
        )
        .await;
        (probes.iter())
            .all(|it| matches!(it, Err(error) if error.code() == Some(api::ErrorCode::NoIndex)))
    }

    pub async fn prefix(&self) -> Reply<Option<String>> {
        let prefix = self.books.look(|rows| rows.tables.key_prefix().to_owned());
        Ok(Some(prefix.await?).filter(|it| !it.is_empty()))
    }

    /// Gives the books a prefix, if a payment was `forgotten` and they have none.
    async fn bar(&self, forgotten: Option<Hash>) -> Reply<()> {
        let Some(payment) = forgotten else {
            return Ok(());
        };
        // From the read that found none, so that a prefix which comes meanwhile overtakes this one.
        let since = self.books.look(|rows| {
            rows.tables
                .key_prefix()
                .is_empty()
                .then_some(rows.head.last.sequence)
        });
        let Some(since) = since.await? else {
            return Ok(());
        };
        tracing::error!(%payment, "a customer has made a payment that the books have forgotten, so new idempotency keys need the `key_prefix` of /v1/status");
        let (change, own) = (
            Change::Setting(Setting::KeyPrefix(new_key_prefix())),
            grounds(Authority::Gateway),
        );
        let asked = self.intake.ask(
            Request::Change { change, since },
            &own,
            Instant::now() + orders::PATIENCE,
        );
        let decision = asked.await?.decision;
        self.prefix()
            .await?
            .map(drop)
            .ok_or_else(|| unrecorded(decision))
    }

    /// The base has no customer who was created after it.
    async fn payment_of_new(&self, customers: &[Text]) -> Result<Option<Hash>, SetupError> {
        // `Nodes` would go on for seconds to ask those that have no indexes.
        let any = self.books.seeds().addresses(customers[0].as_str())[0];
        let probes = Vec::from_iter(
            self.clients
                .iter()
                .map(|it| it.history(&any, None, 1).boxed()),
        );
        select_ok(probes).await.map(drop)?;
        let spends = self.spends(customers).await?;
        self.first_signed(spends).await
    }

    /// From before the base, on a node's word.
    async fn spends(&self, customers: &[Text]) -> Result<Spends, SetupError> {
        let (last, seeds) = (self.base().await?.ledger, self.books.seeds());
        let addresses =
            Vec::from_iter(customers.iter().flat_map(|it| seeds.addresses(it.as_str())));
        let found = stream::iter(addresses).map(|it| first_spend(&self.nodes, it, last));
        let found: Vec<_> = found
            .buffer_unordered(ADDRESSES_AT_ONCE)
            .try_collect()
            .await?;
        Ok(found.into_iter().flatten().collect())
    }

    async fn drop_carried(&self, config: &Config, spends: &mut Spends) -> Result<(), SetupError> {
        let (network, seeds) = (
            Network::reach(config, &self.clients).await?,
            self.books.seeds(),
        );
        let account = account::find_or_open(&network, seeds, Beginning::Upgraded).await?;
        let opening = account::opening_of(&network, &account).await?;
        let items = BaseWriter::new(&network, seeds, &opening).read_items(self.base().await?);
        for item in timeout(10 * PATIENCE, items)
            .await
            .or(Err(SetupError::NotCaughtUp))?
        {
            match item {
                Carried::Customer(profile, _) => spends.remove(&profile.address),
                Carried::FormerAddress { address, .. } => spends.remove(&address),
                _ => None,
            };
        }
        Ok(())
    }

    async fn first_signed(&self, spends: Spends) -> Result<Option<Hash>, SetupError> {
        for (address, payment) in spends {
            if has_signed(&self.books, &self.nodes, address, payment).await? {
                return Ok(Some(payment));
            }
        }
        Ok(None)
    }

    async fn base(&self) -> Result<BaseName, SetupError> {
        self.books.base().await?.ok_or(SetupError::NotCaughtUp)
    }
}

fn unchecked(error: SetupError) -> ApiError {
    ErrorCode::TryLater.because(error)
}

/// A payment from that address up to the ledger `last`, on a node's word.
async fn first_spend(
    nodes: &Nodes,
    address: PublicKey,
    last: u64,
) -> Result<Option<(PublicKey, Hash)>, ClientError> {
    let mut cursor = None::<String>;
    loop {
        let after = cursor.as_deref();
        let page =
            nodes.ask(|node| async move { node.history(&address, after, ENTRIES_IN_A_PAGE).await });
        let mut page = page.await?;
        let early = page.entries.iter().filter(|it| it.ledger <= last);
        let mut spends = early.filter(|it| it.movements.iter().any(|it| it.spent.0 > 0));
        let spend = spends.find_map(|it| it.payment);
        cursor = page.entries.pop().map(|it| it.cursor);
        if spend.is_some() || !page.more || cursor.is_none() {
            return Ok(spend.map(|payment| (address, payment)));
        }
    }
}

/// No node can forge the signature. It could name one of the account's own payments, so those do not count.
async fn has_signed(
    books: &Books,
    nodes: &Nodes,
    address: PublicKey,
    id: Hash,
) -> Result<bool, ClientError> {
    let reply = nodes.ask(|node| async move { node.receipt(&id, None, None, None).await });
    let payment = reply.await?.receipt.payment;
    let payment = payment.view();
    Ok(payment.lists_signer(&address)
        && payment.is_signed(&payment.id(&books.network()))
        && payment.account().is_none()
        && payment.outputs().all(|it| it.owner != books.address()))
}
