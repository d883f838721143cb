//! Runs of `workloads/trust-small.toml` on real processes. `workloads/trust.toml` is the same at full size.

use std::process::Command;
use std::sync::LazyLock;

use serde_json::Value;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const WORKLOAD: &str = include_str!("../../../workloads/trust-small.toml");

/// The bound is five ledgers, and a change of the map waits for a whole window, so this has one slot at a time, about one a second.
static REPORT: LazyLock<Value> = LazyLock::new(|| {
    run(
        WORKLOAD,
        &["--open-slots=1", "--tune=slot_interval_percent=250"],
    )
});

fn run(workload: &str, options: &[&str]) -> Value {
    let out = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let file = out.path().join("workload.toml");
    std::fs::write(&file, workload).unwrap();
    let mut lab = Command::new(env!("CARGO_BIN_EXE_trellis-lab"));
    lab.current_dir(ROOT)
        .args(["run", "--network", "networks/small.toml"])
        .args(options);
    lab.arg("--workload").arg(file).arg("--out").arg(out.path());
    let output = lab.output().unwrap();
    println!(
        "{}{}",
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr)
    );
    serde_json::from_slice(&std::fs::read(out.path().join("report.json")).unwrap()).unwrap()
}

fn edit_of(firm: &str) -> &'static Value {
    REPORT["trust_edits"]
        .as_array()
        .unwrap()
        .iter()
        .find(|edit| edit["firm"] == firm)
        .unwrap()
}

fn is_refused_with_a_split(edit: &Value) -> bool {
    edit["in_force_after"].is_null()
        && edit["refusal"]["kind"] == "split"
        && edit["witness_holds"] == true
}

#[test]
fn a_safe_edit_is_in_force_within_five_ledgers_and_changes_whom_its_firm_waits_for() {
    assert!((1..=5).contains(&edit_of("m10")["in_force_after"].as_u64().unwrap()));
    // Ledgers closed while the firm's new partners were down, and the checker saw it serve none of them.
    let is_in_outage =
        |ledger: &&Value| (18.0..22.0).contains(&ledger["close_s"].as_f64().unwrap());
    assert!(
        REPORT["by_ledger"]
            .as_array()
            .unwrap()
            .iter()
            .filter(is_in_outage)
            .count()
            > 0
    );
    assert_eq!(
        (&REPORT["faults_done"], &REPORT["violations"]),
        (&4.into(), &0.into()),
        "{}",
        REPORT["broken"]
    );
}

#[test]
fn an_unsafe_edit_is_refused_with_its_witness() {
    assert!(
        is_refused_with_a_split(edit_of("m07")),
        "{}",
        edit_of("m07")
    );
}

#[test]
fn of_two_edits_that_are_safe_only_alone_exactly_one_takes_effect() {
    let pair = ["m08", "m09"].map(edit_of);
    assert_eq!(
        pair.iter()
            .filter(|edit| edit["in_force_after"].is_u64())
            .count(),
        1,
        "{pair:?}"
    );
    assert_eq!(
        pair.iter()
            .filter(|edit| is_refused_with_a_split(edit))
            .count(),
        1,
        "{pair:?}"
    );
}

#[test]
fn payments_keep_their_bound_throughout() {
    assert_eq!(REPORT["passed"], true, "{}", REPORT["misses"]);
}

/// With the shipped settings a ledger is no measure of time, and eleven slots are already open when an edit is endorsed.
/// So an edit gets the five seconds that a payment has.
#[test]
fn with_the_shipped_settings_an_edit_is_in_force_within_five_seconds() {
    let report = run(&WORKLOAD.replace("within_ledgers = 5", ""), &[]);
    assert_eq!(report["passed"], true, "{}", report["misses"]);
    let ledgers = report["by_ledger"].as_array().unwrap();
    let took_s = |edit: &Value| {
        let sequence = edit["sent_after"].as_u64()? + edit["in_force_after"].as_u64()?;
        let ledger = ledgers.iter().find(|it| it["sequence"] == sequence)?;
        Some(ledger["close_s"].as_f64()? - edit["at_s"].as_f64()?)
    };
    let edits = report["trust_edits"].as_array().unwrap();
    let took_s = Vec::from_iter(edits.iter().filter_map(took_s));
    assert!(
        took_s.len() == 2 && took_s.iter().all(|it| *it <= 5.0),
        "{took_s:?}"
    );
}
