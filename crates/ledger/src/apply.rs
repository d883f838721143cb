//! Turning an agreed proposal into the next ledger.

use crate::buckets::Buckets;
use crate::genesis::OUTPUTS;
use crate::state::bounds_growth;
use crate::{
    Batch, Checked, Confirmation, Freeze, Hash, Header, Ledger, OUTPUT_BYTES, Output, Proposal,
    Results, State, SupplyChange, merkle,
};

/// What a ledger did, for the store to write and for clients to hear.
#[derive(Clone, Debug, Default)]
pub struct Applied {
    /// The new outputs, laid end to end.
    pub created: Vec<u8>,
    pub confirmations: Vec<Confirmation>,
}

/// What a header says of an [`Applied`].
#[derive(Debug)]
pub(crate) struct Commitments {
    confirmed: Hash,
    created: Hash,
}

impl State {
    /// Applies each payment of a valid proposal that the rules allow, in order, and passes over the rest.
    ///
    /// `batches` are the fresh ones of its manifest, and `checked` has an entry for each of their payments. After an
    /// error from `read`, the state is unusable.
    pub fn close<E>(
        &mut self,
        proposal: Proposal,
        batches: Vec<Batch>,
        checked: &[Checked],
        mut read: impl FnMut(u64) -> Result<Output, E>,
    ) -> Result<(Ledger, Applied), E> {
        assert_eq!(
            checked.len(),
            batches.iter().map(Batch::payment_count).sum::<usize>()
        );
        let taken = proposal.manifest.iter().map(|entry| self.is_fresh(entry));
        let mut results = Results::new(taken, checked.len());
        let close_time_ms = self.close_time_of(&proposal.value);
        let mut applied = Applied::with_room_for(checked.len());
        let (rulebook, roster) = (self.rulebook().clone(), self.roster().clone());
        let (mut buckets, mut checked) = (
            self.drained_buckets(close_time_ms),
            checked.iter().copied().enumerate(),
        );
        for batch in &batches {
            self.spent().prefetch(batch.payments());
            let mut bucket = buckets.of(&rulebook.junk, &roster, &batch.lane(), 0);
            for (payment, (position, mut checked)) in batch.payments().zip(&mut checked) {
                if checked.is_signed()
                    && bucket.as_ref().is_none_or(|it| it.has_room_for(payment))
                    && self
                        .judge_with(payment, close_time_ms, &mut checked, &mut read)?
                        .is_ok()
                {
                    self.take(
                        payment.inputs(),
                        payment.supply_changes(),
                        payment.freezes(),
                    )
                    .expect("the rules allowed this payment");
                    bucket.iter_mut().for_each(|it| it.add(payment));
                    let first_output = self.tip.output_count + applied.output_count();
                    applied.confirmations.push(Confirmation {
                        id: checked.id(),
                        first_output,
                    });
                    applied.created.extend_from_slice(payment.output_bytes());
                    results.set_applied(position);
                }
            }
            bucket.into_iter().for_each(|it| buckets.put_back(it));
        }
        self.advance(
            &proposal,
            &batches,
            &results,
            &applied,
            applied.commitments(),
        );
        Ok((
            Ledger {
                header: self.tip.clone(),
                proposal,
                batches,
                results,
            },
            applied,
        ))
    }

    fn drained_buckets(&self, close_time_ms: u64) -> Buckets {
        let mut buckets = self.books.buckets.clone();
        buckets.drain(
            &self.rulebook().junk,
            close_time_ms - self.tip.close_time_ms,
        );
        buckets
    }

    /// The buckets that a ledger with these results leaves. A replay has only those to go by.
    fn filled_buckets(&self, close_time_ms: u64, batches: &[Batch], results: &Results) -> Buckets {
        let (mut buckets, mut positions) = (self.drained_buckets(close_time_ms), 0..);
        for batch in batches {
            let Some(mut bucket) =
                buckets.of(&self.rulebook().junk, self.roster(), &batch.lane(), 0)
            else {
                break;
            };
            (batch.payments().zip(&mut positions))
                .filter(|(_, position)| results.is_applied(*position))
                .for_each(|(payment, _)| bucket.add(payment));
            buckets.put_back(bucket);
        }
        buckets
    }

    /// Moves the money, and freezes or thaws. Even when replaying, it refuses to spend an output twice.
    pub(crate) fn take(
        &mut self,
        inputs: impl IntoIterator<Item = u64>,
        supply_changes: impl IntoIterator<Item = SupplyChange>,
        freezes: Vec<Freeze>,
    ) -> Option<()> {
        for input in inputs {
            if input >= self.tip.output_count || !self.books.spent.spend(input) {
                return None;
            }
        }
        for change in supply_changes {
            let supply = self.books.supply.get_mut(usize::from(change.asset))?;
            *supply = supply
                .checked_add(change.issued)?
                .checked_sub(change.redeemed)?;
        }
        for order in freezes {
            self.books.frozen.apply(order);
        }
        Some(())
    }

    /// Once the money has moved: records the batches and their notices, and makes the new header the tip.
    pub(crate) fn advance(
        &mut self,
        proposal: &Proposal,
        batches: &[Batch],
        results: &Results,
        applied: &Applied,
        Commitments { confirmed, created }: Commitments,
    ) {
        let (sequence, close_time_ms) =
            (self.tip.sequence + 1, self.close_time_of(&proposal.value));
        self.books.buckets = self.filled_buckets(close_time_ms, batches, results);
        let books = &mut self.books;
        for batch in batches {
            books
                .lanes
                .take(batch.lane(), batch.number(), self.window as usize - 1);
        }
        books
            .governance
            .apply(&self.network, sequence, close_time_ms, batches, self.window);
        if !bounds_growth(&books.governance) {
            books.buckets = Buckets::default();
        }
        let asset_count = books.governance.rulebook().assets.len();
        books.supply.resize(asset_count, 0);
        let output_count = self.tip.output_count + applied.output_count();
        books.spent.merge_thin_pages(output_count);
        let map_before = self.tip.trust_map;
        self.tip = Header {
            sequence,
            parent: self.tip.hash(),
            value: proposal.value.hash(),
            close_time_ms,
            results: results.hash(),
            confirmed_count: applied.confirmations.len() as u32,
            confirmed,
            created,
            output_count,
            state: books.commit(output_count),
            trust_map: books.governance.roster().hash(),
            rulebook: books.governance.rulebook_hash(),
        };
        if self.tip.trust_map != map_before {
            self.note_map_change();
        }
    }
}

impl Applied {
    fn with_room_for(payments: usize) -> Applied {
        // Most payments make two outputs: the payee's and the change.
        Applied {
            created: Vec::with_capacity(payments * 5 / 2 * OUTPUT_BYTES),
            confirmations: Vec::with_capacity(payments),
        }
    }

    pub(crate) fn commitments(&self) -> Commitments {
        let confirmed = merkle::root(self.confirmations.iter().map(Confirmation::leaf).collect());
        Commitments {
            confirmed,
            created: OUTPUTS.hash(&self.created),
        }
    }

    pub fn output_count(&self) -> u64 {
        (self.created.len() / OUTPUT_BYTES) as u64
    }
}
