//! Who pays whom, through which firm, and what else clients send besides plain payments.

use std::collections::BTreeMap;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use super::ranges::{check_amount, check_positive, check_share, check_use, check_weights};
use super::{OrderKind, Selector};

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Traffic {
    pub senders: Popularity,
    pub receivers: Popularity,
    pub entry: Entry,
    pub shapes: BTreeMap<Shape, f64>,
    pub chain_confirmed: f64,
    pub chain_pending: f64,
    pub double_spend: f64,
    pub duplicate: f64,
    pub status_reads: f64,
    pub invalid: BTreeMap<Flaw, f64>,
    pub retry_s: f64,
    pub orders: BTreeMap<OrderKind, f64>,
    pub payout_rows: u16,
    pub balance_reads: f64,
    pub history_reads: f64,
}

/// With chance `hot_share` one of the first `hot` wallets; otherwise Zipf by wallet number.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Popularity {
    pub zipf: f64,
    pub hot: u32,
    pub hot_share: f64,
}

/// The same, over firms.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Entry {
    pub zipf: f64,
    pub hot: Option<Selector>,
    pub hot_share: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub struct Shape {
    pub inputs: u8,
    pub outputs: u8,
}

/// What is wrong with an invalid submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Flaw {
    BadSignature,
    WrongOwner,
    UnknownInput,
    SpentInput,
    RepeatedInput,
    Overspend,
    Overflow,
    WrongAsset,
    Malformed,
    SpoiledCopy,
}

impl Shape {
    /// A payee's output, and change.
    pub const PLAIN: Shape = Shape {
        inputs: 1,
        outputs: 2,
    };
}

impl TryFrom<String> for Shape {
    type Error = String;

    fn try_from(text: String) -> Result<Shape, String> {
        let count = |text: &str| text.parse().ok().filter(|count| *count > 0);
        let shape = text.split_once('x').and_then(|(inputs, outputs)| {
            Some(Shape {
                inputs: count(inputs)?,
                outputs: count(outputs)?,
            })
        });
        shape.ok_or_else(|| {
            format!(
                "{text:?} is not a shape; write inputs x outputs, each from 1 to 255, as in 1x2"
            )
        })
    }
}

impl Default for Traffic {
    fn default() -> Traffic {
        Traffic {
            senders: Popularity::default(),
            receivers: Popularity::default(),
            entry: Entry::default(),
            shapes: BTreeMap::from([(Shape::PLAIN, 1.0)]),
            chain_confirmed: 0.0,
            chain_pending: 0.0,
            double_spend: 0.0,
            duplicate: 0.0,
            status_reads: 0.0,
            invalid: BTreeMap::new(),
            retry_s: 5.0,
            orders: BTreeMap::from([(OrderKind::Within, 1.0)]),
            payout_rows: 1_000,
            balance_reads: 0.0,
            history_reads: 0.0,
        }
    }
}

impl Traffic {
    pub(super) fn check_keys(keys: &toml::Table, has_gateways: bool) -> anyhow::Result<()> {
        keys.keys().try_for_each(|key| match key.as_str() {
            "senders" | "receivers" | "duplicate" | "status_reads" => Ok(()),
            "orders" | "payout_rows" | "balance_reads" | "history_reads" => {
                check_use(key, true, has_gateways)
            }
            _ => check_use(key, false, has_gateways),
        })
    }

    pub(super) fn check(&self) -> anyhow::Result<()> {
        let Traffic {
            senders,
            receivers,
            entry,
            ..
        } = self;
        for (name, zipf, has_hot, hot_share) in [
            ("senders", senders.zipf, senders.hot > 0, senders.hot_share),
            (
                "receivers",
                receivers.zipf,
                receivers.hot > 0,
                receivers.hot_share,
            ),
            ("entry", entry.zipf, entry.hot.is_some(), entry.hot_share),
        ] {
            check_amount(&format!("{name}.zipf"), zipf)?;
            check_share(&format!("{name}.hot_share"), hot_share)?;
            ensure!(
                has_hot || hot_share == 0.0,
                "{name} has a hot_share but nothing hot; give it `hot`"
            );
        }
        check_weights("shapes", self.shapes.values().copied())?;
        check_weights("orders", self.orders.values().copied())?;
        check_positive("payout_rows", self.payout_rows.into())?;
        check_amount("balance_reads", self.balance_reads)?;
        check_amount("history_reads", self.history_reads)?;
        check_share("chain_confirmed", self.chain_confirmed)?;
        check_share("chain_pending", self.chain_pending)?;
        check_share(
            "chain_confirmed + chain_pending",
            self.chain_confirmed + self.chain_pending,
        )?;
        check_share("double_spend", self.double_spend)?;
        check_amount("duplicate", self.duplicate)?;
        check_amount("status_reads", self.status_reads)?;
        self.invalid
            .values()
            .try_for_each(|mean| check_amount("a kind of invalid", *mean))?;
        check_positive("retry_s", self.retry_s)
    }
}
