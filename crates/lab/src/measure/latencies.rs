//! A histogram of waits. It rounds only upward: to the millisecond, and by under 0.1% above two seconds.

use std::collections::BTreeMap;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Deserializer, Serializer, V2Serializer};
use serde::{Deserialize, Serialize};

use crate::clock::Micros;

/// The worst 30 seconds are looked for in steps of this many.
pub const SLICE_S: u64 = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies(Histogram::new(3).expect("three digits are within the limit"))
    }
}

impl Latencies {
    pub fn record(&mut self, wait: Micros) {
        self.0
            .record(wait.div_ceil(1_000))
            .expect("the histogram grows as needed");
    }

    pub fn add(&mut self, other: &Latencies) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// 0 if there are no waits.
    pub fn quantile_s(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }
}

impl<'a> std::iter::Sum<&'a Latencies> for Latencies {
    fn sum<I: Iterator<Item = &'a Latencies>>(parts: I) -> Latencies {
        let mut total = Latencies::default();
        parts.for_each(|part| total.add(part));
        total
    }
}

impl From<Latencies> for String {
    fn from(latencies: Latencies) -> String {
        let mut bytes = Vec::new();
        V2Serializer::new()
            .serialize(&latencies.0, &mut bytes)
            .expect("writing to memory cannot fail");
        BASE64_STANDARD.encode(bytes)
    }
}

impl TryFrom<String> for Latencies {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Latencies> {
        let mut histogram: Histogram<u64> =
            Deserializer::new().deserialize(&mut &BASE64_STANDARD.decode(text)?[..])?;
        histogram.auto(true);
        Ok(Latencies(histogram))
    }
}

/// From the waits of each [`SLICE_S`] seconds, by its number.
pub fn worst_30s_p99_s(slices: &BTreeMap<u64, Latencies>) -> f64 {
    let ends = slices.keys().min().zip(slices.keys().max());
    let ((&first, &last), width) = (ends.unwrap_or((&0, &0)), 30 / SLICE_S);
    let window = |from| {
        slices
            .range(from..from + width)
            .map(|it| it.1)
            .sum::<Latencies>()
    };
    (first..=first.max((last + 1).saturating_sub(width)))
        .map(|from| window(from).quantile_s(0.99))
        .fold(0.0, f64::max)
}
