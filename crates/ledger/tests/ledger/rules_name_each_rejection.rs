use trellis_ledger::Rejection::*;
use trellis_ledger::*;

use crate::world::*;

/// A payment for each rejection, once [`World::three_payments`] are applied.
pub fn cases(world: &World) -> Vec<(Payment, Rejection)> {
    let to_bob = |asset, amount| draft(&[1], &[output("bob", asset, amount)]);
    let expiring = |expiry_ms| PaymentBuilder {
        expiry_ms,
        ..to_bob(USD, 500)
    };
    let changing = |supply_changes| PaymentBuilder {
        supply_changes,
        ..to_bob(USD, 500)
    };
    let by_alice = [
        (draft(&[], &[]), NoInputs),
        (
            draft(&[1, 1], &[output("bob", USD, 1_000)]),
            RepeatedInput { input: 1 },
        ),
        (
            draft(&[1], &[output("bob", USD, 500), output("bob", USD, 0)]),
            ZeroAmount,
        ),
        (to_bob(2, 500), Unbalanced { asset: USD }),
        (changing(change(2, 0, 0)), UnknownAsset { asset: 2 }),
        (
            PaymentBuilder {
                supply_changes: change(USD, 1, 0),
                ..to_bob(USD, 501)
            },
            MissingIssuer { asset: USD },
        ),
        (expiring(FOUNDED_MS), Expired),
        (expiring(u64::MAX), TooEarly),
        (draft(&[1, u64::MAX], &[]), UnknownInput { input: u64::MAX }),
        (draft(&[u64::MAX, 0], &[]), SpentInput { input: 0 }),
        (
            draft(&[1, 5], &[output("alice", USD, 3_000)]),
            WrongOwner { input: 5 },
        ),
        (to_bob(USD, 499), Unbalanced { asset: USD }),
        (to_bob(USD, 501), Unbalanced { asset: USD }),
        (to_bob(KES, 500), Unbalanced { asset: USD }),
        // These add up to 500 in 64 bits.
        (
            draft(
                &[1],
                &[output("bob", USD, u64::MAX), output("bob", USD, 501)],
            ),
            Unbalanced { asset: USD },
        ),
    ];
    let too_much = draft(
        &[1],
        &[output("bob", USD, 500), output("bob", KES, u64::MAX)],
    );
    let with_the_issuer = [
        (
            PaymentBuilder {
                spans: vec![0..0, 0..1],
                ..to_bob(USD, 500)
            },
            WrongOwner { input: 1 },
        ),
        (
            changing(change(USD, 0, 0).repeat(2)),
            RepeatedSupplyChange { asset: USD },
        ),
        (
            PaymentBuilder {
                supply_changes: change(KES, u64::MAX, 0),
                ..too_much
            },
            SupplyOverflow { asset: KES },
        ),
    ];
    let by_alice = by_alice.map(|(draft, why)| (world.sign(draft, &["alice"]), why));
    by_alice
        .into_iter()
        .chain(with_the_issuer.map(|(draft, why)| (world.sign(draft, &["alice", "mint"]), why)))
        .collect()
}

#[test]
fn each_bad_payment_is_refused_by_name_and_changes_nothing() {
    let mut world = World::new();
    world.close(&world.three_payments());
    let (payments, reasons): (Vec<_>, Vec<_>) = cases(&world).into_iter().unzip();
    for (payment, reason) in payments.iter().zip(reasons) {
        assert_eq!(world.judge_at(payment, FOUNDED_MS + 6_000), Err(reason));
    }
    let before = world.state.clone();
    assert_eq!(world.close(&payments).header.confirmed_count, 0);
    assert_eq!(encode(world.state.spent()), encode(before.spent()));
    assert_eq!(world.state.supplies(), before.supplies());
}

#[test]
fn both_ends_of_a_payments_lifetime_are_included() {
    let world = World::new();
    let [payment, ..] = world.three_payments();
    let first_ms = EXPIRY_MS - world.genesis.charter.max_lifetime_ms;
    let verdicts = [first_ms - 1, first_ms, EXPIRY_MS, EXPIRY_MS + 1]
        .map(|at_ms| world.judge_at(&payment, at_ms));
    assert_eq!(verdicts, [Err(TooEarly), Ok(()), Ok(()), Err(Expired)]);
}

#[test]
fn a_refusal_that_a_later_ledger_overturns_is_not_for_good() {
    let mut world = World::new();
    let child = world.sign(draft(&[5], &[output("desk", USD, 2_500)]), &["bob"]);
    let early = PaymentBuilder {
        expiry_ms: FOUNDED_MS + 151_000,
        ..draft(&[1], &[output("bob", USD, 500)])
    };
    let payments = [child, world.sign(early, &["alice"])];
    assert!(payments.iter().all(|payment| {
        !world
            .judge_at(payment, FOUNDED_MS)
            .unwrap_err()
            .is_for_good()
    }));
    world.close(&world.three_payments());
    assert_eq!(world.close(&payments).header.confirmed_count, 2);
}
