//! The firms that run gateways, and what goes wrong at them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::ranges::{check_amount, check_positive, check_share};
use crate::clock::{Micros, micros};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Gateways {
    #[serde(rename = "firm")]
    pub firms: Vec<GatewayFirm>,
    /// The firm that makes every exchange.
    pub desk: String,
    /// The share of each firm's customers that get money to begin with. Only they pay.
    pub funded: f64,
    /// From when an order was due.
    give_up_s: Option<f64>,
    /// With this, a back end sends its orders in bulk, and this long apart.
    pub bulk_ms: Option<u64>,
    /// Settings of every database server.
    #[serde(default)]
    pub postgres: BTreeMap<String, String>,
    /// Further keys of each gateway's `[webhook]`.
    #[serde(default)]
    pub webhook: toml::Table,
    /// Whether issuers can freeze the assets.
    #[serde(default)]
    pub freezable: bool,
    #[serde(default)]
    pub audit_log: bool,
    /// With this, back ends screen every payment and credit, and take this long to allow it.
    pub screening_ms: Option<u64>,
    /// On both ports of each gateway, and to its back end.
    #[serde(default)]
    pub tls: bool,
    /// With this, each firm has a second gateway, which gets this share of its back end's requests.
    pub twin_share: Option<f64>,
    /// Between a gateway and its database.
    pub database_round_trip_ms: Option<u64>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<GatewayFault>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayFirm {
    pub name: String,
    /// Its weight among payers, and among the payees of other firms' customers.
    pub share: f64,
    pub customers: u32,
    /// Its back end is a core ledger that keeps its customers, and the gateway only their rail.
    #[serde(default)]
    pub rail: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderKind {
    /// Between two customers of one firm.
    Within,
    Remittance,
    /// A remittance in another asset, through the desk.
    Exchange,
    /// A row of a payout, to a customer of any firm.
    Payout,
    /// A payment within a firm, of more than its payer has.
    Refusal,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "FaultEntry")]
pub struct GatewayFault {
    pub at_s: f64,
    pub for_s: f64,
    pub firm: String,
    pub action: GatewayAction,
    /// Replaces the phase's bounds for the orders that the fault can touch.
    pub p99_s: Option<f64>,
}

#[derive(Deserialize)]
struct FaultEntry {
    at_s: f64,
    for_s: f64,
    firm: String,
    p99_s: Option<f64>,
    /// Read in a second step, because serde cannot refuse unknown keys in a flattened enum.
    #[serde(flatten)]
    action: toml::Table,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum GatewayAction {
    /// These two strike the firm's first gateway, or its twin.
    Kill {
        #[serde(default)]
        twin: bool,
    },
    Pause {
        #[serde(default)]
        twin: bool,
    },
    /// The database's primary dies, and its standby is promoted when the fault ends.
    Failover {
        #[serde(default)]
        lost_s: f64,
    },
    /// The gateway dies with its database, and comes back on an older copy.
    Restore {
        lost_s: f64,
    },
    FailWebhooks {},
    SlowWebhooks {
        delay_ms: u64,
    },
    CutPartners {},
    LagPartners {
        delay_ms: u64,
    },
}

impl TryFrom<FaultEntry> for GatewayFault {
    type Error = toml::de::Error;

    fn try_from(entry: FaultEntry) -> Result<GatewayFault, Self::Error> {
        Ok(GatewayFault {
            at_s: entry.at_s,
            for_s: entry.for_s,
            firm: entry.firm,
            action: entry.action.try_into()?,
            p99_s: entry.p99_s,
        })
    }
}

impl std::fmt::Display for OrderKind {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

impl std::fmt::Display for GatewayFault {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let action = serde_json::json!(self.action);
        let action = action["action"].as_str().unwrap_or_default();
        let twin = if self.action.strikes_twin() {
            " twin"
        } else {
            ""
        };
        write!(f, "{}{twin} {action} {:.0} s", self.firm, self.at_s)
    }
}

impl GatewayAction {
    pub fn strikes_twin(self) -> bool {
        matches!(self, Self::Kill { twin: true } | Self::Pause { twin: true })
    }

    /// For a fault that puts the standby in the primary's place: for how long it has heard nothing by then.
    pub fn lost_s(self) -> Option<f64> {
        match self {
            Self::Failover { lost_s } | Self::Restore { lost_s } => Some(lost_s),
            _ => None,
        }
    }
}

impl Gateways {
    pub fn give_up_after(&self) -> Micros {
        micros(self.give_up_s.unwrap_or(30.0))
    }

    /// How many gateways each firm has.
    pub fn copies(&self) -> usize {
        1 + usize::from(self.twin_share.is_some())
    }

    pub fn place_of(&self, name: &str) -> anyhow::Result<usize> {
        let place = self.firms.iter().position(|firm| firm.name == name);
        place.with_context(|| format!("{name} is no [[gateways.firm]]"))
    }

    /// How many of the firm's customers pay. They are its first.
    pub fn payers(&self, firm: usize) -> u32 {
        (f64::from(self.firms[firm].customers) * self.funded).ceil() as u32
    }

    pub(super) fn scale_by(&mut self, scale: super::Scale, least_customers: u32) {
        for firm in &mut self.firms {
            let scaled = (f64::from(firm.customers) * scale.wallets).round() as u32;
            firm.customers = scaled.max(least_customers);
        }
        for fault in &mut self.faults {
            fault.at_s *= scale.time;
            fault.for_s *= scale.time;
            if let GatewayAction::Failover { lost_s } | GatewayAction::Restore { lost_s } =
                &mut fault.action
            {
                *lost_s *= scale.time;
            }
        }
    }

    pub(super) fn check(&self, duration_s: f64, hot_senders: u32) -> anyhow::Result<()> {
        ensure!(self.firms.len() >= 2, "it needs at least two firms");
        ensure!(
            !self.firms[self.place_of(&self.desk)?].rail,
            "the lab's desk cannot be only a rail"
        );
        check_positive("give_up_s", self.give_up_s.unwrap_or(1.0))?;
        check_positive("funded", self.funded)?;
        check_share("funded", self.funded)?;
        check_share("twin_share", self.twin_share.unwrap_or(0.0))?;
        ensure!(
            self.audit_log || self.screening_ms.is_none(),
            "a gateway that screens keeps an audit log; set audit_log = true"
        );
        for (place, GatewayFirm { name, share, .. }) in self.firms.iter().enumerate() {
            check_positive("share", *share)?;
            ensure!(self.place_of(name)? == place, "it has {name} twice");
            ensure!(
                self.payers(place) >= hot_senders,
                "{name} has fewer funded customers than there are hot senders"
            );
        }
        let mut without_standby = BTreeSet::new();
        for fault in &self.faults {
            self.place_of(&fault.firm)?;
            ensure!(
                self.twin_share.is_some() || !fault.action.strikes_twin(),
                "the fault {fault} needs twins; set twin_share"
            );
            let lost_s = fault.action.lost_s();
            check_amount("for_s", fault.for_s)?;
            check_amount("p99_s", fault.p99_s.unwrap_or(0.0))?;
            check_amount("lost_s", lost_s.unwrap_or(0.0))?;
            check_amount("at_s less lost_s", fault.at_s - lost_s.unwrap_or(0.0))?;
            ensure!(
                fault.at_s + fault.for_s <= duration_s,
                "the fault {fault} outlasts the phases"
            );
            ensure!(
                lost_s.is_none() || without_standby.insert(&fault.firm),
                "{} has one standby, and so can have one failover or restore",
                fault.firm
            );
        }
        Ok(())
    }
}
