//! Reads by key that have passed their fence. Those whose rows are in memory do not wait for the fetches of the rest.

use crate::interface::{FetchId, Look};
use crate::memory::Memory;
use crate::outbox::Outbox;

pub struct Looking {
    pub look: Box<dyn Look>,
    pub deadline_ms: u64,
}

#[derive(Default)]
pub struct Looks {
    due: Vec<Looking>,
    fetching: Vec<(FetchId, Vec<Looking>)>,
}

impl Looks {
    pub fn extend(&mut self, looks: Vec<Looking>) {
        self.due.extend(looks);
    }

    pub fn run(&mut self, memory: &mut Memory, out: &mut Outbox) {
        let fetched = (self.fetching).extract_if(.., |(id, _)| !memory.is_fetching(Some(*id)));
        let mut rest = std::mem::take(&mut self.due);
        rest.extend(fetched.flat_map(|(_, looks)| looks));
        if rest.is_empty() {
            return;
        }
        let mut done = Vec::new();
        let attempt = memory.attempt(out, |books| {
            done.extend(rest.extract_if(.., |it| {
                let misses = books.tables.misses();
                it.look.run(books);
                books.tables.misses() == misses
            }));
            Ok(())
        });
        (done.into_iter()).for_each(|it| out.end_look(it.look, true));
        self.fetching.extend(attempt.err().map(|id| (id, rest)));
    }

    pub fn sweep(&mut self, now_ms: u64, out: &mut Outbox) {
        (self.fetching.iter_mut()).for_each(|(_, looks)| sweep_looks(looks, now_ms, out));
    }
}

pub fn sweep_looks(looks: &mut Vec<Looking>, now_ms: u64, out: &mut Outbox) {
    let late = looks.extract_if(.., |it| it.deadline_ms <= now_ms);
    late.for_each(|it| out.end_look(it.look, false));
}
