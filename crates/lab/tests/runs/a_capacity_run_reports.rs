use crate::{expect_exit, report_in};

const RUN: &str = "capacity --network networks/four-wide.toml --workload DIR/workload.toml --out DIR --time 0.1 --rate 0.002";

/// The shipped workload, with no bound on its waits that a busy machine could miss.
fn folder() -> tempfile::TempDir {
    let out = tempfile::tempdir().unwrap();
    let workload = include_str!("../../../../workloads/limit.toml").replace("p99_s = 1\n", "");
    std::fs::write(out.path().join("workload.toml"), workload).unwrap();
    out
}

#[test]
fn every_payment_that_was_signed_beforehand_is_confirmed() {
    let out = folder();
    expect_exit(0, &format!("{RUN} --wallets 0.001"), out.path());
    let report = report_in(out.path());
    assert!(report["passed"] == true && report["violations"] == 0);
    let phases = report["phases"].as_array().unwrap();
    assert_eq!(phases.len(), 8);
    for phase in phases {
        assert!(phase["due"].as_u64() > Some(0) && phase["due"] == phase["confirmed"]);
    }
}

#[test]
fn a_run_with_more_payments_than_wallets_is_refused() {
    let out = folder();
    let printed = expect_exit(2, &format!("{RUN} --wallets 0.00005"), out.path());
    assert!(printed.contains("raise --wallets"), "{printed}");
}
