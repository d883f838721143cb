//! Checking wallet signatures many at a time, which costs a third of checking them one by one.

use ed25519_zebra::batch::Verifier;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::SeedableRng;

use crate::{Batch, Hash, PaymentView};

/// Below this many payments a combined check saves nothing.
const SMALLEST_GROUP: usize = 3;

/// The costly part of judging one payment, which needs no ledger state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checked {
    pub id: Hash,
    pub signed: bool,
}

/// Checks several batches as one, and returns a list for each.
pub fn check_batches(network: &Hash, batches: &[Batch]) -> Vec<Vec<Checked>> {
    let payments: Vec<PaymentView> = batches.iter().flat_map(Batch::payments).collect();
    let mut checked = check_payments(network, &payments).into_iter();
    batches.iter().map(|batch| checked.by_ref().take(batch.payment_count()).collect()).collect()
}

pub fn check_payments(network: &Hash, payments: &[PaymentView]) -> Vec<Checked> {
    let mut checked: Vec<Checked> =
        payments.iter().map(|payment| Checked { id: payment.id(network), signed: true }).collect();
    mark_unsigned(payments, &mut checked, true);
    checked
}

/// One failure in a group is searched for in sixteen parts and then singly, so that however a liar scatters bad
/// signatures, no payment is checked more than three times.
fn mark_unsigned(payments: &[PaymentView], checked: &mut [Checked], may_split: bool) {
    if payments.len() >= SMALLEST_GROUP && all_signed(payments, checked) {
        return;
    }
    let part = payments.len().div_ceil(16);
    if may_split && part >= SMALLEST_GROUP {
        for (payments, checked) in payments.chunks(part).zip(checked.chunks_mut(part)) {
            mark_unsigned(payments, checked, false);
        }
    } else {
        for (payment, checked) in payments.iter().zip(checked) {
            checked.signed = payment.is_signed(&checked.id);
        }
    }
}

fn all_signed(payments: &[PaymentView], checked: &[Checked]) -> bool {
    let mut verifier = Verifier::new();
    // The random weights must be unknown to whoever chose the signatures. Drawing them from a hash of everything
    // that is checked achieves that without a source of randomness.
    let mut transcript = Vec::with_capacity(96 * payments.len());
    for (payment, Checked { id, .. }) in payments.iter().zip(checked) {
        transcript.extend(id.0);
        for (signer, signature) in payment.signers().zip(payment.signatures()) {
            transcript.extend(signature.0);
            verifier.queue((signer.0.into(), signature.0.into(), &id.0));
        }
    }
    verifier.verify(ChaCha8Rng::from_seed(blake3::hash(&transcript).into())).is_ok()
}
