//! A certificate comes from anyone, so nothing about it is taken on trust.

use trellis_scp::{Claim, Progress, Signed};

use crate::bench::*;
use crate::fuzzer::BAD;

#[test]
fn a_certificate_needs_the_good_signatures_of_a_quorum_on_one_claim() {
    let vote = |node| signed(node, commit(1, X));
    let forged = Signed {
        signature: BAD,
        ..vote(3)
    };
    let others = [commit(1, Y), commit(2, X), prepare(1, X), request(2, 1)];
    let others = others.map(|it| signed(3, it));
    for third in [forged, vote(2), vote(4), vote(u16::MAX)]
        .into_iter()
        .chain(others)
    {
        let mut node = Bench::new();
        node.show([vote(1), vote(2), third].into_iter().collect());
        assert_eq!(node.slot.progress(), Progress::default(), "{third:?}");
    }
}

#[test]
fn a_vote_with_a_bad_signature_never_gets_into_a_certificate() {
    let mut node = Bench::new();
    let forged = Signed {
        signature: BAD,
        ..signed(3, prepare(1, X))
    };
    node.slot.receive(forged, false);
    assert_eq!(node.hear(&[1], prepare(1, X)), [prepare(1, X)]);
    assert_eq!(node.hear(&[2], prepare(1, X)), [commit(1, X)]);
    let prepared = certificate(&[0, 1, 2], prepare(1, X));
    assert_eq!(node.slot.saved().certificates, [prepared]);
}

#[test]
fn requests_prove_their_lowest_round_and_their_highest_lock() {
    let requests = [request(3, 0), request(5, 2), request(4, 1)];
    let requests = (1..).zip(requests).map(|(node, it)| signed(node, it));
    let (round, locked_in) = (3, 2);
    let claim = trellis_scp::Certificate::from_iter(requests).claim();
    assert_eq!(claim, Some(Claim::Requested { round, locked_in }));
}

#[test]
fn one_peers_certificates_bring_a_node_up_to_its_round() {
    let (mut ahead, mut behind) = (Bench::new(), Bench::new());
    ahead.hear(&[1, 2, 3], request(7, 0));
    ahead.restart();
    for certificate in ahead.slot.saved().certificates {
        assert!(behind.slot.progress().lacks(certificate.claim().unwrap()));
        behind.show(certificate);
    }
    assert_eq!(behind.slot.round(), 7);
}
