use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::fixtures::{SMALL, SMOKE, smoke_with};
use crate::workload::{Action, DiskFate, Scale, Selector, Workload};
use trellis_sim::network::Network;

const PHASE: &str = "[[phase]]\nname = 'p'\nduration_s = 10\nrate = 100\n";

fn selected_in_small(selector: &str) -> Vec<String> {
    let selector: Selector = selector.parse::<toml::Value>().unwrap().try_into().unwrap();
    let network = Network::parse(SMALL).unwrap();
    let nodes = selector
        .nodes(&network, &BTreeSet::new(), &mut SmallRng::seed_from_u64(1))
        .unwrap();
    nodes
        .into_iter()
        .map(|node| network.name(node).into())
        .collect()
}

#[test]
fn an_unknown_key_is_an_error_wherever_it_is() {
    let fault = "[[fault]]\nat_s = 1\naction = 'pause'\ntarget = 'm01'\n";
    assert!(Workload::parse(&smoke_with(&format!("{PHASE}{fault}")), Scale::default()).is_ok());
    for text in [
        format!("colour = 1\n{SMOKE}"),
        SMOKE.replace("[wallets]", "[wallets]\ncolour = 1"),
        SMOKE.replace("[traffic]", "[traffic]\ncolour = 1"),
        SMOKE.replace("hot = 5", "colour = 5"),
        SMOKE.replace("overspend", "colour"),
        smoke_with(&format!("{PHASE}colour = 1")),
        smoke_with(&format!("{PHASE}traffic.colour = 1")),
        smoke_with(&format!("{PHASE}{fault}colour = 1")),
    ] {
        let error = format!(
            "{:#}",
            Workload::parse(&text, Scale::default()).unwrap_err()
        );
        assert!(error.contains("colour"), "{error}");
    }
}

#[test]
fn a_phase_replaces_whole_keys_of_the_traffic_and_keeps_the_rest() {
    let text = smoke_with(&format!(
        "{PHASE}traffic.senders = {{ zipf = 2.0 }}\n{PHASE}"
    ));
    let phases = Workload::parse(&text, Scale::default()).unwrap().phases;
    let seen = |phase: usize| {
        (
            phases[phase].traffic.senders.hot,
            phases[phase].traffic.duplicate,
        )
    };
    assert_eq!([seen(0), seen(1)], [(0, 0.02), (5, 0.02)]);
}

#[test]
fn scaling_leaves_bounds_and_timers_alone() {
    let more = "p99_s = 5\nmin_rate = 50\nburst = { every_s = 4, for_s = 2, rate = 300 }\n\
        [[fault]]\nat_s = 4\nfor_s = 2\naction = 'kill'\ntarget = 'm01'\ndisk = 'old'\ndisk_age_s = 2\ncatch_up_s = 9";
    let scale = Scale {
        rate: 2.0,
        wallets: 0.1,
        time: 0.5,
    };
    let Workload {
        wallets,
        phases,
        faults,
        ..
    } = Workload::parse(&smoke_with(&format!("{PHASE}{more}")), scale).unwrap();
    let (phase, fault) = (&phases[0], &faults[0]);
    assert_eq!((wallets.count, wallets.businesses), (1_000, 10));
    assert_eq!(
        (
            phase.duration_s,
            phase.min_rate,
            phase.p99_s,
            phase.traffic.retry_s
        ),
        (5.0, Some(100.0), Some(5.0), 5.0)
    );
    assert_eq!(
        [0.5, 1.5, 2.5].map(|into_s| phase.rate_at(into_s)),
        [600.0, 200.0, 600.0]
    );
    assert_eq!(
        (fault.at_s, fault.for_s, fault.catch_up_s),
        (2.0, Some(1.0), Some(9.0))
    );
    assert_eq!(fault.action, Action::Kill(DiskFate::Old { age_s: 1.0 }));
}

#[test]
fn names_that_a_smaller_network_lacks_wrap_around() {
    assert_eq!(selected_in_small("'m11'"), ["m04-1"]);
    assert_eq!(selected_in_small("'m18'"), ["m09-1"]);
    assert_eq!(
        selected_in_small("['m02-5', 'm03-3', 'watchers']"),
        ["m01-w1", "m02-2", "m03-1"]
    );
}

#[test]
fn picks_shrink_with_the_tier_but_never_to_nothing() {
    assert_eq!(
        selected_in_small("{ from = 'top', validators = 4 }").len(),
        2
    );
    assert_eq!(selected_in_small("{ from = 'outer', firms = 2 }").len(), 1);
    assert_eq!(
        selected_in_small("{ from = 'all', validators = 14 }").len(),
        3
    );
}
