//! Each option of `[gateways]` takes effect, and every order is still done and checked.

use std::fs;
use std::path::Path;

use serde_json::Value;

use crate::{expect_exit, report_in};

/// Returns the gateways' part of the report. The run's data is kept.
fn run_with(options: &str, out: &Path) -> Value {
    let workload = [include_str!("as_firms_run_them.toml"), options].concat();
    fs::write(out.join("workload"), workload).unwrap();
    let run = "run --network networks/small.toml --workload DIR/workload --keep --out DIR";
    expect_exit(0, run, out);
    report_in(out)["gateways"].take()
}

fn read(out: &Path, file: &str) -> String {
    fs::read_to_string(out.join(file)).unwrap()
}

#[test]
fn gateways_audit_and_screen_a_freezable_asset_over_tls_and_far_from_their_databases() {
    let out = tempfile::tempdir().unwrap();
    let options = "freezable = true\naudit_log = true\nscreening_ms = 5\ntls = true\ndatabase_round_trip_ms = 2";
    let gateways = run_with(options, out.path());
    let rows = gateways["rows"].as_array().unwrap();
    let orders: u64 = rows.iter().map(|it| it["due"].as_u64().unwrap()).sum();
    assert!(gateways["screenings"].as_u64().unwrap() > orders);
    assert!(gateways["history_reads"].as_u64().unwrap() > orders / 4);
    let stages = &report_in(out.path())["profile"][0]["gateways"]["m01"]["stages"];
    for stage in ["read", "decide", "ledger", "offer", "webhook", "posting"] {
        assert!(
            stages[stage]["mean_s"].as_f64() > Some(0.0),
            "{stage} in {stages}"
        );
    }

    let prepared = fs::read(out.path().join("trellis-lab-data/prepared")).unwrap();
    let (_, genesis): (trellis_ledger::Hash, trellis_ledger::Genesis) =
        borsh::from_slice(&prepared).unwrap();
    assert!(genesis.assets.iter().all(|it| it.freezable));
    let config = read(out.path(), "trellis-lab-data/m01-gateway/gateway.toml");
    let config: toml::Table = config.parse().unwrap();
    let to_others = [
        &config["webhook"],
        &config["remittances"],
        &config["compliance"],
    ];
    for section in to_others.map(toml::Value::to_string) {
        assert!(
            section.contains("https://") && !section.contains("http://"),
            "{section}"
        );
    }
    let server = read(out.path(), "trellis-lab-data/m01-primary/postmaster.opts");
    let port = server
        .split(r#""-p" ""#)
        .nth(1)
        .unwrap()
        .split('"')
        .next()
        .unwrap();
    assert!(
        !config["database"]
            .as_str()
            .unwrap()
            .contains(&format!(":{port},"))
    );
}

#[test]
fn twins_share_the_load_and_each_stands_in_for_the_other() {
    let out = tempfile::tempdir().unwrap();
    let options = r#"twin_share = 0.01
        fault = [
            { at_s = 2, for_s = 5, firm = "m01", action = "kill" },
            { at_s = 2, for_s = 3, firm = "m02", action = "pause", twin = true },
        ]"#;
    run_with(options, out.path());
    let orders_of = |gateway: &str| {
        let metrics = read(out.path(), &format!("logs/{gateway}.metrics"));
        trellis_lab::measure::parse_metrics(&metrics)["trellis_gateway_payments_signed_total"]
    };
    // Over 150 orders fall due at m01 while its first gateway is down, and 300 in all.
    assert!(orders_of("m01-twin") > 50.0);
    assert!(orders_of("m02-gateway") > orders_of("m02-twin"));
}

#[test]
fn a_firm_that_is_only_a_rail_posts_every_order_from_its_statement() {
    let out = tempfile::tempdir().unwrap();
    let workload = include_str!("as_firms_run_them.toml").replace("120 }", "120, rail = true }");
    let kill = r#"fault = [{ at_s = 2, for_s = 1, firm = "m01", action = "kill" }]"#;
    fs::write(out.path().join("workload"), workload + kill).unwrap();
    let run = "run --network networks/small.toml --workload DIR/workload --keep --out DIR";
    expect_exit(0, run, out.path());
    assert!(read(out.path(), "trellis-lab-data/m01-gateway/gateway.toml").contains("[core]"));
}

#[test]
fn an_option_that_lacks_another_is_bad_input() {
    let out = tempfile::tempdir().unwrap();
    let pause = r#"fault = [{ at_s = 2, for_s = 3, firm = "m02", action = "pause", twin = true }]"#;
    for (options, named) in [(pause, "twin_share"), ("screening_ms = 5", "audit_log")] {
        let workload = [include_str!("as_firms_run_them.toml"), options].concat();
        fs::write(out.path().join("workload"), workload).unwrap();
        let run = "run --network networks/small.toml --workload DIR/workload --out DIR";
        assert!(expect_exit(2, run, out.path()).contains(named));
    }
}
