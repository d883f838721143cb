//! Validators group signatures differently, so a verdict that depended on the group would split the network.

use proptest::prelude::*;
use trellis_ledger::*;

use crate::world::*;

/// Keys and signatures on which Ed25519 libraries differ, each with its verdict under ZIP-215, whatever the message.
pub fn edge_cases() -> Vec<(&'static str, PublicKey, Signature, bool)> {
    let bytes = |first: u8, middle: u8, last: u8| -> [u8; 32] {
        std::array::from_fn(|place| {
            if place == 0 {
                first
            } else if place == 31 {
                last
            } else {
                middle
            }
        })
    };
    let signature = |r: [u8; 32], s: [u8; 32]| Signature([r, s].as_flattened().try_into().unwrap());
    let (zero, identity, order_two) = ([0; 32], bytes(1, 0, 0), bytes(0xec, 0xff, 0x7f));
    let identity_plus_p = bytes(0xee, 0xff, 0x7f);
    let group_order: Hash = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010"
        .parse()
        .unwrap();
    vec![
        (
            "a key and an R of small order",
            PublicKey(zero),
            signature(order_two, zero),
            true,
        ),
        (
            "a key that is not reduced",
            PublicKey(identity_plus_p),
            signature(identity, zero),
            true,
        ),
        (
            "an R that is not reduced",
            PublicKey(identity),
            signature(identity_plus_p, zero),
            true,
        ),
        (
            "an S that is not reduced",
            PublicKey(identity),
            signature(identity, group_order.0),
            false,
        ),
        (
            "a key that is not on the curve",
            PublicKey(bytes(2, 0, 0)),
            signature(identity, zero),
            false,
        ),
    ]
}

fn payments(world: &World, count: u64) -> Vec<Payment> {
    let signers = |input: u64| &["alice", "bob", "desk"][..1 + input as usize % 3];
    (0..count)
        .map(|input| world.sign(draft(&[input], &[]), signers(input)))
        .collect()
}

fn verdicts(world: &World, payments: &[Payment]) -> Vec<bool> {
    let checked = check_payments(
        &world.network,
        &payments.iter().map(Payment::view).collect::<Vec<_>>(),
    );
    for (payment, checked) in payments.iter().zip(&checked) {
        assert_eq!(checked.id(), world.id(payment));
        assert_eq!(checked.is_signed(), payment.view().is_signed(&checked.id()));
    }
    checked.iter().map(|checked| checked.is_signed()).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn exactly_the_damaged_payments_fail(good in prop::collection::vec(prop::bool::weighted(0.95), 0..150)) {
        let world = World::new();
        let mixed = payments(&world, good.len() as u64).into_iter().zip(&good);
        let mixed: Vec<Payment> = mixed.map(|(payment, good)| if *good { payment } else { damaged(&payment) }).collect();
        prop_assert_eq!(verdicts(&world, &mixed), good);
    }
}

#[test]
fn edge_cases_get_one_verdict_alone_and_in_company() {
    let world = World::new();
    for (what, signer, signature, valid) in edge_cases() {
        let odd = PaymentBuilder {
            signers: vec![signer],
            ..draft(&[0], &[])
        }
        .with_signatures(&[signature])
        .unwrap();
        for company in [0, 5, 60] {
            let group = [vec![odd.clone()], payments(&world, company)].concat();
            assert_eq!(
                verdicts(&world, &group),
                [vec![valid], vec![true; company as usize]].concat(),
                "{what}"
            );
        }
    }
}

#[test]
fn each_batch_gets_back_its_own_verdicts() {
    let world = World::new();
    let [first, second, third] = world.three_payments();
    let batches = [vec![first, damaged(&second)], vec![], vec![third]]
        .map(|group| world.batch("east-1", vec![], &group));
    let signed = |batch: Vec<Checked>| {
        batch
            .iter()
            .map(|checked| checked.is_signed())
            .collect::<Vec<_>>()
    };
    let found: Vec<_> = check_batches(&world.network, &batches)
        .into_iter()
        .map(signed)
        .collect();
    assert_eq!(found, [vec![true, false], vec![], vec![true]]);
}
