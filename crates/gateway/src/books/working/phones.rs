//! Phone numbers are in personal details, which change without a ledger, so the working set keeps none. Each reader has its
//! own, fetched or [recalled](super::holders), which hold until a ledger gives some customer new details.

use trellis_books::rows::Phone;
use trellis_books::{Books as Rows, RowsNeeded, Table, Tables};

use super::attempt;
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

    /// Gives what `rules` found with all that memory has, or else the rows that they lacked.
    pub(super) fn attempt<T>(
        &mut self,
        state: &mut State,
        mut rules: impl FnMut(&mut Rows) -> Result<T, RowsNeeded>,
    ) -> Result<T, Box<Tables>> {
        self.drop_if_outdated(state);
        let mut has_recalled = false;
        let found = self.lend(state, |State { rows, holders, .. }| {
            attempt(rows, |rows| {
                loop {
                    let found = rules(rows);
                    if !holders.recall(&mut rows.tables) {
                        return found;
                    }
                    has_recalled = true;
                }
            })
        });
        if has_recalled {
            self.note_fetch(state.lag.posted);
        }
        found
    }

    fn drop_if_outdated(&mut self, state: &State) {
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
