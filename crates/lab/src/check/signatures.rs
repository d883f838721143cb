//! The part of a replay that needs no state, and so runs on all cores: ids, signatures, and the genesis outputs spent.

use ed25519_zebra::VerificationKey;
use ed25519_zebra::batch::Verifier;
use rayon::prelude::*;
use trellis_ledger::{Hash, Ledger, Output, PaymentView};

use crate::wallets::Wallets;

/// Small enough that few groups have a bad signature, each of which sends its group to be checked one by one.
const GROUP: usize = 256;

pub struct Examined {
    pub ledger: Ledger,
    /// For each payment: its id, and whether all its signers signed that.
    pub(super) payments: Vec<(Hash, bool)>,
    /// For each input that is an output of the genesis, in order: that output.
    pub(super) first_outputs: Vec<Output>,
}

impl Examined {
    pub fn new(ledger: Ledger, network: &Hash, wallets: &Wallets) -> Examined {
        let views: Vec<PaymentView> = ledger.payments().map(|(payment, _)| payment).collect();
        let payments = views
            .par_chunks(GROUP)
            .flat_map_iter(|group| verify(group, network))
            .collect();
        let first_outputs = views.par_chunks(GROUP).flat_map_iter(|group| {
            let inputs = group.iter().flat_map(|payment| payment.inputs());
            let places = inputs.filter_map(|input| wallets.numbering.place_of(input));
            wallets.first_outputs(places.filter(|place| *place < wallets.output_count()))
        });
        let first_outputs = first_outputs.collect();
        Examined {
            ledger,
            payments,
            first_outputs,
        }
    }
}

fn verify(group: &[PaymentView], network: &Hash) -> Vec<(Hash, bool)> {
    let ids: Vec<Hash> = group.iter().map(|payment| payment.id(network)).collect();
    let mut verifier = Verifier::new();
    for (payment, id) in group.iter().zip(&ids) {
        for (signer, signature) in payment.signers().zip(payment.signatures()) {
            verifier.queue((signer.0.into(), signature.0.into(), &id.0));
        }
    }
    let all_hold = verifier.verify(rand::rng()).is_ok();
    let holds = |payment: &PaymentView, id: &Hash| {
        payment
            .signers()
            .zip(payment.signatures())
            .all(|(signer, signature)| {
                VerificationKey::try_from(signer.0)
                    .and_then(|key| key.verify(&signature.0.into(), &id.0))
                    .is_ok()
            })
    };
    group
        .iter()
        .zip(ids)
        .map(|(payment, id)| (id, all_hold || holds(payment, &id)))
        .collect()
}
