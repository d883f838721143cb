//! A running network drops a firm, and then wins back the liveness margin that this cost it.

use crate::address_of;
use crate::consortium::{Consortium, free_address};

const VIA: &str = "a/a-1";
const SURVIVORS: [&str; 4] = ["a", "b", "c", "d"];

/// Proposes `what` for `firm`, signed by the admin keys of `signers`, and returns what was printed.
fn propose(it: &Consortium, firm: &str, what: &str, signers: &[&str]) -> String {
    let keys = Vec::from_iter(signers.iter().map(|firm| format!("--key {firm}/admin.key")));
    it.ok(&format!(
        "trust propose --node {} --firm {firm} {what} {}",
        it.api(VIA),
        keys.join(" ")
    ))
}

/// Each of `firms` in turn comes to rely on any three of them. Returns what the last was told.
fn rely_on_three_of(it: &Consortium, firms: [&str; 4]) -> String {
    let what = format!("--rely-on 3_of_({})", firms.join(",_"));
    let [.., last] = firms.map(|firm| propose(it, firm, &what, &[firm]));
    last
}

/// Five firms that each need four, of which `e` has gone for good.
fn five_with_one_dead() -> Consortium {
    let mut it = Consortium::found_with(&["a", "b", "c", "d", "e"], 4, 1);
    it.kill("e/e-1");
    for node in SURVIVORS.map(|firm| format!("{firm}/{firm}-1")) {
        it.until(&node, "missed e", |status| {
            status["present"] == serde_json::json!(["a-1", "b-1", "c-1", "d-1"])
        });
    }
    it
}

#[test]
fn a_dead_firm_is_expelled_and_the_survivors_then_lower_their_thresholds() {
    let mut it = five_with_one_dead();
    let said = propose(&it, "a", "--expel e", &SURVIVORS);
    assert!(said.contains("short of its liveness margin"), "{said}");
    let said = rely_on_three_of(&it, SURVIVORS);
    assert!(said.contains("keeps its margins"), "{said}");
    it.kill("d/d-1");
    it.until_in_step(VIA);
}

#[test]
fn the_survivors_stop_relying_on_a_dead_firm_one_by_one_and_then_expel_it() {
    let mut it = five_with_one_dead();
    rely_on_three_of(&it, SURVIVORS);
    it.kill("d/d-1");
    propose(&it, "a", "--expel e", &["a", "b", "c"]);
    it.until_in_step(VIA);
}

/// Three firms cannot have both margins, so safety is kept, and a fourth brings the other back.
#[test]
fn four_firms_expel_one_and_admit_another() {
    let mut it = Consortium::found_with(&SURVIVORS, 3, 1);
    let said = propose(&it, "a", "--expel d", &["a", "b", "c"]);
    assert!(said.contains("short of its liveness margin"), "{said}");
    it.kill("d/d-1");
    it.until_in_step(VIA);
    let plan = format!(
        "trust plan --node {} --firm a --rely-on 2_of_(a,_b)",
        it.api(VIA)
    );
    it.ok(&plan);
    assert_eq!(it.json(&plan.replace("2_of", "1_of"))["accepted"], false);

    it.ok(&format!(
        "firm e --dir e --trust a,b,c --need 3 --validator {}",
        free_address()
    ));
    propose(&it, "a", "--admit e/e.firm.json", &["a", "b", "c", "e"]);
    it.join("e/e-1", &address_of(&it, VIA, 0));
    it.start("e/e-1");
    it.until_in_step("e/e-1");
    rely_on_three_of(&it, ["a", "b", "c", "e"]);
    it.kill("c/c-1");
    it.until_in_step(VIA);
}
