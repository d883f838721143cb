//! Turning an agreed proposal into the next ledger.

use std::collections::BTreeMap;

use crate::accounts::{Progress, Room, Settlement};
use crate::applied::Commitments;
use crate::buckets::Buckets;
use crate::state::{bounds_growth, has_guards};
use crate::trust::{MAX_LANE_EDITS, Notice};
use crate::{
    Applied, Batch, Checked, Hash, Header, Ledger, Output, PaymentView, Proposal, Results, State,
    SupplyChange,
};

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
        self.count_restart_as_freeze(&batches, close_time_ms);
        let mut progress = self
            .begin(close_time_ms, Some(Applied::with_room_for(checked.len())))
            .expect("the state is sound");
        let (rulebook, roster) = (self.rulebook().clone(), self.roster().clone());
        let mut room = Room::new(&rulebook.charter, &roster);
        let (mut buckets, mut checked) = (
            self.drained_buckets(close_time_ms),
            checked.iter().copied().enumerate(),
        );
        for batch in &batches {
            self.spent().prefetch(batch.payments());
            let mut bucket = buckets.of(&rulebook.junk, &roster, &batch.lane(), 0);
            let firm = (roster.id(&batch.lane())).map_or(0, |node| roster.firm_index(node));
            for (payment, (position, mut checked)) in batch.payments().zip(&mut checked) {
                let written = progress.events.bytes.len();
                if checked.is_signed()
                    && room.admits(firm, written, payment, self.accounts())
                    && bucket.as_ref().is_none_or(|it| it.has_room_for(payment))
                    && self
                        .judge_with(payment, close_time_ms, &mut checked, &mut read)?
                        .is_ok()
                {
                    self.take(payment.inputs(), payment.supply_changes())
                        .and_then(|()| self.carry_out(checked.id(), payment, &mut progress))
                        .expect("the rules allowed this payment");
                    bucket.iter_mut().for_each(|it| it.add(payment));
                    room.charge(firm, progress.events.bytes.len() - written);
                    results.set_applied(position);
                }
            }
            bucket.into_iter().for_each(|it| buckets.put_back(it));
        }
        results.applied.extend(progress.events.bytes);
        let applied = progress.applied.expect("it was given one");
        self.advance(
            &proposal,
            &batches,
            &results,
            (&applied, &progress.born_spent),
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

    /// A restart may give up ledgers, and with them a thaw that a guard's author has seen. So it counts as a freeze, from the first
    /// payment of the ledger that carries it. Only a lane's first `MAX_LANE_EDITS` are checked, which is all that an honest one has.
    fn count_restart_as_freeze(&mut self, batches: &[Batch], close_time_ms: u64) {
        let governance = &self.books.governance;
        let mut looked_at = BTreeMap::<_, usize>::new();
        let mut is_restart = |lane, notice: &Notice| {
            let Notice::Edit(signed) = notice else {
                return false;
            };
            signed.edit.restart().is_some() && {
                let count = looked_at.entry(lane).or_default();
                *count += 1;
                *count <= MAX_LANE_EDITS
                    && (governance.check_edit(&self.network, close_time_ms, signed)).is_ok()
            }
        };
        let has_restart = |batch: &Batch| {
            batch
                .notices()
                .iter()
                .any(|it| is_restart(batch.lane(), it))
        };
        if has_guards(governance) && batches.iter().any(has_restart) {
            self.books.count_freeze_of_all(close_time_ms);
        }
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

    /// Spends the inputs, and changes the supplies. Even when replaying, it refuses to spend an output twice.
    pub(crate) fn take(
        &mut self,
        inputs: impl IntoIterator<Item = u64>,
        supply_changes: impl IntoIterator<Item = SupplyChange>,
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
        Some(())
    }

    /// What a ledger does before its first payment.
    pub(crate) fn begin(
        &mut self,
        close_time_ms: u64,
        applied: Option<Applied>,
    ) -> Option<Progress> {
        let mut progress = Progress {
            network: self.network,
            parent: (self.tip.sequence, self.tip.hash()),
            close_time_ms,
            rulebook: self.rulebook().clone(),
            next_output: self.tip.output_count,
            applied,
            events: Default::default(),
            born_spent: Vec::new(),
        };
        let roster = self.roster().clone();
        self.settlement(&mut progress).begin(&roster)?;
        Some(progress)
    }

    /// The rest of what an applied payment does, which depends on its place among the others.
    pub(crate) fn carry_out(
        &mut self,
        id: Hash,
        payment: PaymentView,
        progress: &mut Progress,
    ) -> Option<()> {
        for order in payment.freezes() {
            self.books.frozen.apply(order);
            if order.frozen && has_guards(&self.books.governance) {
                (self.books.last_freezes).insert(order.asset, progress.close_time_ms);
            }
        }
        self.settlement(progress).take(id, payment)
    }

    fn settlement<'a>(&'a mut self, ledger: &'a mut Progress) -> Settlement<'a> {
        Settlement {
            accounts: &mut self.books.accounts,
            frozen: &self.books.frozen,
            ledger,
        }
    }

    /// Once the money has moved: records the batches and their notices, and makes the new header the tip.
    pub(crate) fn advance(
        &mut self,
        proposal: &Proposal,
        batches: &[Batch],
        results: &Results,
        (applied, born_spent): (&Applied, &[u64]),
        Commitments { confirmed, created }: Commitments,
    ) {
        let (sequence, close_time_ms) =
            (self.tip.sequence + 1, self.close_time_of(&proposal.value));
        self.books.buckets = self.filled_buckets(close_time_ms, batches, results);
        self.count_restart_as_freeze(batches, close_time_ms);
        let books = &mut self.books;
        for batch in batches {
            books
                .lanes
                .take(batch.lane(), batch.number(), self.window as usize - 1);
        }
        let had_guards = has_guards(&books.governance);
        books
            .governance
            .apply(&self.network, sequence, close_time_ms, batches, self.window);
        if has_guards(&books.governance) && !had_guards {
            // The times of earlier freezes were not kept, so any may have been just now.
            books.count_freeze_of_all(close_time_ms);
        }
        if !bounds_growth(&books.governance) {
            books.buckets = Buckets::default();
        }
        let asset_count = books.governance.rulebook().assets.len();
        books.supply.resize(asset_count, 0);
        let output_count = self.tip.output_count + applied.output_count();
        books.spent.merge_thin_pages(output_count);
        books.spent.make_room(output_count);
        for number in born_spent {
            books.spent.spend(*number);
        }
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
