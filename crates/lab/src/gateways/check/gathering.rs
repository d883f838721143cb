//! After the run: waits for the gateways to come to rest, and then reads their books and the ledgers.

use std::sync::Arc;

use anyhow::{Context, ensure};
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use trellis_books::{AccountView, Reader};
use trellis_client::Client;
use trellis_client::wallet::Nodes;

use super::log::facts;
use super::promises::{Closing, Evidence};
use super::replay::Replay;
use crate::clock::{Clock, unix_ms};
use crate::gateways::back_end::BackEnd;
use crate::gateways::patience::eventually;
use crate::gateways::premises::Premises;
use crate::gateways::record::{Credit, Record};
use crate::gateways::terms::{Customer, Firm, Holdings, asset_called};

const LEDGERS_AT_ONCE: usize = 16;
/// A reader's filter of addresses only finds deposits, and the lab knows its own.
const ADDRESSES: usize = 1 << 10;
/// An order that was given up may still be on its way into a ledger.
const TRIES: usize = 5;

pub struct Gathering<'a> {
    pub premises: &'a [Premises],
    pub back_ends: &'a [Arc<BackEnd>],
    pub nodes: &'a [Client],
    /// Of all firms, also those at other hosts.
    pub views: &'a [AccountView],
}

impl Gathering<'_> {
    /// Waits until every gateway has the ledger that is now the newest, which it returns, and has nothing left to do.
    pub async fn await_rest(&self) -> anyhow::Result<u64> {
        self.premises.iter().try_for_each(Premises::check_alive)?;
        let newest = self.newest_ledger().await?;
        let monitors =
            (self.back_ends.iter()).flat_map(|it| it.monitors.iter().map(move |api| (it, api)));
        let resting = monitors.map(async |(back_end, monitor)| {
            let is_at_rest = eventually(|| async {
                let status = monitor.status().await?;
                let pending =
                    status.pending_payments + status.pending_deposits + status.pending_webhooks;
                ensure!(
                    status.in_sync && status.ledger >= newest && pending + status.alarms == 0,
                    "{status:?}"
                );
                Ok(())
            });
            let name = back_end.name();
            is_at_rest
                .await
                .with_context(|| format!("the gateway of {name} did not come to rest"))
        });
        try_join_all(resting).await?;
        Ok(newest)
    }

    /// Also moves the back ends' records into `record`.
    pub async fn gather(
        &self,
        deposits: &[Credit],
        record: &mut Record,
        clock: Clock,
    ) -> anyhow::Result<Evidence> {
        let mut readers = Vec::from_iter(self.views.iter().map(|view| view.reader(ADDRESSES)));
        let mut evidence = Evidence {
            replay: Replay::after(deposits),
            ..Evidence::default()
        };
        for _ in 0..TRIES {
            let rest =
                async { anyhow::Ok((self.await_rest().await?, self.closing().await?)) }.await;
            for back_end in self.back_ends {
                record.absorb(std::mem::take(&mut back_end.record.lock()));
            }
            self.read_ledgers(&mut readers, &mut evidence, clock)
                .await?;
            match rest {
                Ok((ledger, _)) if evidence.replay.last_busy > ledger => continue,
                Ok((_, closing)) => evidence.closing = Some(closing),
                Err(error) => evidence.replay.findings.miss(format!("{error:#}")),
            }
            return Ok(evidence);
        }
        evidence
            .replay
            .findings
            .miss("the gateways went on deciding after the last order");
        Ok(evidence)
    }

    /// No gateway has a newer one.
    async fn newest_ledger(&self) -> anyhow::Result<u64> {
        let latest = join_all(self.nodes.iter().map(Client::latest_ledger)).await;
        let sequences = latest.into_iter().flatten().map(|it| it.header.sequence);
        sequences.max().context("no node answers")
    }

    async fn read_ledgers(
        &self,
        readers: &mut [Reader],
        evidence: &mut Evidence,
        clock: Clock,
    ) -> anyhow::Result<()> {
        let (nodes, last) = (
            &Nodes::new(self.nodes.to_vec())?,
            self.newest_ledger().await?,
        );
        let download = |sequence| {
            eventually(move || async move {
                Ok(nodes
                    .ask(move |node| async move { node.ledger(sequence).await })
                    .await?)
            })
        };
        let first = evidence.proposed.len() as u64 + 1;
        let mut ledgers = stream::iter(first..=last)
            .map(download)
            .buffered(LEDGERS_AT_ONCE);
        while let Some(ledger) = ledgers.try_next().await? {
            let (sequence, close_time_ms) = (ledger.header.sequence, ledger.header.close_time_ms);
            evidence.proposed.insert(
                sequence,
                close_time_ms.saturating_sub(clock.start_unix_ms) * 1_000,
            );
            for (firm, reader) in (0..).zip(&mut *readers) {
                let facts = facts(firm, reader, &ledger)
                    .with_context(|| format!("in ledger {sequence}"))?;
                facts
                    .into_iter()
                    .for_each(|fact| evidence.replay.apply(sequence, firm, fact));
            }
        }
        Ok(())
    }

    async fn closing(&self) -> anyhow::Result<Closing> {
        let (nodes, mut closing) = (Nodes::new(self.nodes.to_vec())?, Closing::default());
        let now_ms = unix_ms();
        for core in self.back_ends.iter().filter(|it| it.accounts.is_some()) {
            let has_all = eventually(|| async {
                ensure!(
                    core.posted.lock().through_ms > now_ms,
                    "a core has not posted its statement"
                );
                Ok(())
            });
            has_all.await?;
            closing.posted.extend(&core.posted.lock().accounts);
        }
        for premises @ &Premises { firm, .. } in self.premises {
            let rows = premises
                .database
                .query("SELECT customer, asset, amount FROM balances")
                .await?;
            for row in rows.lines() {
                let (customer, asset, amount) = balance(firm, row)
                    .with_context(|| format!("{} has the balance {row}", premises.name))?;
                closing.customers.entry(customer).or_default()[asset] = amount;
            }
            let (address, mut holdings) =
                (self.views[usize::from(firm)].account, Holdings::default());
            let reply = nodes.ask(move |node| async move { node.account(&address).await });
            for balance in reply.await?.account.balances {
                holdings[usize::from(balance.asset)] = balance.amount.0.try_into()?;
            }
            closing.accounts.insert(firm, holdings);
        }
        Ok(closing)
    }
}

fn balance(firm: Firm, row: &str) -> Option<(Customer, usize, i64)> {
    let mut cells = row.split('|');
    let customer = Customer::with_id(firm, cells.next()?)?;
    Some((
        customer,
        asset_called(cells.next()?)?.into(),
        cells.next()?.parse().ok()?,
    ))
}
