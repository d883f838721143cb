//! Whom a firm deals with beyond the partners that it lists, what it takes from them, and where they reach it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use trellis_ledger::{AssetId, PublicKey};

use crate::values::{Money, Text};

/// A part of the [`Policy`](super::Policy). Any but the default takes version 2 of the records.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Dealing {
    pub deal_with: DealWith,
    /// It overrides the rest. A member's name also stands for the firms that it sponsors.
    pub except: BTreeSet<Text>,
    /// Without any, the firm takes any amount of every asset.
    pub terms: Vec<AssetTerms>,
    /// By partner. What they leave out is as in `terms`.
    pub partner_terms: BTreeMap<Text, Vec<AssetTerms>>,
    /// The append that records these two makes them the account's public URLs.
    pub urls: Vec<String>,
    pub card: Option<String>,
    /// The one customer that has [accounts](crate::Party).
    pub pool: Option<Text>,
}

/// Each covers those before it.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum DealWith {
    #[default]
    Listed,
    Members,
    /// Also the firms that members sponsor.
    All,
}

/// The most that partners may send of an asset that the firm takes. A day ends at midnight UTC.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct AssetTerms {
    pub asset: AssetId,
    pub per_payment: Option<Money>,
    pub per_partner_per_day: Option<Money>,
    /// From all partners together.
    pub per_day: Option<Money>,
}

/// The term that a remittance breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    Asset,
    Payment,
    Day,
}

/// A partner that was found on the ledger, and the account that had its name then. None is ever replaced.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Pin {
    pub firm: Text,
    pub account: PublicKey,
}

/// A firm that runs no validator is called `NAME.SPONSOR`.
pub(crate) fn sponsor_of(firm: &str) -> Option<&str> {
    Some(firm.split_once('.')?.1)
}

impl DealWith {
    /// Whether a firm with this setting deals with `firm`, given its two lists.
    pub fn admits(
        self,
        firm: &str,
        is_listed: impl Fn(&str) -> bool,
        is_excepted: impl Fn(&str) -> bool,
    ) -> bool {
        let sponsor = sponsor_of(firm);
        let least = sponsor.map_or(DealWith::Members, |_| DealWith::All);
        (self >= least || is_listed(firm))
            && !is_excepted(firm)
            && !sponsor.is_some_and(is_excepted)
    }
}

impl Dealing {
    pub fn is_default(&self) -> bool {
        *self == Dealing::default()
    }

    /// Whether it differs from `other` only by dealing with fewer firms. Removing an exception deals with more.
    pub fn is_within(&self, other: &Dealing) -> bool {
        self.deal_with <= other.deal_with
            && self.except.is_superset(&other.except)
            && (&self.terms, &self.partner_terms, &self.urls, &self.pool)
                == (&other.terms, &other.partner_terms, &other.urls, &other.pool)
    }

    /// `None` if the firm does not take that asset from that partner.
    pub fn terms_for(&self, firm: &str, asset: AssetId) -> Option<AssetTerms> {
        let general = self.terms.iter().find(|it| it.asset == asset);
        let mut own = self.partner_terms.get(firm).into_iter().flatten();
        let own = own.find(|it| it.asset == asset).or(general)?;
        let general = general.unwrap_or(own);
        Some(AssetTerms {
            asset,
            per_payment: own.per_payment.or(general.per_payment),
            per_partner_per_day: own.per_partner_per_day.or(general.per_partner_per_day),
            per_day: general.per_day,
        })
    }

    /// Those that it takes from any partner.
    pub fn assets(&self) -> BTreeSet<AssetId> {
        let all = self.partner_terms.values().flatten().chain(&self.terms);
        all.map(|it| it.asset).collect()
    }

    pub(crate) fn published(&self) -> Vec<String> {
        self.urls.iter().chain(&self.card).cloned().collect()
    }
}
