use std::collections::BTreeSet;

use crate::faults::Schedule;
use crate::node::Cut;
use crate::workload::{Scale, Workload};
use trellis_sim::network::Network;

const SMALL: &str = include_str!("../../../../../networks/small.toml");
const MERIDIAN: &str = include_str!("../../../../../networks/meridian.toml");
const SMOKE: &str = include_str!("../../../../../workloads/smoke.toml");
const PEAK_FAULTS: &str = include_str!("../../../../../workloads/peak-faults.toml");
const PEAK_TAILS: &str = include_str!("../../../../../workloads/peak-tails.toml");
const UPGRADE: &str = include_str!("../../../../../workloads/upgrade.toml");

fn schedule(network: &str, workload: &str) -> Schedule {
    Schedule::new(
        &Network::parse(network).unwrap(),
        &Workload::parse(workload, Scale::default()).unwrap(),
    )
    .unwrap()
}

/// Twenty strict seconds, then twenty that may stall, with these faults.
fn with_faults(network: &str, faults: &[&str]) -> Schedule {
    let stall = "[[phase]]\nname = 'stall'\nduration_s = 20\nrate = 1\nmay_stall = true";
    schedule(
        network,
        &format!("fault = [{}]\n{SMOKE}\n{stall}", faults.join(",")),
    )
}

#[test]
fn the_peak_faults_fit_both_networks_and_come_out_the_same_on_every_host() {
    for (network, killed_first) in [(SMALL, 1), (MERIDIAN, 3)] {
        let planned = schedule(network, PEAK_FAULTS);
        assert_eq!((planned.episodes.len(), planned.skipped.len()), (5, 0));
        assert_eq!(planned.episodes[0].targets.len(), killed_first);
        assert_eq!(planned, schedule(network, PEAK_FAULTS));
    }
}

#[test]
fn the_peak_tails_skip_nothing_on_the_full_network_and_have_four_different_firms_lie() {
    let planned = schedule(MERIDIAN, PEAK_TAILS);
    assert_eq!((planned.episodes.len(), planned.skipped.len()), (6, 0));
    let network = Network::parse(MERIDIAN).unwrap();
    let liars = planned.episodes[4..].iter().flat_map(|lie| &lie.targets);
    let firms = BTreeSet::from_iter(liars.map(|node| network.nodes[*node].firm));
    assert!(
        firms.len() == 4 && firms.iter().all(|firm| *firm < 13),
        "{firms:?}"
    );
}

#[test]
fn repeats_pick_afresh_among_nodes_that_are_not_under_a_fault() {
    let fault = "{ at_s = 1, action = 'lag', target = { from = 'outer', validators = 1 }, times = 4, every_s = 2 }";
    let planned = with_faults(SMALL, &[fault]);
    let times: Vec<_> = planned
        .episodes
        .iter()
        .map(|episode| (episode.from_s, episode.until_s))
        .collect();
    assert_eq!(times, [(1.0, 40.0), (3.0, 40.0), (5.0, 40.0)]);
    let mut targets: Vec<usize> = planned
        .episodes
        .iter()
        .flat_map(|episode| episode.targets.clone())
        .collect();
    targets.sort_unstable();
    assert_eq!(targets, [12, 13, 14]);
    assert!(planned.skipped[0].ends_with("no node is left to pick"));
}

#[test]
fn a_small_network_loses_its_quorum_only_where_it_may_stall() {
    let outage =
        |at_s: u32| format!("{{ at_s = {at_s}, for_s = 5, action = 'kill', target = 'all' }}");
    let planned = with_faults(SMALL, &[&outage(5), &outage(25)]);
    assert_eq!(
        (planned.episodes.len(), planned.episodes[0].from_s),
        (1, 25.0)
    );
    assert!(planned.skipped[0].ends_with("without a quorum"));
    assert_eq!(with_faults(MERIDIAN, &[&outage(5)]).episodes.len(), 1);
}

#[test]
fn liars_and_lost_disks_that_could_split_a_small_network_are_skipped_even_where_it_may_stall() {
    let liars = "{ at_s = 21, action = 'lie', mode = 'equivocate', target = ['m01', 'm02'] }";
    let planned = with_faults(
        SMALL,
        &[
            liars,
            "{ at_s = 22, action = 'kill', disk = 'empty', target = 'm04' }",
        ],
    );
    assert_eq!(planned.episodes.len(), 1);
    assert!(planned.skipped[0].ends_with("could split this network"));
}

#[test]
fn faults_on_one_node_add_up_and_end_one_by_one() {
    let planned = with_faults(
        SMALL,
        &[
            "{ at_s = 1, for_s = 4, action = 'lag', delay_ms = 100, loss = 0.5, target = 'm10' }",
            "{ at_s = 2, for_s = 8, action = 'lag', delay_ms = 30, loss = 0.5, target = 'm10' }",
            "{ at_s = 3, for_s = 4, action = 'partition', one_way = true, target = ['m09', 'm10'] }",
        ],
    );
    let at = |at_s| {
        let conditions = planned.conditions(14, at_s);
        (conditions.lag_ms, conditions.loss, conditions.cuts)
    };
    assert_eq!(
        at(4.0),
        (
            130,
            0.75,
            vec![Cut {
                side: vec![13, 14],
                one_way: true
            }]
        )
    );
    assert_eq!(at(7.0), (30, 0.5, vec![]));
    assert_eq!(at(10.0), (0, 0.0, vec![]));
}

#[test]
fn an_upgrade_takes_each_node_once_and_leaves_a_firm_time_between_its_validators() {
    let (planned, network) = (
        schedule(MERIDIAN, UPGRADE),
        Network::parse(MERIDIAN).unwrap(),
    );
    let upgraded_s = |node: usize| {
        let mut own = planned
            .episodes
            .iter()
            .filter(|episode| episode.targets == [node]);
        let at_s = own.next().unwrap().from_s;
        assert!(own.next().is_none());
        at_s
    };
    for firm in 0..network.file.firms.len() {
        let times = Vec::from_iter(network.nodes_of(firm).map(upgraded_s));
        assert!(
            times.windows(2).all(|pair| pair[1] - pair[0] > 30.0),
            "{times:?}"
        );
    }
}
