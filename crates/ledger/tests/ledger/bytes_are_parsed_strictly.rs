use proptest::prelude::*;
use trellis_ledger::*;

use crate::world::*;

#[test]
fn a_payment_has_exactly_one_length() {
    let [_, payment, _] = World::new().three_payments();
    for length in 0..payment.bytes().len() {
        assert_eq!(
            Payment::parse(payment.bytes().slice(..length)),
            Err(Malformed::Truncated)
        );
    }
    assert_eq!(
        Payment::parse([payment.bytes(), &[0][..]].concat()),
        Err(Malformed::TrailingBytes)
    );
    assert_eq!(Payment::from_base64(&payment.to_base64()), Ok(payment));
    assert_eq!(Payment::from_base64("not base64"), Err(Malformed::Base64));
}

#[test]
fn format_zero_and_counts_out_of_range_are_refused() {
    for (head, error) in [
        ([0, 0, 0, 0, 0, 0], Malformed::Format),
        ([1, 0, 0, 5, 0, 0], Malformed::TooMany("supply changes")),
        ([1, 0, 0, 0, 17, 0], Malformed::TooMany("signers")),
        ([1, 0, 0, 0, 0, 65], Malformed::TooMany("reference bytes")),
    ] {
        assert_eq!(Payment::parse(head.to_vec()), Err(error));
    }
    assert_eq!(
        draft(&[0; 256], &[]).id(&Hash::default()),
        Err(Malformed::TooMany("inputs"))
    );
}

#[test]
fn the_largest_payment_is_within_its_bound() {
    let largest = PaymentBuilder {
        supply_changes: change(USD, 1, 1).repeat(4),
        reference: vec![0; MAX_REFERENCE_BYTES],
        ..draft(&[0; 255], &[output("bob", USD, 1); 255])
    };
    assert!(
        World::new()
            .sign(largest, &["alice"; MAX_SIGNERS])
            .bytes()
            .len()
            <= MAX_PAYMENT_BYTES
    );
}

#[test]
fn an_id_depends_on_the_network_but_not_on_signatures() {
    let world = World::new();
    let [payment, ..] = world.three_payments();
    assert_eq!(world.id(&damaged(&payment)), world.id(&payment));
    assert!(
        !payment
            .view()
            .is_signed(&payment.view().id(&Hash::default()))
    );
}

proptest! {
    #[test]
    fn a_header_commits_to_every_bit_of_its_body(place: prop::sample::Index, bit in 0..8) {
        let mut world = World::new();
        let ledger = world.close(&world.three_payments());
        let mut bytes = encode(&ledger);
        let body = &mut bytes[encode(&ledger.header).len()..];
        *place.get_mut(body) ^= 1u8 << bit;
        prop_assert!(borsh::from_slice::<Ledger>(&bytes).ok().is_none_or(|altered| altered.check_body().is_err()));
    }
}
