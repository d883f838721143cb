//! A first few seeds of the campaign. `scripts/test sim` runs many more.

use trellis_ledger::trust::Roster;
use trellis_sim::{Campaign, FaultKind, Plan, RarePath, World, intact};

const THREADS: usize = 8;

fn starts_with_a_quorum_intact(plan: &Plan) -> bool {
    !intact(Roster::new(plan.graph.map.clone()).fbas(), plan.liar_set()).is_empty()
}

fn loses_a_disk_in_a_blackout(plan: &Plan) -> bool {
    let mut world = World::new(plan.clone());
    world.run().is_ok() && world.tally().has_reached(RarePath::DiskLostInBlackout)
}

/// A run can lose its intact quorum on the way only to a trust edit, or to a node's loss of memory. Rates are held only
/// to floors far from them: any change to the protocol changes every later draw.
fn assert_progress_is_demanded(plans: &[Plan], campaign: &Campaign) {
    use FaultKind::{EmptyDisk, FlippedBit, OldDisk, Rot};
    let owed: Vec<&Plan> = plans
        .iter()
        .filter(|plan| starts_with_a_quorum_intact(plan) && plan.edit_gap_ms.is_none())
        .collect();
    let excused: Vec<_> = owed
        .iter()
        .filter(|plan| campaign.unhealed_seeds.contains(&plan.seed))
        .collect();
    for plan in &excused {
        let may_forget = plan
            .faults
            .iter()
            .any(|kind| matches!(kind, EmptyDisk | OldDisk | FlippedBit | Rot));
        assert!(
            may_forget || loses_a_disk_in_a_blackout(plan),
            "nothing excuses seed {} from showing progress",
            plan.seed
        );
    }
    assert!(
        10 * excused.len() <= owed.len(),
        "{} of {} runs lost their quorum",
        excused.len(),
        owed.len()
    );
    assert!(
        5 * campaign.unhealed_seeds.len() <= plans.len(),
        "too few runs demand progress: {:?}",
        campaign.tally
    );
}

/// Runs whose liars can block demand no progress, so campaigns are a fortieth longer to make up for them.
#[test]
fn nearly_all_plans_start_with_a_quorum_intact() {
    let intact = (0..4_100)
        .filter(|seed| starts_with_a_quorum_intact(&Plan::draw(*seed, None)))
        .count();
    assert!(intact >= 3_800, "only {intact} do");
}

#[test]
fn drawn_runs_keep_every_promise_and_reach_every_rare_path() {
    // The rarest path shows in about one run in thirty.
    let seeds = 0..246;
    let campaign = Campaign::run(seeds.clone(), None, THREADS, false);
    if let Some((seed, failure)) = campaign.failures.first_key_value() {
        panic!("{}seed {seed}: {}", failure.account, failure.broken);
    }
    let tally = &campaign.tally;
    assert_eq!(tally.never_reached(), Vec::<&str>::new());
    assert!(
        tally.ledgers >= 10 * tally.runs,
        "runs have become too short: {tally:?}"
    );
    assert_progress_is_demanded(
        &Vec::from_iter(seeds.map(|seed| Plan::draw(seed, None))),
        &campaign,
    );
}

#[test]
fn a_seed_gives_the_same_run_on_any_thread_and_another_seed_does_not() {
    let (once, again) = (
        Campaign::run(0..12, None, THREADS, false),
        Campaign::run(0..12, None, 3, false),
    );
    assert_eq!((once.digest, once.tally), (again.digest, again.tally));
    assert_ne!(
        Campaign::run(0..1, None, 1, false).digest,
        Campaign::run(1..2, None, 1, false).digest
    );
}

#[test]
fn many_plans_have_the_shipped_protocol_and_rollback_margin() {
    let charters = (0..500).map(|seed| Plan::draw(seed, None).charter);
    let shipped = charters
        .filter(|it| (it.protocol, it.rollback_margin) == (trellis_ledger::NEWEST_PROTOCOL, 1));
    let count = shipped.count();
    assert!(count >= 25, "only {count} do");
}
