//! Early seals count like seals toward a quorum, and toward nothing else.

use trellis_ledger::trust::Follower;
use trellis_ledger::*;

use crate::world::*;

const QUORUM: [&str; 4] = ["north-1", "north-2", "east-1", "south-1"];

fn header() -> Header {
    let first = State::at_genesis(&World::new().genesis).tip().clone();
    Header {
        sequence: 1,
        parent: first.hash(),
        ..first
    }
}

fn seals(header: &Header, names: &[&str]) -> Vec<Seal> {
    let network = World::new().network;
    Vec::from_iter(
        names
            .iter()
            .map(|it| Seal::sign(&network, &key(it), header)),
    )
}

fn early(header: &Header, names: &[&str]) -> Vec<EarlySeal> {
    let network = World::new().network;
    Vec::from_iter(
        names
            .iter()
            .map(|it| EarlySeal::sign(&network, &key(it), header)),
    )
}

fn proves(header: &Header, seals: &[Seal], early: &[EarlySeal]) -> bool {
    let reader = Follower::from_genesis(&World::new().genesis, "north");
    (reader.roster).proves_early(&reader.network, "north", header, seals, early)
}

#[test]
fn any_mix_of_the_two_kinds_makes_a_quorum_and_one_signer_less_does_not() {
    let header = header();
    for place in 0..QUORUM.len() {
        let (sealers, rest) = QUORUM.split_at(place);
        let seals = seals(&header, sealers);
        assert!(proves(&header, &seals, &early(&header, rest)));
        let twice = [early(&header, &rest[1..]), early(&header, sealers)].concat();
        assert!(!proves(&header, &seals, &twice));
    }
}

#[test]
fn a_bad_signature_does_not_count_and_spoils_no_other() {
    let header = header();
    let mut all = early(&header, &[&QUORUM[..], &["west-1"]].concat());
    all[2].signature = all[0].signature;
    assert!(proves(&header, &[], &all));
    assert!(!proves(&header, &[], &all[..4]));
}

#[test]
fn they_prove_no_other_results_of_the_same_value() {
    let forged = Header {
        results: Hash([1; 32]),
        ..header()
    };
    assert!(!proves(&forged, &[], &early(&header(), &VALIDATORS)));
}

#[test]
fn they_prove_no_change_of_the_map() {
    let change = Header {
        trust_map: Hash([1; 32]),
        ..header()
    };
    assert!(!proves(&change, &[], &early(&change, &VALIDATORS)));
}

#[test]
fn none_passes_for_a_seal() {
    let (header, network) = (header(), World::new().network);
    for EarlySeal { signer, signature } in early(&header, &VALIDATORS) {
        assert!(!Seal { signer, signature }.is_for(&network, &header));
    }
}
