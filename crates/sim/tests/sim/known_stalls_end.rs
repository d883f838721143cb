//! Stalls that the journal lists as left, and the drawn runs that it lists as failed.

use trellis_ledger::trust::{Change, NamedQuorumSet};
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Graph, Plan, World, genesis_of};

use crate::stage::{Scene, WINDOW, crash, never_resting, play};

fn firms(need: u32, numbers: impl IntoIterator<Item = usize>) -> NamedQuorumSet {
    NamedQuorumSet::of_firms(need, numbers.into_iter().map(|firm| format!("f{firm}")))
}

/// One validator for each set, under margins that the safety check accepts.
fn founded(sets: Vec<NamedQuorumSet>, safety: u32, liveness: u16) -> Plan {
    let sets = sets.into_iter().map(|set| (1, set));
    let mut plan = Plan::calm(0, Graph::new("tiers", sets));
    (plan.charter.safety_margin, plan.charter.liveness_margin) = (safety, liveness);
    let checked = genesis_of(&plan).0.check_including_safety(&|| true);
    checked.expect("the safety check takes this genesis");
    plan
}

/// f7 relied on f5 and f6, which are gone for good. It edits them out through another firm's node.
fn a_stranded_firm_comes_back(replaces_its_admin_key: bool) {
    let mut sets = vec![firms(4, 0..5); 7];
    sets.push(firms(4, [0, 1, 2, 5, 6]));
    play(founded(sets, 1, 1), |world| {
        world.begin(crash([5, 6], Aftermath::Synced));
        world.close_ledgers(10)?;
        let rotation = Change::RotateAdmin(test_key("f7 again").public());
        let changes = replaces_its_admin_key.then_some(rotation).into_iter();
        for (count, change) in (1..).zip(changes.chain([Change::Trust(firms(4, 0..5))])) {
            let edit = world.sign_edit(7, change, 600_000);
            assert!(world.submit_edit(0, edit));
            world.wait_for("the edit", |world| world.map_changes().len() == count)?;
            world.run_for(1_000)?;
        }
        let change = *world.map_changes().last().unwrap();
        for disk in [Aftermath::Kept, Aftermath::Empty] {
            world.run_for(60_000)?;
            world.restart([7], disk);
        }
        world.run_for(60_000)?;
        let (tip, height) = (world.tip_of(7).unwrap(), world.height());
        assert!(
            tip >= change,
            "its new set is in force since {change} and the network is at {height}, but it is at {tip}"
        );
        Ok(())
    });
}

#[test]
fn a_stranded_firm_comes_back_though_it_replaced_its_admin_key_first() {
    a_stranded_firm_comes_back(true);
}

#[test]
fn a_stranded_firm_comes_back_if_it_kept_its_admin_key() {
    a_stranded_firm_comes_back(false);
}

/// Four firms need three of themselves. f4 and f5 need those, and each other. No operator does anything.
fn firms_that_need_each_other_come_back(disk: Aftermath) {
    let mut sets = vec![firms(3, 0..4); 4];
    sets.extend([firms(5, [0, 1, 2, 3, 5]), firms(5, 0..5)]);
    play(founded(sets, 1, 0), |world| {
        world.close_ledgers(2 * WINDOW)?;
        world.restart([4], disk);
        let target = world.height() + 3 * WINDOW;
        world.run_for(120_000)?;
        let (tips, height) = ([4, 5].map(|at| world.tip_of(at)), world.height());
        assert!(
            tips.iter().all(|tip| *tip >= Some(target)),
            "the network is at {height}, but they are at {tips:?}"
        );
        Ok(())
    });
}

#[test]
fn firms_that_need_each_other_come_back_though_one_has_lost_its_disk() {
    firms_that_need_each_other_come_back(Aftermath::Empty);
}

#[test]
fn firms_that_need_each_other_come_back_if_that_one_has_kept_its_disk() {
    firms_that_need_each_other_come_back(Aftermath::Synced);
}

/// Seven firms in one place need five of themselves. f7 and f8 need those and each other, and are 100 ms apart.
fn a_distant_pair(safety_margin: u32) -> Plan {
    let mut sets = vec![firms(5, 0..7); 7];
    sets.extend([firms(8, (0..7).chain([8])), firms(8, 0..8)]);
    let mut plan = founded(sets, safety_margin, 0);
    plan.charter.max_open_slots = 1;
    (plan.graph.one_way_ms[7][8], plan.graph.one_way_ms[8][7]) = (100, 100);
    (plan.ledgers, plan.large_files) = (6_000, true);
    never_resting(plan)
}

fn firms_that_need_each_other_keep_up(safety_margin: u32) {
    play(a_distant_pair(safety_margin), |world| {
        let mut behind = Vec::new();
        for _ in 0..3 {
            world.run_for(20_000)?;
            behind.push(world.height() - world.tip_of(7).unwrap());
        }
        assert!(behind[2] <= 5 * WINDOW, "it falls behind by {behind:?}");
        Ok(())
    });
}

#[test]
fn firms_that_need_each_other_keep_up_though_they_are_no_more_than_the_margin() {
    firms_that_need_each_other_keep_up(2);
}

#[test]
fn firms_that_need_each_other_keep_up_if_they_are_more_than_the_margin() {
    firms_that_need_each_other_keep_up(1);
}

/// They have been away, and so pledge as far as they may. One of them then goes down again.
#[test]
fn firms_that_need_each_other_get_level_though_one_crashes_among_its_pledges() {
    for disk in [Aftermath::Synced, Aftermath::Empty] {
        play(a_distant_pair(2), |world| {
            let away = world.begin(crash([7, 8], Aftermath::Synced));
            world.close_ledgers(600)?;
            world.end(away);
            world.wait_for("their return", |it| it.tip_of(7) > Some(100))?;
            world.restart([7], disk);
            world.run_for(15_000)?;
            let (tips, height) = ([7, 8].map(|at| world.tip_of(at)), world.height());
            let is_level = tips.iter().all(|tip| *tip >= Some(height - 5 * WINDOW));
            assert!(is_level, "the network is at {height}, and they at {tips:?}");
            Ok(())
        });
    }
}

/// A seed repeats its run only until the nodes change. These were found in runs without accounts.
fn hold(seeds: &[u64]) {
    let failures = seeds.iter().filter_map(|seed| {
        let verdict = World::new(Plan::draw_without_accounts(*seed, None)).run();
        verdict.err().map(|broken| (seed, broken.to_string()))
    });
    assert_eq!(Vec::from_iter(failures), []);
}

#[test]
fn a_watcher_on_a_thin_link_gains_on_a_lone_validator() {
    hold(&[36539149, 37082285, 37137363]);
}

/// It closes 71 ledgers a second. If their headers travelled twice, alone and with their bodies, that would take 454 kbit/s of the 400.
#[test]
fn a_watcher_on_a_thin_link_gains_on_a_lone_validator_that_nearly_fills_it() {
    hold(&[37101585]);
}

#[test]
fn a_node_under_an_override_is_not_the_first_to_close_a_ledger_without_its_quorum() {
    hold(&[61005660]);
}

#[test]
fn a_validator_that_had_accepted_a_value_says_so_again_to_peers_that_wait_under_an_override() {
    hold(&[1322, 1001, 64000100, 64006622, 64010195]);
}

#[test]
fn a_node_with_amnesia_names_its_override_though_liars_claim_ledgers_that_they_never_seal() {
    hold(&[64005404]);
}

#[test]
fn a_needed_node_behind_relays_does_not_leave_every_round_early() {
    hold(&[36562087]);
}

#[test]
fn two_flipped_bits_do_not_make_a_validator_forget_a_vote_unawares() {
    hold(&[37135086]);
}

#[test]
fn a_needed_node_with_amnesia_behind_a_change_of_the_map_names_its_override() {
    hold(&[35439353]);
}

#[test]
fn three_needed_validators_get_back_in_step_after_a_shortage() {
    hold(&[51020368]);
}

/// This seed showed bug 123 while ledgers could be spaced. It no longer reaches that stall.
#[test]
fn a_bare_quorum_with_a_silent_cut_goes_on_after_an_override() {
    hold(&[70010945]);
}

#[test]
fn a_run_outlasts_a_forgers_answer_to_a_scrambled_request() {
    hold(&[70010219]);
}

#[test]
#[should_panic(expected = "still owes an answer")] // Expected to fail: bug 1591.
fn a_payment_is_answered_though_most_links_are_cut_for_good() {
    hold(&[2701103149]);
}
