//! Noticing after an upgrade that the old books had lost something.
//!
//! An old gateway's payments bear no mark of their firm. So if its lost books had a customer whom the base lacks, the upgrade took
//! that customer's payments for a stranger's. They can be told once the customer's id is known again. The books then get the key
//! prefix that the upgrade would have drawn, before the customer gets the money with which its old keys could pay again.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;
use trellis_books::Text;
use trellis_books::records::Carried;
use trellis_client::ClientError;
use trellis_client::wallet::Nodes;
use trellis_ledger::{Hash, PublicKey};

use crate::SetupError;
use crate::account::{self, BaseWriter, Beginning, Network};
use crate::books::Books;
use crate::config::Config;
use crate::giving_up::PATIENCE;
use crate::service::Engine;

const ADDRESSES_AT_ONCE: usize = 256;
const ENTRIES_IN_A_PAGE: u32 = 100;

/// A payment from before the base that one of these `customers` has signed, though the base lacks its address.
pub async fn find_forgotten_payment(
    config: &Config,
    Engine {
        books,
        nodes: clients,
        ..
    }: &Engine,
    customers: &[Text],
) -> Result<Option<Hash>, SetupError> {
    let (nodes, base) = (Nodes::new(clients.clone())?, books.base().await?);
    let base = base.ok_or(SetupError::NotCaughtUp)?;
    let addresses = (customers.iter()).flat_map(|it| books.seeds().addresses(it.as_str()));
    let found = stream::iter(addresses).map(|it| first_spend(&nodes, it, base.ledger));
    let found: Vec<_> = found
        .buffer_unordered(ADDRESSES_AT_ONCE)
        .try_collect()
        .await?;
    let mut spends = BTreeMap::from_iter(found.into_iter().flatten());
    if spends.is_empty() {
        return Ok(None);
    }

    let network = Network::reach(config, clients).await?;
    let account = account::find_or_open(&network, books.seeds(), Beginning::Upgraded).await?;
    let opening = account::opening_of(&network, &account).await?;
    let items = BaseWriter::new(&network, books.seeds(), &opening).read_items(base);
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
    for (address, payment) in spends {
        if has_signed(books, &nodes, address, payment).await? {
            return Ok(Some(payment));
        }
    }
    Ok(None)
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
