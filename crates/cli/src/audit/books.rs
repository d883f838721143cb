//! Rebuilds one firm's books in memory, with its view key alone, from a history that the audit has found sound.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use trellis_books::rows::{Head, Link, Stage};
use trellis_books::{AccountView, Books, Stop, post};
use trellis_client::api::Address;
use trellis_client::wallet::format_amount;
use trellis_ledger::{AssetId, Ledger};

use super::auditor::Tally;
use super::source::Source;

/// The filter takes 23 MB. With more addresses it only gets slower.
const ADDRESSES: usize = 1 << 24;

/// Amounts by their asset's code.
type Amounts = BTreeMap<String, String>;

/// After every ledger, `owed` was `in_account` and `unswept` together.
#[derive(Serialize)]
pub struct Replayed {
    account: Address,
    owed: Amounts,
    in_account: Amounts,
    unswept: Amounts,
    /// All that were ever raised, whether or not the firm has marked them as seen.
    pub alarms: Vec<String>,
    /// By customer. Those of zero are left out.
    balances: BTreeMap<String, Amounts>,
}

pub fn replay(source: &Source, view: &AccountView, audited: &Tally) -> Result<Replayed> {
    ensure!(audited.ledgers > 0, "this history has no ledger yet");
    let genesis = Link {
        sequence: 0,
        hash: read(source, 1)?.header.parent,
    };
    let mut books = Books::whole(Head::new(view.account, genesis));
    let (mut reader, mut alarms) = (view.reader(ADDRESSES), Vec::new());
    while books.head.last.sequence < audited.ledgers {
        let ledger = read(source, books.head.last.sequence + 1)?;
        reader.has_read_all(&books.head);
        match post(&mut books, &[reader.read(&ledger)])? {
            Ok(posted) => alarms.extend(posted.alarms.iter().map(ToString::to_string)),
            Err(Stop::MissingSeed { ledger, .. }) => {
                bail!(
                    "the view key does not read the account from ledger {ledger} on; ask the firm for a new one"
                )
            }
            Err(stop) => bail!(stop),
        }
    }
    books.commit();
    let head = &books.head;
    ensure!(
        head.last.hash == audited.header,
        "the source has changed its history since the audit read it"
    );
    let account = head.account.as_ref().filter(|_| head.stage == Stage::Live);
    let account = account.context("this history ends before the account's books begin")?;
    let amounts = |all: &mut dyn Iterator<Item = (AssetId, i128)>| {
        Amounts::from_iter(all.filter(|it| it.1 != 0).map(|(asset, amount)| {
            // A record can name any number.
            let (code, decimals) = audited
                .assets
                .get(usize::from(asset))
                .cloned()
                .unwrap_or((format!("#{asset}"), 0));
            (code, format_amount(amount, decimals))
        }))
    };
    let mut balances = BTreeMap::<String, Amounts>::new();
    for row in books.tables.balances.rows().filter(|it| it.amount != 0) {
        let held = amounts(&mut [(row.asset, row.amount)].into_iter());
        balances
            .entry(row.customer.to_string())
            .or_default()
            .extend(held);
    }
    Ok(Replayed {
        account: Address(view.account),
        owed: amounts(&mut head.totals.iter().map(|(asset, it)| (*asset, it.balances))),
        in_account: amounts(&mut account.balances.clone().into_iter()),
        unswept: amounts(&mut head.totals.iter().map(|(asset, it)| (*asset, it.unswept))),
        alarms,
        balances,
    })
}

fn read(source: &Source, sequence: u64) -> Result<Ledger> {
    let (ledger, _) = (source.ledger(sequence)?)
        .with_context(|| format!("ledger {sequence} cannot be read again"))?;
    ledger.check_body()?;
    Ok(ledger)
}

impl Replayed {
    pub fn text(&self) -> String {
        let list = |amounts: &Amounts| match amounts.is_empty() {
            true => "nothing".into(),
            false => Vec::from_iter(
                amounts
                    .iter()
                    .map(|(code, amount)| format!("{amount} {code}")),
            )
            .join(", "),
        };
        let mut lines = vec![
            format!("account    {}", self.account),
            format!(
                "customers  {} with money are owed {}",
                self.balances.len(),
                list(&self.owed)
            ),
            format!(
                "backing    {} in the account, and {} in unswept deposits",
                list(&self.in_account),
                list(&self.unswept)
            ),
        ];
        lines.extend(
            self.alarms
                .iter()
                .map(|alarm| format!("ALARM      {alarm}")),
        );
        lines.join("\n")
    }
}
