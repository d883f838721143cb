use super::sound_run::{Run, WORKLOAD};
use crate::gateways::script::Order;
use crate::workload::OrderKind::{Exchange, Payout, Remittance, Within};
use crate::workload::{Scale, Workload};

#[test]
fn kinds_firms_and_merchants_get_their_shares() {
    let script = Run::sound("").script;
    let share =
        |is_it: fn(&Order) -> bool| script.iter().filter(|it| is_it(it)).count() as f64 / 12_000.0;
    for (found, expected) in [
        (share(|_| true), 1.0),
        (share(|it| it.kind == Remittance), 0.3),
        (share(|it| it.kind == Payout), 0.1),
        (share(|it| it.payout_rows == 5), 0.02),
        (share(|it| it.payer.firm == 1), 0.095),
        (
            share(|it| it.kind == Within && it.payee.firm == 0 && it.payee.number >= 38),
            0.4 * 0.9 * 0.525,
        ),
    ] {
        assert!(
            (found / expected - 1.0).abs() < 0.1,
            "{found}, not {expected}"
        );
    }
    assert_eq!(
        share(|it| it.payer == it.payee || it.payer.number >= 20),
        0.0
    );
    assert_eq!(
        share(|it| [Remittance, Exchange].contains(&it.kind) && it.payer.firm == it.payee.firm),
        0.0
    );
}

#[test]
fn a_setting_that_would_have_no_effect_is_an_error() {
    let fault = "[[gateways.fault]]\nat_s = 5\nfor_s = 1\nfirm = 'm02'\naction = 'failover'\n";
    for (text, named) in [
        (
            format!("{WORKLOAD}traffic.double_spend = 0.1"),
            "double_spend",
        ),
        (format!("{WORKLOAD}min_rate = 1"), "min_rate"),
        (format!("{WORKLOAD}{fault}delay_ms = 1"), "delay_ms"),
        (format!("{WORKLOAD}{fault}lost_s = 6"), "lost_s"),
        (format!("{WORKLOAD}{fault}{fault}"), "one standby"),
        (format!("{WORKLOAD}{}", fault.replace("m02", "m09")), "m09"),
        (
            format!("{WORKLOAD}{}", fault.replace('5', "600")),
            "outlasts",
        ),
        (
            format!("{}traffic.orders.within = 1", crate::fixtures::SMOKE),
            "orders",
        ),
    ] {
        let error = format!(
            "{:#}",
            Workload::parse(&text, Scale::default()).unwrap_err()
        );
        assert!(error.contains(named), "{error}");
    }
}

#[test]
fn the_schemes_workloads_are_sound() {
    for text in [
        include_str!("../../../../../workloads/scheme.toml"),
        include_str!("../../../../../workloads/scheme-faults.toml"),
        include_str!("../../../../../workloads/scheme-rail.toml"),
    ] {
        Workload::parse(text, Scale::default()).unwrap();
    }
}
