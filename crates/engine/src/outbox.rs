//! What a run gives its driver, and how many requests still wait for that.

use crate::interface::{Look, Outcome, Output, Ticket};

#[derive(Default)]
pub struct Outbox {
    outputs: Vec<Output>,
    waiting: usize,
}

impl Outbox {
    /// Counts one more request or look, which must be ended here. Returns whether there is room for it.
    pub fn admit(&mut self, most: usize) -> bool {
        self.waiting += 1;
        self.waiting <= most
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }

    pub fn end(&mut self, ticket: Ticket, outcome: Outcome) {
        self.waiting -= 1;
        self.push(Output::Outcome(ticket, outcome));
    }

    pub fn end_look(&mut self, look: Box<dyn Look>, is_sound: bool) {
        self.waiting -= 1;
        look.end(is_sound);
    }

    pub fn push(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn take(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }
}

/// Whoever waits for an outcome.
#[derive(Clone, Copy)]
pub struct Asker {
    pub ticket: Ticket,
    pub deadline_ms: u64,
    pub has_left: bool,
}

impl Asker {
    pub fn new(ticket: Ticket, deadline_ms: u64) -> Asker {
        Asker {
            ticket,
            deadline_ms,
            has_left: false,
        }
    }

    /// Ends it if its deadline has passed. Returns whether it still waits.
    pub fn waits_on(&self, now_ms: u64, out: &mut Outbox) -> bool {
        let (waits, has_left) = (now_ms < self.deadline_ms, self.has_left);
        if !waits {
            out.end(self.ticket, Outcome::Undecided { has_left });
        }
        waits
    }
}
