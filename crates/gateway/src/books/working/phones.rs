//! Phone numbers are in personal details, which change without a ledger, so the working set keeps none. Each reader has its
//! own, which hold until a ledger gives some customer new details.

use trellis_books::Table;
use trellis_books::rows::Phone;

use super::state::State;
use super::trail::Step;

#[derive(Default)]
pub struct Phones {
    table: Table<Phone>,
    /// What was posted before the first was fetched.
    since: Option<Step>,
    was_outdated: bool,
}

impl Phones {
    /// Lends them to the `state` while `work` runs.
    pub(super) fn lend<T>(&mut self, state: &mut State, work: impl FnOnce(&mut State) -> T) -> T {
        state.rows.tables.phones = std::mem::take(&mut self.table);
        let outcome = work(state);
        self.table = std::mem::take(&mut state.rows.tables.phones);
        outcome
    }

    pub(super) fn drop_if_outdated(&mut self, state: &State) {
        if self.since.is_some_and(|it| it < state.new_details) {
            *self = Phones {
                was_outdated: true,
                ..Phones::default()
            };
        }
    }

    pub(super) fn was_outdated(&self) -> bool {
        self.was_outdated
    }

    pub(super) fn note_fetch(&mut self, posted: Step) {
        self.since.get_or_insert(posted);
    }
}
