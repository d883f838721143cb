//! A wallet that signs together with a stranger gives away only the inputs that it signed for.

use trellis_ledger::*;

use crate::world::*;

/// Whether the owners of outputs 0 and 1 have signed for them, in a payment of both to bob.
fn verdict(owners: [PublicKey; 2], signers: &[(&str, Span)]) -> Result<(), Rejection> {
    let (names, spans): (Vec<&str>, Vec<Span>) = signers.iter().cloned().unzip();
    let draft = PaymentBuilder {
        spans,
        key_sets: vec![treasury()],
        ..draft(&[0, 1], &[output("bob", USD, 2)])
    };
    let read = |input| {
        let owner = owners[input as usize];
        Ok::<_, ()>(Output {
            owner,
            asset: USD,
            amount: 1,
        })
    };
    let payment = World::new().sign(draft, &names);
    payment.view().check_funding(read).unwrap()
}

fn treasury() -> KeySet {
    key_set(2, &["alice", "bob", "mint"])
}

const THEFT: Result<(), Rejection> = Err(Rejection::WrongOwner { input: 1 });

#[test]
fn a_stranger_cannot_pass_off_a_signers_output_as_its_own() {
    let [alice, desk] = ["alice", "desk"].map(|name| key(name).public());
    let signers = [("alice", 0..1), ("desk", 1..2)];
    assert_eq!(verdict([alice, desk], &signers), Ok(()));
    assert_eq!(verdict([alice, alice], &signers), THEFT);
}

#[test]
fn a_copy_of_a_signature_under_a_wider_span_spends_no_more() {
    let alice = key("alice").public();
    for signers in [
        [("alice", 0..1), ("alice", 0..2)],
        [("alice", 0..2), ("alice", 0..1)],
    ] {
        assert_eq!(verdict([alice, alice], &signers), THEFT);
    }
}

#[test]
fn a_key_counts_for_a_joint_address_only_within_its_span() {
    let owners = [key("alice").public(), treasury().joint_address()];
    assert_eq!(verdict(owners, &[("alice", 0..2), ("bob", 1..2)]), Ok(()));
    assert_eq!(verdict(owners, &[("alice", 0..1), ("bob", 1..2)]), THEFT);
}

#[test]
fn the_id_covers_the_spans_and_a_sole_signer_pays_no_bytes_for_one() {
    let world = World::new();
    let with = |spans| PaymentBuilder {
        spans,
        ..draft(&[0], &[])
    };
    let [narrow, wide] =
        [0..0, 0..1].map(|span| world.sign(with(vec![0..1, span]), &["alice", "bob"]));
    assert_ne!(world.id(&narrow), world.id(&wide));
    let sole = world.sign(with(Vec::new()), &["alice"]);
    assert_eq!(sole.bytes().len(), 14 + 8 + 32 + 64);
    // Dropping the span in silence would have the signer sign for more than it asked.
    let narrowed = with(vec![Span::default()]).sign(&world.network, &[&key("alice")]);
    assert_eq!(narrowed, Err(Malformed::Spans));
}
