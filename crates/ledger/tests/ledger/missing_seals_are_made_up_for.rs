//! What proves a ledger when some of its seals will never exist. The cases are among the vectors, too.

use trellis_ledger::trust::{
    Follower, Member, NamedQuorumSet, Node, Restart, Restarts, Role, SealedMap,
};
use trellis_ledger::*;

use crate::retired_keys_prove_nothing::{Case, History};
use crate::world::*;

const WINDOW: u32 = 3;
const NORTH: [&str; 2] = ["north-1", "north-2"];
/// South is down, and west votes but never seals.
const VOTERS: [&str; 4] = ["north-1", "north-2", "east-1", "west-1"];
const SEALERS: [&str; 4] = ["north-1", "north-2", "north-3", "east-1"];

pub fn world() -> World {
    World::with_window(WINDOW)
}

fn seals(header: &Header, names: &[&str]) -> Vec<Seal> {
    let network = world().network;
    Vec::from_iter(
        names
            .iter()
            .map(|it| Seal::sign(&network, &key(it), header)),
    )
}

/// It stands for the rest of a value, which no reader sees.
const INNER: Hash = Hash([7; 32]);

fn commit(header: &Header, names: &[&str]) -> Commit {
    let keys = Vec::from_iter(names.iter().map(|it| key(it)));
    Commit {
        inner: Some(INNER),
        ..Commit::sign(&world().network, &keys, header)
    }
}

fn child_of(parent: &Header) -> Header {
    Header {
        sequence: parent.sequence + 1,
        parent: parent.hash(),
        value: parent.hash(),
        ..parent.clone()
    }
}

/// South replaces its key, in a ledger that `sealers` seal and `voters` commit. The receipt is sealed by all who are in the
/// map after that.
fn after_a_new_key(sealers: &[&str], voters: &[&str]) -> Proof {
    let mut history = History::of(world());
    history.rotate("south");
    let mut header = history.changes[0].header.clone();
    header.value = header.value_naming_it(INNER);
    let sealed = SealedMap {
        seals: seals(&header, sealers),
        commits: Vec::from_iter((!voters.is_empty()).then(|| commit(&header, voters))),
        map: history.map.clone(),
        header,
    };
    Proof {
        maps: vec![sealed],
        ..history.proof("east", 20)
    }
}

fn altered(alter: impl FnOnce(&mut SealedMap)) -> Proof {
    let mut proof = after_a_new_key(&SEALERS, &VOTERS);
    alter(&mut proof.maps[0]);
    proof
}

/// The same change, closed without its commit certificate.
fn attested(sealers: &[&str], attesters: &[&str], alter: impl FnOnce(&mut SealedMap)) -> Proof {
    altered(|it| {
        let keys = Vec::from_iter(attesters.iter().map(|it| key(it)));
        it.seals = seals(&it.header, sealers);
        it.commits[0] = Commit {
            inner: Some(INNER),
            ..Commit::sign_in(0, &world().network, &keys, &it.header)
        };
        alter(it);
    })
}

/// What a thief of the sealers' keys can make of the true votes.
fn forged(alter: impl FnOnce(&mut SealedMap)) -> Proof {
    altered(|it| {
        alter(it);
        it.seals = seals(&it.header, &SEALERS);
        it.commits[0].header = it.header.clone();
    })
}

/// Puts an earlier map before the proof's, in which west needs east, and also north-1 or itself.
fn where_west_needs_one_of_two(mut proof: Proof) -> Proof {
    let mut map = world().genesis.map;
    let mut trusts = NamedQuorumSet::of_firms(2, ["east", "west"]);
    trusts.members.push(Member::Validator("north-1".into()));
    map.firms.last_mut().unwrap().trusts = trusts;
    let header = Header {
        sequence: 5,
        trust_map: map.hash(),
        ..proof.maps[0].header.clone()
    };
    let earlier = SealedMap {
        seals: seals(&header, &VALIDATORS),
        commits: Vec::new(),
        header,
        map,
    };
    proof.maps.insert(0, earlier);
    proof
}

/// A receipt whose seals are on the second ledger after its own.
fn sealed_later(alter: impl FnOnce(&mut Proof)) -> Proof {
    let mut proof = History::of(world()).proof("south", 1);
    let next = child_of(&proof.receipt.header);
    proof.later = vec![next.clone(), child_of(&next)];
    proof.receipt.seals = seals(&proof.later[1], &VALIDATORS);
    alter(&mut proof);
    proof
}

pub fn cases() -> Vec<Case> {
    let case = |what, firm, proof, valid| Case {
        what,
        firm,
        known: Vec::new(),
        proof,
        valid,
    };
    let fails = |what, proof| case(what, "south", proof, false);
    let without_north_1 = ["north-2", "north-3", "east-1", "south-1"];
    let with_west = [&without_north_1[..], &["west-1"]].concat();
    vec![
        case(
            "a commit makes up for a withheld seal",
            "south",
            altered(|_| ()),
            true,
        ),
        fails("those seals alone do not", after_a_new_key(&SEALERS, &[])),
        case(
            "a commit needs no seal beside it",
            "south",
            after_a_new_key(&[], &VOTERS),
            true,
        ),
        fails(
            "but it needs a quorum's votes",
            after_a_new_key(&SEALERS, &SEALERS),
        ),
        fails(
            "and seals are no votes",
            after_a_new_key(&["west-1"], &SEALERS),
        ),
        case(
            "a stricter firm takes the votes of all that two of its quorums share",
            "west",
            where_west_needs_one_of_two(after_a_new_key(&[], &without_north_1)),
            true,
        ),
        case(
            "but not votes that lack a validator whom all its quorums share",
            "west",
            after_a_new_key(&[], &without_north_1),
            false,
        ),
        fails(
            "a forged vote spoils a commit",
            altered(|it| it.commits[0].votes[0].serial += 1),
        ),
        fails(
            "so does a vote that is given twice",
            altered(|it| it.commits[0] = commit(&it.header, &[&VOTERS[..], &NORTH].concat())),
        ),
        fails(
            "the commit must be of the header",
            altered(|it| it.commits[0] = commit(&child_of(&it.header), &VOTERS)),
        ),
        fails(
            "and must give its value's inner hash",
            altered(|it| it.commits[0].inner = None),
        ),
        fails(
            "the votes for a value that names no outcome prove no header",
            altered(|it| {
                it.header.value = INNER;
                (it.seals, it.commits[0]) =
                    (seals(&it.header, &SEALERS), commit(&it.header, &VOTERS));
            }),
        ),
        fails(
            "true votes prove no other history before the change",
            forged(|it| it.header.parent = INNER),
        ),
        fails(
            "nor other payments in it",
            forged(|it| it.header.confirmed = INNER),
        ),
        fails(
            "nor another map",
            forged(|it| {
                it.map.firms[0].admin = key("thief").public();
                it.header.trust_map = it.map.hash();
            }),
        ),
        case(
            "a quorum that does not satisfy a firm's set proves no change to it",
            "west",
            after_a_new_key(&without_north_1, &[]),
            false,
        ),
        case(
            "unless the firm's own validators have sealed it too",
            "west",
            after_a_new_key(&with_west, &[]),
            true,
        ),
        case(
            "whose seals do not do without a quorum",
            "west",
            after_a_new_key(&["west-1", "east-1"], &[]),
            false,
        ),
        case(
            "seals on a later header prove a receipt",
            "south",
            sealed_later(|_| ()),
            true,
        ),
        fails(
            "but not across a gap",
            sealed_later(|it| _ = it.later.remove(0)),
        ),
        fails(
            "nor for another ledger's payment",
            sealed_later(|it| it.receipt.header.close_time_ms += 1),
        ),
        case(
            "a quorum's attestations prove a change",
            "south",
            attested(&[], &VOTERS, |_| ()),
            true,
        ),
        case(
            "and attestations count together with seals",
            "south",
            attested(&SEALERS, &["west-1"], |_| ()),
            true,
        ),
        fails(
            "but only if they make a quorum",
            attested(&SEALERS, &SEALERS, |_| ()),
        ),
        fails(
            "to which a forged seal does not help",
            attested(&["west-1"], &SEALERS, |it| it.seals[0].signature.0[0] ^= 1),
        ),
        fails(
            "a vote to commit is no attestation",
            altered(|it| it.commits[0].round = 0),
        ),
        fails(
            "true attestations prove no other header",
            attested(&[], &VOTERS, |it| {
                it.header.confirmed = INNER;
                it.seals = seals(&it.header, &SEALERS);
                it.commits[0].header = it.header.clone();
            }),
        ),
    ]
}

#[test]
fn missing_seals_are_made_up_for_only_by_as_good_a_proof() {
    for case in cases() {
        let verdict = case.proof.verify(&world().genesis, case.firm);
        assert_eq!(verdict.is_ok(), case.valid, "{}: {verdict:?}", case.what);
    }
}

#[test]
fn a_reader_keeps_none_of_the_commits_with_which_a_proof_was_padded() {
    let kept = |proof: Proof| {
        let mut reader = Verifier::new(&world().genesis, "south");
        reader.verify(&proof).unwrap();
        reader.maps()[0].commits.len()
    };
    assert_eq!(kept(after_a_new_key(&VALIDATORS, &VOTERS)), 0);
    let padded = altered(|it| it.commits.insert(0, it.commits[0].clone()));
    assert_eq!(kept(padded), 1);
}

/// Every quorum has north and two other firms. North and east restart without a proof, since they and the quorum of north,
/// south and west have only north in common. One liar is within the margin, and must not lead a reader astray.
#[test]
fn an_unproved_restart_lets_no_single_firm_vouch_for_a_map() {
    let mut genesis = world().genesis;
    let others = NamedQuorumSet::of_firms(2, ["east", "south", "west"]);
    for firm in &mut genesis.map.firms {
        firm.trusts = NamedQuorumSet {
            need: 2,
            members: vec![Member::Firm("north".into()), Member::Group(others.clone())],
        };
    }
    let mut reader = Follower {
        network: world().network,
        ..Follower::from_genesis(&genesis, "east")
    };
    let names = |names: [&str; 2]| names.map(String::from).into();
    let (survivors, gone) = (names(["north", "east"]), names(["south", "west"]));
    let restart = Restart::propose(&reader.roster, 1, survivors, gone, &|| true);
    reader.restarts = Restarts::new(vec![restart.into_edit(reader.network, 1, None).unsigned()]);

    let (north, survivors) = (&SEALERS[..3], &SEALERS);
    let is_taken = |proof: Proof| {
        let sealed = &proof.maps[0];
        reader.is_proved(&sealed.header, &sealed.seals, &sealed.commits)
    };
    let mut by_north = after_a_new_key(north, survivors);
    let sealed = &mut by_north.maps[0];
    sealed.header.trust_map = INNER;
    (sealed.seals, sealed.commits[0].header) =
        (seals(&sealed.header, north), sealed.header.clone());
    assert!(is_taken(after_a_new_key(survivors, survivors)));
    assert!(!is_taken(by_north) && !is_taken(after_a_new_key(north, north)));
}

/// The votes are true ones, which any member has seen. The thief has the retired keys of north and east, which are no quorum.
#[test]
fn retired_keys_that_are_no_quorum_lead_no_reader_to_a_false_map() {
    let forged = altered(|it| {
        let thief = Node::new("west", "west-1", Role::Validator, "x:1", &key("thief"));
        it.map.firms.last_mut().unwrap().nodes = vec![thief];
        it.header.trust_map = it.map.hash();
        it.seals = seals(&it.header, &SEALERS);
        it.commits.last_mut().unwrap().header = it.header.clone();
    });
    let mut reader = Follower::from_genesis(&world().genesis, "south");
    let verdict = reader.skip_to(&forged.maps[0]);
    assert!(verdict.is_err(), "a false map was taken");
}

/// A ledger whose value names its outcome. It enacts no edit, since readers never ask whether one was due.
pub fn ledger_with_an_outcome() -> Ledger {
    let (mut world, proposer) = (world(), key("east-1"));
    let batches = vec![world.batch("east-1", Vec::new(), &world.three_payments()[..1])];
    let draft = world.state.propose(&proposer, FOUNDED_MS + 1, &batches);
    let foreseen = self::world().apply(draft.clone(), batches.clone()).header;
    world.apply(draft.naming(foreseen.outcome(), &proposer), batches)
}

#[test]
fn a_value_can_name_the_header_that_it_leads_to() {
    let Ledger {
        header, proposal, ..
    } = ledger_with_an_outcome();
    let value = proposal.value;
    assert_eq!(
        header.value_naming_it(value.inner_hash().unwrap()),
        header.value
    );
    assert_eq!(borsh::from_slice::<Value>(&encode(&value)).unwrap(), value);
    let signs = |outcome| {
        Value {
            outcome,
            ..value.clone()
        }
        .is_signed()
    };
    assert!(signs(value.outcome) && !signs(None) && !signs(Some(INNER)));
}
