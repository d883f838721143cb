use trellis_ledger::{Header, Seal};

use super::{Received, Seals};
use crate::test_node::{ME, PEERS, TestNode, key, secret};

/// A node that has closed one ledger.
struct Collector {
    node: TestNode,
    seals: Seals,
    header: Header,
}

impl Collector {
    fn new() -> Collector {
        let mut node = TestNode::new();
        let header = node.close(Vec::new()).header.clone();
        Collector {
            seals: Seals::new(&node.view()),
            node,
            header,
        }
    }

    fn seal(&self, signer: &str, header: &Header) -> Seal {
        Seal::sign(&self.node.network(), &secret(signer), header)
    }

    fn receive(&mut self, from: &str, header: &Header, seal: Seal) -> Received {
        self.seals.receive(
            &mut self.node.cx(),
            &key(from),
            header,
            header.hash(),
            &seal,
        )
    }

    /// Whether the seals for a receipt include `signer`'s.
    fn offers(&self, signer: &str) -> bool {
        let seals = self.seals.on_our_ledger(&self.node.view(), 1).unwrap();
        seals.iter().any(|seal| seal.signer == key(signer))
    }

    fn rival_header(&self) -> Header {
        Header {
            close_time_ms: self.header.close_time_ms + 1,
            ..self.header.clone()
        }
    }
}

#[test]
fn a_relayed_seal_counts_only_if_a_validator_really_signed_it() {
    let mut it = Collector::new();
    let ([signer, relay, ..], header) = (PEERS, it.header.clone());
    let forged = Seal {
        signer: key(signer),
        ..it.seal(relay, &header)
    };
    it.receive(relay, &header, forged);
    it.receive(relay, &header, it.seal("stranger", &header));
    assert!(!it.offers(signer) && !it.offers("stranger"));

    it.receive(relay, &header, it.seal(signer, &header));
    assert!(it.offers(signer));
}

#[test]
fn seals_on_two_headers_of_one_sequence_are_evidence_and_a_repeat_is_not() {
    let mut it = Collector::new();
    let (liar, header, rival) = (PEERS[0], it.header.clone(), it.rival_header());
    let seal = it.seal(liar, &header);
    assert!(matches!(it.receive(liar, &header, seal), Received::New));
    assert!(matches!(it.receive(liar, &header, seal), Received::Ignored));
    let Received::Contradiction(evidence) = it.receive(liar, &rival, it.seal(liar, &rival)) else {
        panic!("the second header went unnoticed");
    };
    assert!(evidence.liar() == key(liar) && evidence.holds(&it.node.network()));
}

#[test]
fn the_seals_on_our_own_header_outlast_a_restart_and_no_others_are_offered() {
    let mut it = Collector::new();
    let ([honest, liar, ..], header, rival) = (PEERS, it.header.clone(), it.rival_header());
    it.receive(honest, &header, it.seal(honest, &header));
    it.receive(liar, &rival, it.seal(liar, &rival));
    assert!(!it.offers(liar));
    it.seals.save(&mut it.node.cx()).unwrap();

    it.node = it.node.restarted();
    it.seals = Seals::new(&it.node.view());
    assert!(it.offers(ME) && it.offers(honest) && !it.offers(liar));
}

/// The reads are of the disk, and votes wait meanwhile.
#[test]
fn a_peer_cannot_have_old_seals_read_on_the_replicas_thread() {
    let Collector {
        mut node, seals, ..
    } = Collector::new();
    (0..500).for_each(|_| drop(node.close(Vec::new())));
    let before = node.seal_reads();
    for sequence in 1..=100 {
        (seals.serve(&mut node.cx(), key(PEERS[0]), sequence)).unwrap();
    }
    let reads = node.seal_reads() - before;
    assert!(reads == 0, "the replica read its log {reads} times");
}
