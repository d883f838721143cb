//! Each signer and joint address of a payment gets all its inputs in its entry, so a count of payments bounds no table.

use trellis_ledger::{KeySet, Output, PaymentBuilder, Signature};
use trellis_replica::History;

use super::chain::{Chain, Running, owner};

/// Spends up to 255 of one owner's outputs and gives it 255 back, with 16 signers and 32 joint addresses.
fn large_payment(chain: &Chain) -> Vec<u8> {
    let unspent = chain.unspent.last().unwrap().iter();
    let held = unspent.filter(|(_, it)| it.owner == owner(0) && it.asset == 0);
    let held = Vec::from_iter(held.take(255));
    let total: u64 = held.iter().map(|(_, output)| output.amount).sum();
    let mut outputs = vec![
        Output {
            amount: 1,
            ..*held[0].1
        };
        255
    ];
    outputs[0].amount = total - 254;
    let signers = Vec::from_iter((0..16).map(owner));
    let pair = |key| KeySet::new(1, vec![key, owner(16)]).unwrap();
    let key_sets = (signers.iter()).flat_map(|key| [KeySet::single(*key), pair(*key)]);
    let payment = PaymentBuilder {
        expiry_ms: chain.tip().close_time_ms + 5_000,
        inputs: held.iter().map(|(number, _)| **number).collect(),
        outputs,
        key_sets: key_sets.collect(),
        signers,
        ..PaymentBuilder::default()
    };
    let signed = payment.with_signatures(&[Signature([0; 64]); 16]).unwrap();
    signed.bytes().to_vec()
}

#[test]
fn a_feed_that_is_behind_gathers_only_so_many_bytes_for_one_table() {
    let (folder, mut chain) = (tempfile::tempdir().unwrap(), Chain::new(1, 0));
    // Their entries come to over 20 MB.
    for _ in 0..600 {
        chain.close_with(large_payment(&chain));
    }
    assert_eq!(chain.places.len(), 600);
    let running = Running::start(folder.path(), &chain);
    running.index.extend_to(chain.log.tip());
    let mut reports = std::iter::repeat_with(|| running.next_report().unwrap());
    let first_table = reports.find(|indexed| *indexed > 0).unwrap();
    assert!(first_table < 600, "one table took all the ledgers");
    running.catch_up(&chain);
    let held = running.index.read(&chain.tip(), |reader| {
        reader.holdings(&owner(0), |held| {
            Vec::from_iter(held.from(0).map(|it| it.number))
        })
    });
    let unspent = chain.unspent.last().unwrap().iter();
    let own = unspent.filter(|(_, output)| output.owner == owner(0));
    assert_eq!(
        held.unwrap(),
        Vec::from_iter(own.map(|(number, _)| *number))
    );
}
