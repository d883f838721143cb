use trellis_ledger::Hash;
use trellis_ledger::trust::{Edit, EditSafety, Roster, Verdict};

use crate::faults::Schedule;
use crate::workload::{Scale, Workload};
use trellis_sim::network::{Network, test_key};

const MERIDIAN: &str = include_str!("../../../../../networks/meridian.toml");
const EDITS: &str = include_str!("../../../../../workloads/trust.toml");

fn schedule(workload: &str) -> Schedule {
    Schedule::new(
        &Network::parse(MERIDIAN).unwrap(),
        &Workload::parse(workload, Scale::default()).unwrap(),
    )
    .unwrap()
}

#[test]
fn the_full_network_is_no_longer_taken_at_its_word_after_an_edit() {
    assert_eq!(schedule(EDITS).skipped, Vec::<String>::new());
    let skipped = schedule(&EDITS.replace("may_stall = true", "may_stall = false")).skipped;
    assert!(
        matches!(&skipped[..], [kill] if kill.contains("without a quorum")),
        "{skipped:?}"
    );
}

#[test]
fn the_full_size_edits_are_what_their_workload_says() {
    let file = Network::parse(MERIDIAN).unwrap().file;
    let requests = schedule(EDITS).trust_requests;
    let edits: Vec<Edit> = requests
        .iter()
        .flat_map(|request| request.edits(Hash::default()))
        .map(|(edit, _)| edit)
        .collect();
    let [safe, unsafe_edit, one, other] = &edits[..] else {
        panic!("{edits:?}")
    };
    let after = |roster: &Roster, edit: &Edit| {
        let verdict = EditSafety {
            charter: &file.charter,
            keep_going: &|| true,
        }
        .judge(roster, edit, &roster.validators());
        (verdict == Verdict::Endorse).then(|| Roster::new(edit.applied_to(roster.map()).unwrap()))
    };
    let roster = after(
        &Roster::new(file.to_map(test_key, |_| "localhost:1".into()).unwrap()),
        safe,
    )
    .unwrap();
    assert!(after(&roster, unsafe_edit).is_none());
    for (first, second) in [(one, other), (other, one)] {
        assert!(after(&after(&roster, first).unwrap(), second).is_none());
    }
}
