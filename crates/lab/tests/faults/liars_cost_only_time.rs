use crate::run::Run;

/// Two top-tier firms lie, which is as many as the small network can take. Meanwhile an honest node loses its disk,
/// so it has to find its way back among them.
fn two_firms_lie(mode: &str) {
    let lie =
        format!("at_s = 4, for_s = 16, action = 'lie', mode = '{mode}', target = ['m01', 'm02']");
    let run = Run::passes(&[
        &lie,
        "at_s = 7, for_s = 1, catch_up_s = 30, action = 'kill', disk = 'empty', target = 'm10'",
    ]);
    assert!(run.last_life("m02-1").contains("lie: Some"));
    assert!(run.confirmed_within(5.0..20.0) > 0);
}

#[test]
fn who_tell_each_peer_a_different_vote() {
    two_firms_lie("equivocate");
}

#[test]
fn who_propose_what_they_never_supply() {
    two_firms_lie("withhold");
}

#[test]
fn who_propose_bad_payments() {
    two_firms_lie("invalid");
}

#[test]
fn who_serve_altered_history() {
    two_firms_lie("bad_history");
}

#[test]
fn who_flood_with_stale_and_far_future_statements() {
    two_firms_lie("flood");
}

/// It restarts within a ledger of its last flood, so its peers may still show it what it signed for far-future slots.
/// Then two other firms go down, and the network needs its vote.
#[test]
fn who_flooded_and_were_mended_vote_again() {
    let run = Run::passes(&[
        "at_s = 2, for_s = 4, action = 'lie', mode = 'flood', target = 'm03'",
        "at_s = 7, for_s = 0, catch_up_s = 30, action = 'kill', target = 'm03'",
        "at_s = 16, action = 'kill', target = ['m04', 'm05']",
    ]);
    assert!(
        run.last_life("m01-1")
            .contains("signed for a slot that no ledger is near")
    );
    assert!(run.confirmed_within(16.5..22.0) > 0);
}
