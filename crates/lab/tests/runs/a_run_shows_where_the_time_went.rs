use crate::{lab, report_in};

/// Every node must receive over 2 Mbit/s of payments, and one has a link of half that. No client needs it.
#[test]
fn a_link_that_is_too_thin_holds_its_node_to_the_cap_and_is_named_as_the_cause() {
    let out = tempfile::tempdir().unwrap();
    let run = "run --network networks/small.toml --workload crates/lab/tests/runs/thin_link.toml --link m10=1 --out DIR";
    let output = lab(run, out.path()).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    let report = report_in(out.path());
    let profile = &report["profile"][0];
    let figure = |path: &str| profile.pointer(path).and_then(|it| it.as_f64()).unwrap();
    assert!(output.status.success(), "{printed}");

    let last = &profile["last"];
    assert!(
        last["node"] == "m10-1" && last["cause"] == "full_link_in",
        "{printed}"
    );
    assert!(printed.contains("full link in"));
    assert!(figure("/last/spending/in_mbit_s") < 1.1 && figure("/last/spending/out_mbit_s") < 1.1);
    assert!(figure("/tiers/top/median/in_mbit_s") > 1.5, "{printed}");

    let [limit, half, last] = [
        "/least_ledger_ms/0",
        "/median_ledger_ms/0",
        "/median_ledger_ms/2",
    ]
    .map(figure);
    assert!(200.0 < limit && limit < half && half < last, "{printed}");
    assert!(figure("/least_wait_s/0") < figure("/waits_s/payment/0"));
    assert!(
        figure("/machines/only/computing") > 0.0
            && figure("/tiers/top/median/computing_cores") > 0.0
    );
}
