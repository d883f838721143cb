//! Reading again the ledgers that an old gateway has posted since the network's first account was opened.
//!
//! It does not see the outputs of transfers. So it credits none of those, gives a ledger's other outputs wrong numbers, and
//! debits a customer when the true owner of such a number spends it. The outputs of those ledgers are therefore taken from the
//! ledgers, and the old books only say which credits they have entered.

use std::collections::{HashMap, HashSet};

use trellis_ledger::Ledger;

use super::misread::Entered;
use super::tail::{Applied, Tail};
use crate::database::Result;

impl Tail<'_> {
    pub(super) fn reread(&mut self, ledger: &Ledger, leaves: &[Applied]) -> Result<()> {
        let end = ledger.header.output_count;
        let numbers = leaves.first().map_or(end, |it| it.first_output)..end;
        let believed = Vec::from_iter(self.outputs.extract_if(numbers, |_, _| true));
        for &(mut leaf) in leaves {
            // The old program counted places without the transfers too.
            if self.misread.places.contains(&(self.ledger, leaf.place)) {
                leaf.place += leaves.len() as u32;
            }
            self.reread_leaf(leaf)?;
        }
        // A pending payment spends the numbers that it was signed with.
        for old in believed {
            if let Some(output) = self.outputs.get_mut(&old.0) {
                output.held_by = old.1.held_by;
            }
        }
        Ok(())
    }

    fn reread_leaf(&mut self, leaf: Applied) -> Result<()> {
        let (signers, old) = (self.signers_of(leaf.payment), &mut self.misread);
        for (place, order) in leaf.payment.freezes().into_iter().enumerate() {
            (old.freezes).insert((order.asset, order.owner), (leaf.id, place, order));
        }
        let mut entered = old.entered.remove(&leaf.id).unwrap_or_default();
        let is_false = |it: &mut Entered| it.is_unknown_spend && !signers.contains(&it.customer);
        let false_spends = entered.extract_if(.., is_false);
        (old.false_spends).extend(false_spends.map(|it| (leaf.id, it.customer)));
        if entered.is_empty() && !old.made.contains(&leaf.id.to_string()) {
            return self.take(leaf);
        }
        for number in leaf.payment.inputs() {
            self.outputs.remove(&number);
        }
        let reviews = entered.into_iter();
        let reviews =
            HashMap::<_, _>::from_iter(reviews.map(|it| ((it.customer, it.asset), it.open_review)));
        let mut credits = self.add_outputs(leaf, &[]);
        credits.retain(|whose, _| !signers.contains(&whose.0) && !reviews.contains_key(whose));
        self.enter_all(leaf, credits, &[])?;
        for (_, output) in self.outputs.range_mut(leaf.outputs()) {
            let customer = self.holders[&output.address.0].id.clone();
            if let Some(review) = reviews.get(&(customer, output.money.asset)) {
                output.review.clone_from(review);
            }
        }
        Ok(())
    }

    /// After the old books' last ledger.
    pub(super) fn end_rereading(&mut self) {
        for (whose, (payment, place, order)) in std::mem::take(&mut self.misread.freezes) {
            if self.frozen.contains(&whose) != order.frozen {
                self.take_freeze(payment, place, order);
            }
        }
        // A credit under review that only seemed spent has not been returned.
        let debited = HashSet::<_>::from_iter(self.misread.false_spends.iter().map(|it| &it.1));
        let outputs = self.outputs.values();
        let theirs = outputs.filter(|it| debited.contains(&self.holders[&it.address.0].id));
        self.locked
            .extend(theirs.filter_map(|it| it.review.clone()));
    }
}
