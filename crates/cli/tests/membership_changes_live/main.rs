//! Membership changes on a running network of real processes, none of which is restarted for another's sake.

mod consortium;
mod firms_leave;
mod proofs_cross_changes;

use consortium::{Consortium, free_address};
use trellis_node::NodeConfig;

fn address_of(it: &Consortium, via: &str, firm: usize) -> String {
    let map = it.json(&format!("trust show --node {}", it.api(via)));
    map["map"]["firms"][firm]["nodes"][0]["address"]
        .as_str()
        .unwrap()
        .into()
}

/// Moves the firm's validator to a new key and an empty disk, in the folder `next`.
fn rotate(it: &mut Consortium, firm: &str, via: &str, seed_firm: usize) {
    let next = format!("{firm}/next");
    it.join(&next, &address_of(it, via, seed_firm));
    it.ok(&format!(
        "trust node-entry {firm}-1 --firm {firm} --address {} --key {next}/node.key",
        free_address()
    ));
    it.ok(&format!(
        "trust propose --node {} --firm {firm} --put-node node-entry.json --key {firm}/admin.key",
        it.api(via)
    ));
    it.kill(&format!("{firm}/{firm}-1"));
    it.start(&next);
    it.until_in_step(&next);
}

#[test]
fn nodes_and_readers_follow_the_map_after_every_validator_key_of_the_genesis_is_gone() {
    let mut it = Consortium::found();
    for (firm, via, seed) in [
        ("a", "d/d-1", 3),
        ("b", "a/next", 0),
        ("c", "a/next", 0),
        ("d", "a/next", 0),
    ] {
        rotate(&mut it, firm, via, seed);
    }

    // The watcher has only ledger 0, and no key or address that it knows is in use.
    let mut away = NodeConfig::new(it.config("a/a-w1").network);
    (away.api.listen, away.links.seeds) = (
        it.config("a/a-w1").api.listen,
        vec![address_of(&it, "a/next", 1)],
    );
    std::fs::remove_file(it.path("a/a-w1/node.toml")).unwrap();
    away.save(&it.path("a/a-w1/node.toml")).unwrap();
    it.start("a/a-w1");
    it.until_in_step("a/a-w1");

    // Neither of these two nodes saw the first change happen.
    for via in ["a/a-w1", "d/next"] {
        let show = format!(
            "trust show --node {} --genesis genesis.json --firm c",
            it.api(via)
        );
        let (now, first) = (it.ok(&show), it.ok(&format!("{show} --ledger 0")));
        for firm in ["a", "b", "c", "d"] {
            let [old, new] = [format!("{firm}-1"), "next".into()]
                .map(|node| it.ok(&format!("key show {firm}/{node}/node.key")));
            assert!(
                first.contains(old.trim()) && !now.contains(old.trim()) && now.contains(new.trim()),
                "{now}"
            );
        }
    }
}

#[test]
fn a_firm_comes_and_another_goes_on_the_offline_signatures_of_a_quorum() {
    let mut it = Consortium::found();
    let node = format!("--node {}", it.api("a/a-1"));
    let send = |it: &Consortium, file: &str, signers: &[&str]| {
        signers
            .iter()
            .for_each(|firm| drop(it.ok(&format!("trust sign {file} --key {firm}/admin.key"))));
        it.run(&format!("trust propose {node} --edit {file}"))
    };
    it.ok(&format!(
        "firm e --dir e --trust a,b,c,d --need 3 --validator {}",
        free_address()
    ));
    it.ok(&format!(
        "trust plan {node} --firm a --admit e/e.firm.json --out admit.json"
    ));
    let (code, said) = send(&it, "admit.json", &["a", "b", "e"]);
    assert!(code == 2 && said.contains("a quorum of firms"), "{said}");
    assert_eq!(send(&it, "admit.json", &["c"]).0, 0);
    it.join("e/e-1", &address_of(&it, "a/a-1", 0));
    it.start("e/e-1");
    it.until_in_step("e/e-1");

    it.ok(&format!(
        "trust plan {node} --firm a --expel d --out expel.json"
    ));
    assert_eq!(send(&it, "expel.json", &["a", "b", "c"]).0, 0);
    it.kill("d/d-1");
    it.until_in_step("e/e-1");
    let shown = it.ok(&format!("trust show {node}"));
    assert!(
        shown.contains("e relies on 3 of (a, b, c)") && !shown.contains("d-1"),
        "{shown}"
    );

    let (code, said) = it.run(&format!(
        "trust propose {node} --edit admit.json --unchecked"
    ));
    assert!(
        code == 2 && said.contains("already used serial 2"),
        "{said}"
    );
}

#[test]
fn a_firm_changes_its_admin_key_and_its_nodes() {
    let mut it = Consortium::found();
    let propose = format!("trust propose --node {} --firm b", it.api("a/a-1"));
    let next = it.ok("key new b/next.key");
    it.ok(&format!(
        "{propose} --rotate-admin {next} --key b/admin.key --key b/next.key"
    ));
    let moved = format!("{propose} --move-node b-1={}", free_address());
    assert_eq!(it.run(&format!("{moved} --key b/admin.key")).0, 2);
    it.ok(&format!("{moved} --key b/next.key"));
    it.kill("b/b-1");
    it.start("b/b-1");
    it.until_in_step("b/b-1");

    it.join("b/b-2", &address_of(&it, "a/a-1", 0));
    it.ok(&format!(
        "trust node-entry b-2 --firm b --address {} --key b/b-2/node.key",
        free_address()
    ));
    it.ok(&format!(
        "{propose} --put-node node-entry.json --key b/next.key"
    ));
    it.start("b/b-2");
    it.until_in_step("b/b-2");
    it.ok(&format!("{propose} --retire-node b-1 --key b/next.key"));
    it.kill("b/b-1");
    // From here on no ledger can close without the new validator.
    it.kill("d/d-1");
    it.until_in_step("c/c-1");
}

#[test]
fn a_genesis_that_lists_a_firm_twice_says_so_once() {
    let (code, said) =
        Consortium::found().run("genesis terms.toml a/a.firm.json a/a.firm.json --out other.json");
    let (_, reason) = said.trim().split_once("is unusable: ").unwrap();
    assert!(
        code == 2 && said.matches(&reason[..20]).count() == 1,
        "{said}"
    );
}

#[test]
fn a_refusal_says_who_could_disagree_and_what_would_pass() {
    let it = Consortium::found();
    let edit = format!(
        "--node {} --firm d --rely-on 1_of_(a,_b,_1_of_(c-1))",
        it.api("a/a-1")
    );
    let plan = it.json(&format!("trust plan {edit}"));
    assert_eq!(
        (&plan["accepted"], &plan["refusal"]["kind"]),
        (&false.into(), &"split".into())
    );
    assert_eq!(plan["nearest_threshold"], 2);
    let (code, said) = it.run(&format!(
        "trust propose {edit} --key d/admin.key --unchecked"
    ));
    assert!(
        code == 1
            && said.contains("could close different ledgers")
            && said.contains("accepted is 2"),
        "{said}"
    );
    let status = it.json(&format!("trust status --node {}", it.api("a/a-1")));
    assert_eq!(
        (
            &status["edits"][0]["state"],
            &status["edits"][0]["endorsers"]
        ),
        (&"refused".into(), &serde_json::json!([]))
    );

    std::fs::write(
        it.path("map.json"),
        it.ok(&format!(
            "trust show --node {} --stellarbeat",
            it.api("a/a-1")
        )),
    )
    .unwrap();
    assert_eq!(it.json("trust check map.json")["min_splitting_firms"], 2);
}
