//! Receipts across changes of the trust map.

use trellis_ledger::trust::{
    Change, Edit, Firm, MapChange, NamedQuorumSet, Node, Role, SealedMap, TrustMap,
};
use trellis_ledger::*;

use crate::world::*;

/// The changes of a network's map, each sealed with the keys that were in use before it.
#[derive(Clone)]
pub struct History {
    pub genesis: Genesis,
    pub map: TrustMap,
    /// The name of every key that was ever given to a validator.
    key_names: Vec<String>,
    pub changes: Vec<MapChange>,
    unsealed: Receipt,
}

impl History {
    fn new() -> History {
        History::of(World::new())
    }

    pub fn of(mut world: World) -> History {
        let payments = world.three_payments();
        let ledger = world.close(&payments[..1]);
        History {
            unsealed: world.receipt(&ledger, &payments[0], &[]),
            map: world.genesis.map.clone(),
            genesis: world.genesis,
            key_names: VALIDATORS.map(String::from).into(),
            changes: Vec::new(),
        }
    }

    /// Seals by all the validators of the latest map.
    pub fn seals(&self, header: &Header) -> Vec<Seal> {
        let validators: Vec<_> = self.map.firms.iter().flat_map(Firm::validators).collect();
        (self.key_names.iter().map(|name| key(name)))
            .filter(|key| validators.iter().any(|node| node.key == key.public()))
            .map(|key| Seal::sign(&self.genesis.hash(), &key, header))
            .collect()
    }

    fn enact(&mut self, firm: &str, change: Change) {
        let sequence = 10 + self.changes.len() as u64;
        let edit = Edit {
            network: self.genesis.hash(),
            firm: firm.into(),
            serial: sequence,
            expiry_ms: EXPIRY_MS,
            follows: None,
            change,
        };
        let map = edit.applied_to(&self.map).unwrap();
        let header = Header {
            sequence,
            trust_map: map.hash(),
            ..self.unsealed.header.clone()
        };
        self.changes.push(MapChange {
            seals: self.seals(&header),
            header,
            edit,
            commits: Vec::new(),
        });
        self.map = map;
    }

    /// The entry of `firm`'s first validator, with a key that was never used.
    fn new_node(&mut self, firm: &str) -> Node {
        let name = format!("key {}", self.key_names.len());
        let node = Node::new(
            firm,
            &format!("{firm}-1"),
            Role::Validator,
            "x:1",
            &key(&name),
        );
        self.key_names.push(name);
        node
    }

    pub fn rotate(&mut self, firm: &str) {
        let node = self.new_node(firm);
        self.enact(firm, Change::PutNode(node));
    }

    /// A reader who has followed every change so far.
    fn reader(&self, firm: &str) -> Verifier {
        let mut verifier = Verifier::new(&self.genesis, firm);
        self.changes
            .iter()
            .for_each(|change| verifier.follow(change).unwrap());
        verifier
    }

    /// A proof that claims ledger `sequence`, sealed with the keys of the latest map.
    pub fn proof(&self, firm: &str, sequence: u64) -> Proof {
        let header = Header {
            sequence,
            ..self.unsealed.header.clone()
        };
        let receipt = Receipt {
            seals: self.seals(&header),
            header,
            ..self.unsealed.clone()
        };
        self.reader(firm).prove(receipt).unwrap()
    }
}

pub struct Case {
    pub what: &'static str,
    pub firm: &'static str,
    /// What the reader has saved.
    pub known: Vec<SealedMap>,
    pub proof: Proof,
    pub valid: bool,
}

pub fn cases() -> Vec<Case> {
    let first = History::new();
    let mut now = first.clone();
    now.rotate("south");
    let after_one = now.clone();
    now.rotate("east");
    let late = Firm {
        name: "late".into(),
        admin: key("late").public(),
        trusts: NamedQuorumSet::of_firms(1, ["east"]),
        nodes: vec![now.new_node("late")],
    };
    let mut admitted = first.clone();
    admitted.enact("west", Change::Admit(late));
    let newest = now.reader("east").maps().to_vec();
    let case = |what, known: &[SealedMap], proof, valid| Case {
        what,
        firm: "east",
        known: known.to_vec(),
        proof,
        valid,
    };
    let altered = |mut proof: Proof, alter: fn(&mut Proof)| {
        alter(&mut proof);
        proof
    };
    let renewed = || now.proof("east", 1);
    vec![
        case(
            "a reader with only the genesis is led to the new keys",
            &[],
            renewed(),
            true,
        ),
        case(
            "but not without the maps",
            &[],
            altered(renewed(), |proof| proof.maps.clear()),
            false,
        ),
        case(
            "nor by a map that too few sealed",
            &[],
            altered(renewed(), |proof| proof.maps[0].seals.truncate(1)),
            false,
        ),
        case(
            "nor by a map that its header does not name",
            &[],
            altered(renewed(), |proof| {
                proof.maps[0].map.firms[0].nodes[0].address = "y:1".into()
            }),
            false,
        ),
        case(
            "one new key leaves enough of the old",
            after_one.reader("east").maps(),
            first.proof("east", 1),
            true,
        ),
        case(
            "retired keys do not count for a later ledger",
            &newest,
            first.proof("east", 1_000),
            false,
        ),
        case(
            "nor for an earlier one",
            &newest,
            first.proof("east", 1),
            false,
        ),
        case(
            "new keys vouch for an earlier ledger",
            &newest,
            altered(renewed(), |proof| proof.maps.clear()),
            true,
        ),
        Case {
            firm: "late",
            ..case(
                "a quorum vouches for a later firm's admission",
                &[],
                admitted.proof("late", 20),
                true,
            )
        },
        Case {
            firm: "late",
            ..case(
                "a later firm's sponsor does not choose who is enough",
                &[],
                altered(admitted.proof("late", 20), |proof| {
                    let not_a_quorum =
                        ["north-1", "south-1", "west-1"].map(|name| key(name).public());
                    proof.maps[0]
                        .seals
                        .retain(|seal| not_a_quorum.contains(&seal.signer));
                }),
                false,
            )
        },
    ]
}

#[test]
fn only_the_keys_of_the_readers_newest_map_count() {
    let genesis = World::new().genesis;
    for case in cases() {
        let verdict = Verifier::resume(&genesis, case.firm, case.known)
            .unwrap()
            .verify(&case.proof);
        assert_eq!(verdict.is_ok(), case.valid, "{}: {verdict:?}", case.what);
    }
}

/// The reader sees the same bytes as in a network that has retired no key, where it must accept them.
#[test]
#[should_panic(expected = "retired keys have forged a receipt")] // Expected to fail: bug 1209.
fn nor_do_retired_keys_count_for_a_reader_that_has_only_the_genesis() {
    let (thief, mut network) = (History::new(), History::new());
    ["north", "east", "south", "west"]
        .iter()
        .for_each(|firm| network.rotate(firm));
    let forged = thief.proof("east", 1_000);
    assert!(network.reader("east").verify(&forged).is_err());
    let verdict = Verifier::new(&World::new().genesis, "east").verify(&forged);
    assert!(verdict.is_err(), "retired keys have forged a receipt");
}

#[test]
fn one_firms_edits_add_nothing_to_a_proof_and_one_map_to_what_a_wallet_keeps() {
    let mut history = History::new();
    for count in 0..50 {
        history.rotate("south");
        history.enact(
            "south",
            Change::RotateAdmin(key(&format!("admin {count}")).public()),
        );
    }
    assert_eq!(history.reader("east").maps().len(), 1);
    assert_eq!(history.proof("east", 1_000).maps, []);
}

#[test]
fn one_map_leads_past_three_rotations_if_no_seal_is_missing() {
    let mut history = History::new();
    for firm in ["south", "east", "west"] {
        history.rotate(firm);
    }
    let proof = history.proof("east", 1);
    assert_eq!(proof.maps.len(), 1);
    assert_eq!(proof.verify(&history.genesis, "east"), Ok(()));
}

#[test]
fn a_proof_leads_from_the_genesis_through_many_generations_of_keys() {
    let mut history = History::new();
    for firm in ["south", "east", "west"].repeat(4) {
        history.rotate(firm);
    }
    let proof = history.proof("east", 1);
    assert!((1..history.changes.len()).contains(&proof.maps.len()));
    assert_eq!(proof.verify(&history.genesis, "east"), Ok(()));
}

#[test]
fn a_reader_keeps_none_of_the_seals_with_which_a_proof_was_padded() {
    let mut history = History::new();
    ["south", "east"]
        .into_iter()
        .for_each(|firm| history.rotate(firm));
    let mut padded = history.proof("east", 1);
    let sealed = &mut padded.maps[0];
    let stranger = Seal::sign(&history.genesis.hash(), &key("stranger"), &sealed.header);
    sealed.seals.extend([stranger, sealed.seals[0]].repeat(100));
    let mut reader = Verifier::new(&history.genesis, "east");
    assert_eq!(reader.verify(&padded), Ok(()));
    assert!(reader.maps()[0].seals.len() <= VALIDATORS.len());
}
