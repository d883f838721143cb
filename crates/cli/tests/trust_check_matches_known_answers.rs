//! `trellis trust check` beside other tools' answers. Witnesses are checked on the raw JSON, by no code of the program's.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};

type Keys<'a> = BTreeSet<&'a str>;

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn check(file: &Path, options: &[&str]) -> (Option<i32>, Value) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_trellis"));
    let output = command
        .args(["trust", "check", "--json"])
        .arg(file)
        .args(options)
        .output()
        .unwrap();
    (
        output.status.code(),
        serde_json::from_slice(&output.stdout).unwrap_or_default(),
    )
}

fn read(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

fn keys(list: &Value) -> Keys<'_> {
    items(list).filter_map(Value::as_str).collect()
}

fn satisfied(set: &Value, by: &Keys) -> bool {
    let inner = items(&set["innerQuorumSets"])
        .filter(|inner| satisfied(inner, by))
        .count();
    set["threshold"].as_u64().is_some_and(|need| {
        keys(&set["validators"]).intersection(by).count() + inner >= need as usize
    })
}

fn nodes_where(nodes: &Value, test: impl Fn(&Value) -> bool) -> Keys<'_> {
    items(nodes)
        .filter(|node| test(node))
        .filter_map(|node| node["publicKey"].as_str())
        .collect()
}

fn assert_witness_holds(nodes: &Value, field: &str, witness: &Value) {
    let labels = if field.ends_with("firms") {
        &["organizationId", "homeDomain", "publicKey"][..]
    } else {
        &["publicKey"]
    };
    let named = |node: &Value| {
        keys(&witness["set"]).contains(
            labels
                .iter()
                .find_map(|label| node[label].as_str())
                .unwrap(),
        )
    };
    let faulty = nodes_where(nodes, named);
    let content = |with: &Keys| nodes_where(nodes, |node| satisfied(&node["quorumSet"], with));
    if field.contains("splitting") {
        let [left, right] = [0, 1].map(|side| keys(&witness["sides"][side]));
        assert!(left.is_disjoint(&right));
        for side in [left, right] {
            assert!(
                !side.is_empty()
                    && side.is_disjoint(&faulty)
                    && side.is_subset(&content(&(&side | &faulty)))
            );
        }
    } else {
        let up = items(nodes).fold(nodes_where(nodes, |node| !named(node)), |up, _| {
            &up & &content(&up)
        });
        assert_eq!(up, Keys::new());
    }
}

#[test]
fn every_published_answer_matches_and_every_witness_holds() {
    let folder = repository().join("crates/cli/tests/known_answers");
    let expected = read(&folder.join("expected.json"));
    for (name, answers) in expected.as_object().unwrap() {
        let limit = if answers["min_splitting_nodes"].is_null() {
            "2"
        } else {
            "60"
        };
        let (code, report) = check(&folder.join(name), &["--limit-s", limit]);
        assert_eq!(
            code,
            Some(if answers["intersection"] == true {
                0
            } else {
                1
            }),
            "{name}"
        );
        for field in ["intersection", "min_splitting_nodes", "min_blocking_nodes"] {
            assert!(
                answers[field].is_null() || answers[field] == report[field],
                "{name}: {field} is {}",
                report[field]
            );
        }
        let nodes = read(&folder.join(name));
        for (field, witness) in report["witnesses"]
            .as_object()
            .unwrap()
            .iter()
            .filter(|(_, found)| !found.is_null())
        {
            assert_eq!(
                report["bounds"][field]["at_most"],
                items(&witness["set"]).count(),
                "{name}: {field}"
            );
            assert_witness_holds(&nodes, field, witness);
        }
    }
}

#[test]
fn the_example_networks_are_as_strong_as_they_say() {
    for (name, firms) in [("networks/small.toml", 3), ("networks/meridian.toml", 5)] {
        let file = repository().join(name);
        let (_, report) = check(&file, &["--limit-s", "120"]);
        assert_eq!(
            [
                &report["min_splitting_firms"],
                &report["min_blocking_firms"]
            ],
            [firms, firms]
        );
        assert_eq!(
            check(&file, &["--margin", &(firms - 1).to_string()]).0,
            Some(0)
        );
        assert_eq!(check(&file, &["--margin", &firms.to_string()]).0, Some(1));
    }
}

#[test]
fn out_of_time_is_unknown_and_never_safe() {
    let file = repository().join("networks/small.toml");
    assert_eq!(
        check(&file, &["--margin", "1", "--limit-s", "0"]),
        (Some(1), json!({"margin": 1, "safe": null, "witness": null}))
    );
    let (code, report) = check(&file, &["--limit-s", "0"]);
    assert_eq!(
        (code, &report["intersection"], &report["min_blocking_firms"]),
        (Some(1), &Value::Null, &Value::Null)
    );
}

#[test]
fn a_file_that_is_no_network_is_bad_input() {
    for name in ["Cargo.toml", "no-such-file.json"] {
        assert_eq!(check(&repository().join(name), &[]).0, Some(2));
    }
}
