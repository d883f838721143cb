//! Outputs at a joint address.

use trellis_ledger::*;

use crate::world::*;

pub fn treasury() -> KeySet {
    key_set(2, &["alice", "bob", "desk"])
}

/// Pays bob's newest output to `owner`'s joint address.
fn fund(world: &mut World, owner: &KeySet) -> Ledger {
    let input = world
        .outputs
        .iter()
        .rposition(|held| held.owner == key("bob").public())
        .unwrap();
    let joint = Output {
        owner: owner.joint_address(),
        ..world.outputs[input]
    };
    let ledger = world.close(&[world.sign(draft(&[input as u64], &[joint]), &["bob"])]);
    assert_eq!(ledger.header.confirmed_count, 1);
    ledger
}

/// Pays the newest output to alice.
pub fn spend(world: &World, key_sets: &[KeySet], signers: &[&str]) -> Payment {
    let input = world.outputs.len() - 1;
    let paid = Output {
        owner: key("alice").public(),
        ..world.outputs[input]
    };
    let key_sets = key_sets.into();
    world.sign(
        PaymentBuilder {
            key_sets,
            ..draft(&[input as u64], &[paid])
        },
        signers,
    )
}

/// A joint address is paid, and one of its keys tries to spend from it before two do.
pub fn story(world: &mut World) -> Vec<Ledger> {
    let funding = fund(world, &treasury());
    let [one, two] =
        [&["bob"][..], &["bob", "desk"]].map(|signers| spend(world, &[treasury()], signers));
    vec![funding, world.close(&[one, two])]
}

#[test]
fn a_joint_output_is_spent_only_by_two_of_three_keys() {
    let ledgers = story(&mut World::new());
    let applied = Vec::from_iter(ledgers[1].payments().map(|(_, applied)| applied));
    assert_eq!(applied, [false, true]);
}

#[test]
fn no_other_set_of_keys_or_signers_can_spend_it() {
    let mut world = World::new();
    fund(&mut world, &treasury());
    let wrong_owner = Err(Rejection::WrongOwner { input: 5 });
    for (key_sets, signers) in [
        (vec![], &["alice", "bob", "desk"][..]),
        (vec![treasury()], &["bob", "bob"]),
        (vec![treasury()], &["bob", "mint"]),
        (
            vec![KeySet {
                need: 1,
                ..treasury()
            }],
            &["bob"],
        ),
        (vec![key_set(2, &["bob", "desk"])], &["bob", "desk"]),
    ] {
        assert_eq!(
            world.judge_at(&spend(&world, &key_sets, signers), FOUNDED_MS),
            wrong_owner
        );
    }
    let among_others = spend(
        &world,
        &[key_set(1, &["mint"]), treasury()],
        &["desk", "alice"],
    );
    assert_eq!(world.judge_at(&among_others, FOUNDED_MS), Ok(()));
}

#[test]
fn an_ill_formed_set_spends_nothing() {
    let twice = KeySet {
        need: 2,
        keys: vec![key("bob").public(); 2],
    };
    for set in [
        twice,
        KeySet {
            need: 0,
            ..treasury()
        },
    ] {
        let mut world = World::new();
        fund(&mut world, &set);
        let verdict = world.judge_at(&spend(&world, &[set], &["bob"]), FOUNDED_MS);
        assert_eq!(verdict, Err(Rejection::WrongOwner { input: 5 }));
    }
}

#[test]
fn the_id_covers_the_key_sets_and_no_prefix_parses() {
    let world = World::new();
    let [with, other] = [
        treasury(),
        KeySet {
            need: 1,
            ..treasury()
        },
    ]
    .map(|set| spend(&world, &[set], &["bob"]));
    assert_ne!(world.id(&with), world.id(&other));
    for length in 0..with.bytes().len() {
        assert_eq!(
            Payment::parse(with.bytes().slice(..length)),
            Err(Malformed::Truncated)
        );
    }
}
