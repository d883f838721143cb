//! One scenario for each rule, and for each way in which it could be abused.

use std::sync::Arc;

use trellis_quorum::{Fbas, NodeId, NodeSet};
use trellis_scp::Statement::{Accept, Attest};
use trellis_scp::{Audience, Host, Output, Signature, Signed, Statement, Validity, Value};

use crate::bench::*;
use crate::fuzzer::{GOOD, bit};

#[test]
fn a_good_slot_takes_three_statements() {
    let mut node = Bench::new();
    assert_eq!(node.hear(&[1], prepare(1, X)), [prepare(1, X)]);
    assert_eq!(node.hear(&[2], prepare(1, X)), [commit(1, X)]);
    assert_eq!(node.hear(&[1, 2], commit(1, X)), [Accept(X)]);
    node.hear(&[1], Accept(X));
    assert_eq!(node.slot.externalized(), None);
    node.hear(&[2], Accept(X));
    assert_eq!(node.slot.externalized(), Some(X));
}

#[test]
fn a_value_is_attested_once_and_only_if_it_is_both_accepted_and_worked_out() {
    let mut node = Bench::new();
    node.bodies.foreseen = bit(Y);
    assert_eq!(node.hear(&[1, 2], Attest(Y)), []);
    assert_eq!(node.hear(&[1, 2], Accept(X)), [Accept(X)]);
    assert_eq!(node.slot.externalized(), Some(X));
    node.bodies.foreseen |= bit(X);
    assert_eq!(node.advance(), [Attest(X)]);
    assert_eq!(node.restart(), []);
}

/// Node 0 is locked on X since round 1, and node 1 since round `locked_in`. Nodes 2 and 3 block it, and are no quorum.
#[test]
fn a_blocking_sets_earlier_votes_get_a_value_past_older_locks_only() {
    let votes = |signers: &[u16], locked_in| {
        let mut node = Bench::locked();
        node.hear(&[1], request(3, locked_in));
        node.hear(&[2, 3], request(3, 2));
        node.show(certificate(&[1, 2, 3], request(3, 2)));
        node.show(certificate(signers, prepare(2, Y)));
        node.hear(&[3], prepare(3, Y)).contains(&prepare(3, Y))
    };
    assert!(votes(&[2, 3], 1));
    assert!(!votes(&[2, 3], 2), "that lock may be on a committed value");
    assert!(!votes(&[3], 1), "one node may be lying");
}

#[test]
fn a_pledge_counts_as_an_acceptance_toward_a_quorum_but_convinces_nobody() {
    let mut node = Bench::new();
    (1..3).for_each(|peer| node.slot.receive_pledge(NodeId(peer), X));
    node.slot.receive_pledge(NodeId(3), Y);
    assert_eq!(node.advance(), []);
    let said = node.show(certificate(&[1, 2, 3], commit(1, X)));
    assert_eq!((said, node.slot.externalized()), (vec![Accept(X)], Some(X)));
}

#[test]
fn a_node_that_has_pledged_a_value_accepts_no_other() {
    let mut node = Bench::new();
    node.slot.bind_to(X);
    assert_eq!(node.hear(&[1, 2, 3], Accept(Y)), []);
    assert_eq!(node.show(certificate(&[1, 2, 3], commit(1, Y))), []);
    assert_eq!(node.slot.accepted(), None);
}

/// Fails the test where a node would sign without end.
struct Mute;

impl Host for Mute {
    fn sign(&mut self, statement: Statement) -> Signature {
        panic!("it signed {statement:?}")
    }

    fn verify(&mut self, statements: &[Signed]) -> Vec<bool> {
        vec![true; statements.len()]
    }

    fn validity(&self, _: Value) -> Validity {
        Validity::Valid
    }

    fn must_attest(&self, _: Value) -> bool {
        false
    }
}

#[test]
fn a_node_whose_pledge_rules_out_the_certified_value_passes_the_certificate_on_and_rests() {
    let mut node = Bench::new();
    node.slot.bind_to(X);
    node.show(certificate(&[1, 2, 3], commit(1, Y)));
    let sent = node.slot.advance(1_000_000, &TIMING, &mut Mute);
    assert!(matches!(sent[..], [Output::Certificate(..)]));
    assert_eq!(node.slot.deadline(&TIMING), None);
}

/// A liar can pledge anew on each new link, and every value would take memory.
#[test]
fn only_a_peers_first_pledge_in_a_slot_counts() {
    let mut node = Bench::new();
    for value in [Y, X] {
        (1..3).for_each(|peer| node.slot.receive_pledge(NodeId(peer), value));
    }
    node.show(certificate(&[1, 2, 3], commit(1, X)));
    assert_eq!(node.slot.externalized(), None);
}

#[test]
fn a_node_prepares_only_its_leaders_value_and_only_one_in_a_round() {
    let mut node = Bench::new();
    assert_eq!(node.hear(&[2, 3], prepare(1, Y)), []);
    assert_eq!(node.hear(&[1], prepare(1, X)), [prepare(1, X)]);
    node.restart();
    assert_eq!(node.hear(&[1], prepare(1, Y)), []);
}

#[test]
fn a_node_prepares_no_value_without_its_body() {
    let mut node = Bench::new();
    node.bodies.held = 0;
    assert_eq!(node.hear(&[1], prepare(1, X)), []);
    assert_eq!(node.slot.wanted(), [X]);
    node.bodies.held = u32::MAX;
    assert_eq!(node.advance(), [prepare(1, X)]);
}

#[test]
fn the_clock_bars_a_new_value_but_not_one_that_a_quorum_prepared() {
    let mut node = Bench::new();
    node.bodies.timely = 0;
    assert_eq!(node.hear(&[1], prepare(1, X)), []);
    node.show(certificate(&[1, 2, 3], request(2, 0)));
    assert_eq!(node.hear(&[2], prepare(2, X)), []);
    let prepared = certificate(&[1, 2, 3], prepare(1, X));
    assert_eq!(node.show(prepared), [prepare(2, X)]);
}

#[test]
fn a_later_round_needs_a_value_prepared_since_the_highest_lock() {
    let mut node = Bench::new();
    node.show(certificate(&[1, 2, 3], request(3, 2)));
    node.show(certificate(&[1, 2, 3], prepare(1, Y)));
    node.show(certificate(&[1, 2, 3], prepare(2, X)));
    assert_eq!(node.hear(&[3], prepare(3, Y)), []);
    node.slot.propose(Y);
    let said = node.show(certificate(&[1, 2, 3], request(4, 2)));
    assert_eq!(said, [request(4, 0), prepare(4, X)]);
}

#[test]
fn the_votes_of_a_blocking_set_stand_in_for_a_certificate_but_not_for_the_body_or_the_clock() {
    for (held, timely) in [(u32::MAX, u32::MAX), (0, u32::MAX), (u32::MAX, 0)] {
        let mut node = Bench::new();
        (node.bodies.held, node.bodies.timely) = (held, timely);
        node.show(certificate(&[1, 2, 3], request(3, 2)));
        assert_eq!(node.hear(&[3], prepare(3, X)), []);
        assert_eq!(node.hear(&[1], prepare(2, X)), []);
        let said = node.hear(&[2], prepare(3, X));
        assert_eq!(said.contains(&prepare(3, X)), held & timely != 0);
    }
}

#[test]
fn a_waiting_node_skips_past_the_locks_of_a_blocking_set_but_no_further_than_all_of_it() {
    let mut node = Bench::new();
    assert_eq!(node.wait(), [request(2, 0)]);
    assert_eq!(node.hear(&[1], request(900, 899)), []);
    assert_eq!(node.hear(&[2], request(6, 5)), [request(6, 0)]);
}

/// Node 0 of seven that each need five. It takes three to block it.
fn one_of_seven() -> Bench {
    Bench::in_federation(federation(vec![needs(5, 0..7); 7], 1))
}

#[test]
fn a_few_votes_stand_in_for_a_certificate_only_if_the_rest_of_a_quorum_has_no_lock_against_them() {
    for (theirs, is_prepared, votes) in [
        (request(3, 0), false, true),
        (request(2, 0), false, false),
        (request(3, 1), false, false),
        (request(3, 1), true, true),
        (request(3, 2), true, false),
    ] {
        let mut node = one_of_seven();
        let value = if is_prepared { X } else { Y };
        node.show(certificate(&[1, 2, 3, 4, 5], request(3, 2)));
        node.show(certificate(&[1, 2, 3, 4, 5], prepare(1, value)));
        node.hear(&[1], request(3, 0));
        node.hear(&[5], theirs);
        assert_eq!(node.hear(&[3], prepare(3, X)), []);
        assert_eq!(node.hear(&[4], prepare(3, X)) == [prepare(3, X)], votes);
    }
}

#[test]
fn a_few_later_locks_keep_no_quorum_out_of_the_next_round_and_justify_nothing_there() {
    let mut node = one_of_seven();
    assert_eq!(node.wait(), [request(2, 0)]);
    node.hear(&[1, 2], request(2, 0));
    assert_eq!(node.hear(&[3, 4], request(900, 899)), []);
    assert_eq!(node.slot.round(), 2);
    assert_eq!(node.hear(&[2], prepare(2, X)), []);
    assert_eq!(node.wait(), [request(3, 0)]);
    assert_eq!(node.wait(), []);
}

#[test]
fn a_lock_gives_way_to_a_quorum_that_has_none() {
    let mut node = Bench::locked();
    assert_eq!(node.hear(&[1, 2, 3], request(2, 0)), [request(2, 1)]);
    assert_eq!(node.hear(&[2], prepare(2, Y)), [prepare(2, Y)]);
}

#[test]
fn a_lock_and_its_certificate_outlive_a_restart() {
    let mut node = Bench::locked();
    node.restart();
    assert_eq!(node.wait(), [request(2, 1)]);
    let leader = Audience::Only(NodeSet::EMPTY.with(NodeId(2)));
    let proof = Output::Certificate(leader, certificate(&[0, 1, 2], prepare(1, X)));
    assert_eq!(node.certificates_sent, [proof]);
}

#[test]
fn a_node_that_remembers_only_its_lock_does_not_request_that_round() {
    let mut node = Bench::new();
    node.journal.statements.push((commit(4, X), GOOD));
    node.restart();
    let prepared = certificate(&[1, 2, 3], prepare(4, X));
    assert_eq!(node.show(prepared), []);
    assert_eq!(node.wait(), [request(5, 4)]);
}

#[test]
fn a_lock_that_a_liar_invents_does_not_hold_up_the_leader() {
    let mut node = Bench::new();
    node.slot.propose(X);
    node.hear(&[1], request(4, 3));
    assert_eq!(
        node.hear(&[2, 3], request(4, 0)),
        [request(4, 0), prepare(4, X)]
    );
}

#[test]
fn a_node_votes_in_no_round_that_it_has_left_but_takes_its_result() {
    let mut node = Bench::new();
    assert_eq!(node.wait(), [request(2, 0)]);
    node.restart();
    assert_eq!(node.hear(&[1, 2, 3], prepare(1, X)), []);
    assert_eq!(node.hear(&[1, 2, 3], commit(1, X)), [Accept(X)]);
}

#[test]
fn a_node_gets_no_more_than_one_round_ahead_of_a_quorum() {
    let mut node = Bench::new();
    assert_eq!(node.wait(), [request(2, 0)]);
    assert_eq!(node.wait(), []);
    node.hear(&[1, 2], request(2, 0));
    assert_eq!(node.wait(), [request(3, 0)]);
}

#[test]
fn a_node_joins_a_blocking_sets_request_but_not_one_liars() {
    let mut node = Bench::new();
    assert_eq!(node.hear(&[1], request(2, 0)), []);
    assert_eq!(node.hear(&[2], request(2, 0)), [request(2, 0)]);
}

#[test]
fn one_lie_about_a_distant_round_does_not_end_every_round_before_it() {
    let mut node = Bench::new();
    assert_eq!(node.hear(&[1, 2], request(1_000, 0)), []);
}

#[test]
fn not_even_a_quorum_of_liars_can_make_the_round_overflow() {
    let mut node = Bench::new();
    node.show(certificate(&[1, 2, 3], request(u32::MAX, 0)));
    assert_eq!(node.wait(), []);
}

#[test]
fn a_node_accepts_one_value_whatever_it_is_shown() {
    let mut node = Bench::new();
    assert_eq!(node.hear(&[1, 2], Accept(X)), [Accept(X)]);
    node.restart();
    assert_eq!(node.show(certificate(&[1, 2, 3], commit(2, Y))), []);
    assert_eq!(node.see_seals(&[1, 2, 3], Y), []);
    assert_eq!(node.slot.externalized(), None);
}

#[test]
fn a_node_that_stops_voting_passes_on_its_commit_certificate() {
    let (mut node, committed) = (Bench::new(), certificate(&[1, 2, 3], commit(1, X)));
    node.show(committed.clone());
    node.hear(&[1], Accept(X));
    assert_eq!(node.wait(), []);
    let unaware = Audience::Only([2, 3].map(NodeId).into_iter().collect());
    assert_eq!(
        node.certificates_sent,
        [Output::Certificate(unaware, committed)]
    );
}

#[test]
fn a_node_that_accepts_without_a_certificate_goes_on_voting() {
    let mut node = Bench::in_federation(federation(vec![needs(4, 0..5); 5], 1));
    assert_eq!(node.hear(&[1, 2], Accept(X)), [Accept(X)]);
    assert_eq!(node.wait(), [request(2, 0)]);
}

#[test]
fn a_liar_that_blocks_a_node_cannot_make_it_accept_or_leave_its_round() {
    let mut node = Bench::in_federation(federation(vec![needs(4, 0..4); 4], 1));
    assert_eq!(node.hear(&[1], Accept(Y)), []);
    assert_eq!(node.hear(&[1], request(2, 0)), []);
    assert_eq!(node.see_seals(&[2, 3], X), [Accept(X)]);
}

#[test]
fn firms_that_a_node_does_not_trust_cannot_make_it_accept() {
    let mut node = Bench::in_federation(federation(vec![needs(3, 0..4); 7], 1));
    assert_eq!(node.see_seals(&[4, 5, 6], Y), []);
}

/// If it accepted, it could close the slot with no proof for a quorum that needs it, and those two could then die.
#[test]
fn a_slice_that_does_not_block_a_node_cannot_make_it_accept() {
    let mut sets = vec![needs(4, 1..6); 6];
    sets[0] = needs(2, 1..6);
    let mut node = Bench::in_federation(federation(sets, 1));
    assert_eq!(node.hear(&[1, 2], Accept(X)), []);
}

#[test]
fn a_quorums_seals_convince_a_node_that_they_do_not_block() {
    let mut sets = vec![needs(3, 3..7); 7];
    sets[..2].fill(needs(3, 0..4));
    let mut node = Bench::in_federation(federation(sets, 1));
    assert_eq!(node.see_seals(&[3, 4], X), []);
    assert_eq!(node.see_seals(&[5], X), [Accept(X)]);
}

#[test]
fn a_seal_stands_for_its_signers_quorum_only_if_a_quorum_has_sealed_or_committed() {
    let mut sets = vec![needs(4, 1..6); 6];
    sets[0] = needs(1, 1..2);
    let mut node = Bench::in_federation(federation(sets.clone(), 1));
    assert_eq!(node.see_seals(&[1, 2, 3], X), [Accept(X)]);
    assert_eq!(node.slot.externalized(), None);
    node.see_seals(&[4], X);
    assert_eq!(node.slot.externalized(), Some(X));

    // The certificate shows that no restart decided it. The sealers must still be more than may lie.
    let mut node = Bench::in_federation(federation(sets, 1));
    node.show(certificate(&[1, 2, 3, 4], commit(1, X)));
    node.see_seals(&[1], X);
    assert_eq!(node.slot.externalized(), None);
    node.see_seals(&[2], X);
    assert_eq!(node.slot.externalized(), Some(X));
}

#[test]
fn a_node_outside_the_core_only_accepts_and_waits_for_its_own_quorum() {
    let mut sets = vec![needs(3, 1..5); 6];
    sets[0] = needs(2, 4..6);
    let mut node = Bench::in_federation(federation(sets, 1));
    assert_eq!(node.hear(&[1, 2, 3], prepare(1, X)), []);
    assert_eq!(node.wait(), []);
    assert_eq!(node.hear(&[1, 2, 3], commit(1, X)), [Accept(X)]);
    node.hear(&[1, 2, 3, 4], Accept(X));
    assert_eq!(node.slot.externalized(), None);
    node.hear(&[5], Accept(X));
    assert_eq!(node.slot.externalized(), Some(X));
}

#[test]
fn a_node_that_may_not_sign_follows_without_counting_itself() {
    let mut node = Bench::new();
    node.config.may_sign = false;
    node.restart();
    for statement in [prepare(1, X), commit(1, X)] {
        assert_eq!(node.hear(&[1, 2, 3], statement), []);
    }
    node.hear(&[1, 2], Accept(X));
    assert_eq!(node.slot.externalized(), None);
    node.hear(&[3], Accept(X));
    assert_eq!(node.slot.externalized(), Some(X));
}

#[test]
fn the_survivors_of_a_restart_honour_an_old_quorums_certificate() {
    let survivors = needs(3, 0..3);
    let either = trellis_quorum::QuorumSet::nested(1, vec![survivors.clone(), needs(4, 0..5)]);
    let slices = Arc::new(Fbas::new(vec![survivors; 5]));
    let widened = Arc::new(Fbas::new(vec![either.clone(); 5]));
    let mut node = Bench::in_federation(federation(vec![either; 5], 1).restarting(widened, slices));
    node.show(certificate(&[0, 1, 2], request(2, 1)));
    assert_eq!(node.hear(&[2], prepare(2, X)), []);
    let prepared = certificate(&[1, 2, 3, 4], prepare(1, X));
    assert_eq!(node.show(prepared), [prepare(2, X)]);
}

/// Node 0 of five that each need four, of which the first three have a restart under way.
fn a_survivor() -> Bench {
    let survivors = needs(3, 0..3);
    let either = trellis_quorum::QuorumSet::nested(1, vec![survivors.clone(), needs(4, 0..5)]);
    let slices = Arc::new(Fbas::new(vec![survivors; 5]));
    let widened = Arc::new(Fbas::new(vec![either.clone(); 5]));
    Bench::in_federation(federation(vec![either; 5], 1).restarting(widened, slices))
}

#[test]
fn a_survivor_with_a_commit_certificate_goes_on_voting_and_reports_its_lock() {
    let mut node = a_survivor();
    node.hear(&[1, 2], prepare(1, X));
    assert_eq!(node.hear(&[1, 2], commit(1, X)), [Accept(X)]);
    node.restart();
    assert_eq!(node.wait(), [request(2, 1)]);
    node.hear(&[2, 3, 4], request(2, 1));
    assert_eq!(node.hear(&[2], prepare(2, X)), [prepare(2, X)]);
}

#[test]
fn it_does_not_if_it_may_only_accept_or_has_kept_no_certificate_of_its_lock() {
    let committed = certificate(&[0, 1, 2], commit(1, X));
    let mut node = a_survivor();
    node.slot
        .receive_certificate(committed.clone(), &mut node.bodies);
    node.slot.only_accept();
    assert_eq!(node.hear(&[1], prepare(1, X)), [Accept(X)]);
    assert_eq!(node.wait(), []);

    let mut node = a_survivor();
    node.journal.statements = vec![(commit(1, X), GOOD), (Accept(X), GOOD)];
    node.journal.certificates = vec![committed];
    assert_eq!((node.restart(), node.wait()), (vec![], vec![]));
}
