//! Checking signatures many at a time, which costs a small part of checking them one by one.

use trellis_ed25519::Claim;

use crate::{Batch, Hash, Output, PaymentView, PublicKey, Rejection};

/// The costly part of judging one payment, which needs nothing that a later ledger could change.
///
/// Apply takes it on trust, so one that claims too much would fork its node from the others. That is why its fields are
/// private: only the code that makes a check can say that the check has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checked {
    id: Hash,
    signed: bool,
    funded: bool,
}

impl Checked {
    /// A payment that has passed no check.
    pub fn failed(id: Hash) -> Checked {
        Checked {
            id,
            signed: false,
            funded: false,
        }
    }

    /// For tests and simulations, which sign their own payments. `clippy.toml` keeps it out of all other code.
    pub fn assume_signed(id: Hash) -> Checked {
        Checked {
            signed: true,
            ..Checked::failed(id)
        }
    }

    pub fn id(&self) -> Hash {
        self.id
    }

    /// Whether every signer has signed the id, and an admin its mandate.
    pub fn is_signed(&self) -> bool {
        self.signed
    }

    /// Whether it is already known to pass [`PaymentView::check_funding`]. If not, apply finds out.
    pub fn is_funded(&self) -> bool {
        self.funded
    }

    /// Runs [`PaymentView::check_funding`] on this record's `payment`, unless it has passed before.
    pub fn check_funding<E>(
        &mut self,
        payment: PaymentView,
        read: impl FnMut(u64) -> Result<Output, E>,
    ) -> Result<Result<(), Rejection>, E> {
        if self.funded {
            return Ok(Ok(()));
        }
        let verdict = payment.check_funding(read)?;
        self.funded = verdict.is_ok();
        Ok(verdict)
    }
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
    let ids = PaymentView::ids(network, payments.iter().copied());
    let (mut claims, mut counts) = (Vec::with_capacity(ids.len()), Vec::with_capacity(ids.len()));
    for (payment, id) in payments.iter().zip(&ids) {
        let (before, own) = (claims.len(), payment.claims(*id));
        claims.extend(own.map(|(key, digest, signature)| key.claim(&digest, &signature)));
        counts.push(claims.len() - before);
    }
    let verdicts = trellis_ed25519::check(&claims);
    let mut rest = &verdicts[..];
    let checked = |(count, id): (usize, Hash)| {
        let own = rest.split_off(..count).expect("each claim has a verdict");
        Checked {
            id,
            signed: !own.contains(&false),
            funded: false,
        }
    };
    counts.into_iter().zip(ids).map(checked).collect()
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

impl PaymentView<'_> {
    /// The signers of a draft whose signatures it still lacks.
    pub fn yet_to_sign(self, network: &Hash) -> impl Iterator<Item = PublicKey> {
        let (id, signed) = (self.id(network), self.signers().zip(self.signatures()));
        signed.filter_map(move |(signer, it)| (!signer.verifies(&id, &it)).then_some(signer))
    }
}
