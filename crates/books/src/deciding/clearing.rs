//! Clearing an order without the writer. Clearing sets nothing aside, and the order passes the gate again when it is placed.

use trellis_ledger::Hash;

use super::draft::Draft;
use super::grounds::Grounds;
use super::request::{Decision, Placement};
use super::{deals, payouts};
use crate::books::Books;

impl Placement {
    /// Whether the writer would clear it if nothing were in flight. If not, only the writer can say what becomes of it.
    pub fn is_clear(&self, books: &mut Books, network: Hash, grounds: &Grounds) -> bool {
        let (refusals, ahead, uncredited) = Default::default();
        let draft = &mut Draft::new(books, network, 0, &[], &refusals, &ahead, &uncredited);
        let clear = |draft: &mut Draft| deals::clear(draft, self);
        draft.is_live()
            && grounds.check(draft).is_ok()
            && payouts::guard_row(draft, Some(&self.order.key), clear) == Err(Decision::Cleared)
    }
}
