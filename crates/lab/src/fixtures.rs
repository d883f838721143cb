//! What the tests of several modules start from.

use crate::plan::{Host, Options, Plan, Setting};
use crate::workload::Scale;

pub const SMALL: &str = include_str!("../../../networks/small.toml");
pub const SMOKE: &str = include_str!("../../../workloads/smoke.toml");

/// `smoke.toml` with these phases, and any faults, in the place of its own.
pub fn smoke_with(phases: &str) -> String {
    format!("{}{phases}", SMOKE.split("[[phase]]").next().unwrap())
}

/// The workload on `small.toml`, all on one host.
pub fn setting(workload: &str) -> Setting {
    let options = Options {
        old_program: None,
        node_program: None,
        gateway_program: None,
        database: Vec::new(),
        network: "small.toml".into(),
        workload: "test.toml".into(),
        scale: Scale::default(),
        ledger_ms: None,
        open_slots: None,
        seed: None,
        tune: Vec::new(),
        upload: Vec::new(),
        link: Vec::new(),
        cores: None,
        unmarked_retries: false,
        pausing_clients: false,
        hedging_clients: false,
        archive: None,
        disk_budget_mb: None,
        index_budget_mb: None,
        snapshot_every: None,
        age_days: 0,
        uncached_outputs: false,
        own_outputs: Vec::new(),
        cores_each: None,
    };
    let hosts = vec![Host {
        name: "127.0.0.1".into(),
        nodes: (0..15).collect(),
        firms: (0..10).collect(),
    }];
    let (network, workload) = (SMALL.into(), workload.into());
    Setting::new(Plan {
        options,
        network,
        workload,
        founded_unix_ms: 0,
        base_port: 1,
        link_delay: true,
        hosts,
        behind: None,
    })
    .unwrap()
}
