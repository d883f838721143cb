use crate::{expect_exit, report_in};

#[test]
fn the_smoke_workload_passes_on_the_small_network() {
    let out = tempfile::tempdir().unwrap();
    expect_exit(
        0,
        "run --network networks/small.toml --workload workloads/smoke.toml --out DIR",
        out.path(),
    );
    let report = report_in(out.path());
    let phase = &report["phases"][0];
    assert!(report["passed"] == true && report["violations"] == 0 && report["validators"] == 14);
    assert!(
        report["wallets"] == 10_000 && report["faults_done"] == 0 && report["faults_skipped"] == 0
    );
    assert!(phase["name"] == "steady" && phase["due"] == phase["confirmed"]);
    let of_phase = "due p50_s p99_s p999_s max_s worst_firm_p99_s worst_30s_p99_s"
        .split(' ')
        .map(|name| (name, &phase[name]));
    let of_run = "ledgers first_ballot_share cpu_us_per_payment received_bytes_per_payment messages_per_ledger \
        anonymous_rss_mb disk_mb disk_growth_mb busiest_upload_bytes_per_payment mean_payment_bytes signature_floor_us";
    for (name, figure) in of_phase.chain(of_run.split(' ').map(|name| (name, &report[name]))) {
        assert!(
            figure.as_f64().is_some_and(|figure| figure > 0.0),
            "{name} is {figure}"
        );
    }
    for figure in [
        &phase["before_proposal"]["p50_s"],
        &phase["after_proposal"]["p50_s"],
        &report["node_mean_s"]["confirm"],
    ] {
        let part_s = figure.as_f64().unwrap();
        assert!(
            0.0 < part_s && part_s < phase["max_s"].as_f64().unwrap(),
            "{part_s}"
        );
    }
    let asked = report["answers"].as_object().unwrap();
    assert_eq!(
        asked
            .keys()
            .filter(|ask| ask.starts_with("invalid"))
            .count(),
        10
    );
    assert!(asked.contains_key("duplicate") && asked.contains_key("status"));
    assert!(!out.path().join("trellis-lab-data").exists());
}

#[test]
fn bad_input_exits_with_2_and_names_the_thing() {
    let out = tempfile::tempdir().unwrap();
    let smoke = "--workload workloads/smoke.toml";
    for (arguments, named) in [
        ("--workload networks/small.toml".into(), "charter"),
        ("--workload nowhere.toml".into(), "nowhere.toml"),
        (format!("{smoke} --rate 0"), "--rate"),
        (format!("{smoke} --archive DIR/nowhere"), "--archive"),
        (format!("{smoke} --tune colour=1"), "colour"),
        (format!("{smoke} --upload atlantis=100"), "atlantis"),
        (format!("{smoke} --link outer=0"), "--link"),
    ] {
        let printed = expect_exit(
            2,
            &format!("run --network networks/small.toml --out DIR {arguments}"),
            out.path(),
        );
        assert!(printed.contains(named), "{printed}");
    }
}

#[test]
fn the_load_and_the_checker_keep_up_with_ten_ledgers_a_second() {
    let out = tempfile::tempdir().unwrap();
    let run = "run --network networks/quick.toml --workload workloads/smoke.toml --time 0.25";
    expect_exit(0, &format!("{run} --out DIR"), out.path());
    let ledgers = report_in(out.path())["ledgers"].as_u64().unwrap();
    assert!(ledgers >= 50, "{ledgers} ledgers in 5 s");
}
