//! A stretch of a run with one rate of payments, and what is expected of it.

use anyhow::Context;
use serde::Deserialize;

use super::Traffic;
use super::ranges::{check_amount, check_positive, check_use};

/// `T` is the phase's traffic; in the file, only the keys that it replaces.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase<T: Default = Traffic> {
    pub name: String,
    pub duration_s: f64,
    pub rate: f64,
    pub rate_to: Option<f64>,
    pub burst: Option<Burst>,
    #[serde(default)]
    pub traffic: T,
    pub p99_s: Option<f64>,
    /// Replaces `p99_s` for remittances with an exchange.
    pub exchange_p99_s: Option<f64>,
    pub min_rate: Option<f64>,
    pub min_fair_share: Option<f64>,
    pub max_refused: Option<f64>,
    pub p99_back_s: Option<f64>,
    pub max_message_growth: Option<f64>,
    #[serde(default)]
    pub may_stall: bool,
}

pub(super) type PhaseEntry = Phase<toml::Table>;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub every_s: f64,
    pub for_s: f64,
    pub rate: f64,
}

impl PhaseEntry {
    /// The phase, with the keys that it does not replace taken from `common`.
    pub(super) fn over(self, common: &toml::Table, has_gateways: bool) -> anyhow::Result<Phase> {
        let Phase {
            name,
            duration_s,
            rate,
            rate_to,
            burst,
            traffic,
            p99_s,
            exchange_p99_s,
            min_rate,
            min_fair_share,
            max_refused,
            p99_back_s,
            max_message_growth,
            may_stall,
        } = self;
        let mut keys = common.clone();
        keys.extend(traffic);
        let place = format!("in phase {name:?}");
        Traffic::check_keys(&keys, has_gateways).context(place.clone())?;
        let traffic = keys
            .try_into()
            .with_context(|| format!("in the traffic of phase {name:?}"))?;
        let phase = Phase {
            name,
            duration_s,
            rate,
            rate_to,
            burst,
            traffic,
            p99_s,
            exchange_p99_s,
            min_rate,
            min_fair_share,
            max_refused,
            p99_back_s,
            max_message_growth,
            may_stall,
        };
        phase.check(has_gateways).context(place)?;
        Ok(phase)
    }
}

impl Phase {
    /// Valid payments a second, `into_s` after the phase began.
    pub fn rate_at(&self, into_s: f64) -> f64 {
        match self.burst {
            Some(burst) if into_s % burst.every_s < burst.for_s => burst.rate,
            _ => {
                self.rate
                    + (self.rate_to.unwrap_or(self.rate) - self.rate) * into_s / self.duration_s
            }
        }
    }

    pub fn highest_rate(&self) -> f64 {
        self.rate
            .max(self.rate_to.unwrap_or(0.0))
            .max(self.burst.map_or(0.0, |burst| burst.rate))
    }

    fn check(&self, has_gateways: bool) -> anyhow::Result<()> {
        for (name, bound, is_for_gateways) in [
            ("exchange_p99_s", self.exchange_p99_s, true),
            ("min_rate", self.min_rate, false),
            ("min_fair_share", self.min_fair_share, false),
            ("max_refused", self.max_refused, false),
            ("p99_back_s", self.p99_back_s, false),
            ("max_message_growth", self.max_message_growth, false),
        ] {
            if bound.is_some() {
                check_use(name, is_for_gateways, has_gateways)?;
            }
        }
        check_positive("duration_s", self.duration_s)?;
        check_amount("rate", self.rate)?;
        for (name, amount) in [
            ("rate_to", self.rate_to),
            ("p99_s", self.p99_s),
            ("exchange_p99_s", self.exchange_p99_s),
            ("min_rate", self.min_rate),
            ("p99_back_s", self.p99_back_s),
            ("max_message_growth", self.max_message_growth),
        ] {
            check_amount(name, amount.unwrap_or(0.0))?;
        }
        check_amount("min_fair_share", self.min_fair_share.unwrap_or(0.0))?;
        check_amount("max_refused", self.max_refused.unwrap_or(0.0))?;
        if let Some(burst) = self.burst {
            check_positive("burst.every_s", burst.every_s)?;
            check_amount("burst.for_s", burst.for_s)?;
            check_amount("burst.rate", burst.rate)?;
        }
        self.traffic.check()
    }
}
