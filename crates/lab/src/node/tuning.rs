//! The replica's tuning, changed by name for experiments.

use anyhow::{Context, bail};
use trellis_replica::Tuning;

/// The shipped tuning with each `key=value` applied.
pub fn tuned(changes: &[String]) -> anyhow::Result<Tuning> {
    let mut tuning = Tuning::default();
    for change in changes.iter().filter(|change| !change.is_empty()) {
        let (key, value) = change.split_once('=').unwrap_or((change, ""));
        set(&mut tuning, key, value).with_context(|| format!("cannot tune {change:?}"))?;
    }
    Ok(tuning)
}

fn set(tuning: &mut Tuning, key: &str, value: &str) -> anyhow::Result<()> {
    match key {
        "timeout_margin_ms" => tuning.timeout_margin_ms = value.parse()?,
        "slot_interval_percent" => tuning.slot_interval_percent = value.parse()?,
        "ticks_per_slot" => tuning.ticks_per_slot = value.parse()?,
        "central_firms_percent" => tuning.central_firms_percent = value.parse()?,
        "lateness_factor" => tuning.lateness_factor = value.parse()?,
        "cut_bytes" => tuning.cut_bytes = value.parse()?,
        "cut_age_ms" => tuning.cut_age_ms = value.parse()?,
        "cut_margin_ms" => tuning.cut_margin_ms = value.parse()?,
        "spread_from_nodes" => tuning.spread_from_nodes = value.parse()?,
        _ => bail!("there is no such setting"),
    }
    Ok(())
}
