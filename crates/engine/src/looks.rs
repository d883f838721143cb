//! Reads by key that have passed their fence. Those whose rows are in memory do not wait for the fetches of the rest.

use trellis_books::Books;

use crate::fetches::FetchId;
use crate::interface::{Look, Unanswered};
use crate::memory::Memory;
use crate::outbox::Outbox;
use crate::trail::Step;

pub struct Looking {
    pub look: Box<dyn Look>,
    /// Until when it waits for books that are behind.
    pub deadline_ms: u64,
    /// The step at which it last had all its rows.
    pub ran_at: Option<Step>,
}

impl Looking {
    /// Runs it unless it has had all its rows at that `step`, and returns whether it has now.
    pub fn has_run(&mut self, books: &mut Books, step: Step) -> bool {
        if self.ran_at != Some(step) {
            let misses = books.tables.misses();
            self.look.run(books);
            self.ran_at = (books.tables.misses() == misses).then_some(step);
        }
        self.ran_at.is_some()
    }
}

#[derive(Default)]
pub struct Looks {
    due: Vec<Looking>,
    fetching: Vec<(FetchId, Vec<Looking>)>,
}

impl Looks {
    pub fn run(&mut self, mut passed: Vec<Looking>, memory: &mut Memory, out: &mut Outbox) {
        passed.append(&mut self.due);
        let fetched = (self.fetching).extract_if(.., |(id, _)| !memory.is_fetching(Some(*id)));
        passed.extend(fetched.flat_map(|(_, looks)| looks));
        if passed.is_empty() {
            return;
        }
        let step = memory.posted();
        let attempt = memory.attempt(|books| {
            let done = passed.extract_if(.., |it| it.has_run(books, step));
            done.for_each(|it| out.end_look(it.look, Ok(())));
            Ok(())
        });
        self.fetching.extend(attempt.err().map(|id| (id, passed)));
    }

    /// Ends those whose deadline is no later than that.
    pub fn end(&mut self, by_ms: u64, why: Unanswered, out: &mut Outbox) {
        (self.due).extend(self.fetching.drain(..).flat_map(|(_, looks)| looks));
        end_looks(&mut self.due, by_ms, why, out);
    }
}

pub fn end_looks(looks: &mut Vec<Looking>, by_ms: u64, why: Unanswered, out: &mut Outbox) {
    let late = looks.extract_if(.., |it| it.deadline_ms <= by_ms);
    late.for_each(|it| out.end_look(it.look, Err(why)));
}
