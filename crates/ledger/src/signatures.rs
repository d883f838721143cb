//! Checking signatures many at a time, which costs a small part of checking them one by one.

use trellis_ed25519::Claim;

use crate::{Batch, Hash, PaymentView};

/// The costly part of judging one payment, which needs nothing that a later ledger could change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checked {
    pub id: Hash,
    pub signed: bool,
    /// Whether it is already known to pass [`PaymentView::check_funding`]. If not, apply finds out.
    pub funded: bool,
}

/// Checks several batches as one, and returns a list for each.
pub fn check_batches(network: &Hash, batches: &[Batch]) -> Vec<Vec<Checked>> {
    let payments: Vec<PaymentView> = batches.iter().flat_map(Batch::payments).collect();
    let mut checked = check_payments(network, &payments).into_iter();
    batches
        .iter()
        .map(|batch| checked.by_ref().take(batch.payment_count()).collect())
        .collect()
}

pub fn check_payments(network: &Hash, payments: &[PaymentView]) -> Vec<Checked> {
    let ids: Vec<Hash> = payments.iter().map(|payment| payment.id(network)).collect();
    let mut claims = Vec::with_capacity(payments.len());
    for (payment, id) in payments.iter().zip(&ids) {
        claims.extend(
            payment
                .signers()
                .zip(payment.signatures())
                .map(|(signer, signature)| signer.claim(id, &signature)),
        );
    }
    let verdicts = trellis_ed25519::check(&claims);
    let mut rest = &verdicts[..];
    let checked = |(payment, id): (&PaymentView, Hash)| {
        let own = rest
            .split_off(..payment.signers().len())
            .expect("each signer made one claim");
        Checked {
            id,
            signed: !own.contains(&false),
            funded: false,
        }
    };
    payments.iter().zip(ids).map(checked).collect()
}

/// For each batch, whether its author signed it.
pub fn check_authors<'a>(
    network: &Hash,
    batches: impl IntoIterator<Item = &'a Batch>,
) -> Vec<bool> {
    trellis_ed25519::check(
        &batches
            .into_iter()
            .map(|batch| batch.author_claim(network))
            .collect::<Vec<Claim>>(),
    )
}
