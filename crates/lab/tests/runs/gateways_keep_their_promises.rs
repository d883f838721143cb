use crate::{expect_exit, report_in};

/// It needs PostgreSQL, and a `trellis` that was built beside the lab.
#[test]
fn every_order_is_done_and_checked_whatever_befalls_its_gateway() {
    let out = tempfile::tempdir().unwrap();
    let run = "run --network networks/small.toml --workload crates/lab/tests/runs/gateways.toml";
    let printed = expect_exit(0, &format!("{run} --out DIR"), out.path());
    let report = report_in(out.path());
    assert!(report["violations"] == 0 && report["faults_done"] == 8);

    let (gateways, mut orders) = (&report["gateways"], 0);
    let rows = gateways["rows"].as_array().unwrap();
    for (place, kind) in ["within", "remittance", "exchange", "refusal"]
        .into_iter()
        .enumerate()
    {
        assert!(
            rows[place]["kind"] == kind && rows[place]["done"] == rows[place]["due"],
            "{printed}"
        );
        orders += rows[place]["due"].as_u64().unwrap();
    }
    for (heard, least) in [
        ("answers", orders),
        ("webhooks", 2 * orders),
        ("balance_reads", orders / 4),
    ] {
        assert!(
            gateways[heard].as_u64().unwrap() > least,
            "{heard}\n{printed}"
        );
    }
    for process in ["m01 gateway", "m01 primary", "m01 standby", "load"] {
        assert!(
            gateways["usage"][0]["cores"][process].as_f64().unwrap() > 0.0,
            "{process}"
        );
    }
    let log = std::fs::read_to_string(out.path().join("logs/m01-standby.log")).unwrap();
    assert!(log.contains("selected new timeline"), "{log}");
}
