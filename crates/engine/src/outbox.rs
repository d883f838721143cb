//! What a run gives its driver, and how many requests still wait for that.

use crate::interface::{Asker, Look, Outcome, Output, Unanswered};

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

    pub fn end(&mut self, asker: Box<dyn Asker>, outcome: Result<Outcome, Unanswered>) {
        self.waiting -= 1;
        self.push(Output::Outcome(asker, outcome.into()));
    }

    pub fn end_look(&mut self, look: Box<dyn Look>, read: Result<(), Unanswered>) {
        self.waiting -= 1;
        self.push(Output::Looked(look, read));
    }

    /// For `retain`. One that has gone counts as ended, and must be dropped.
    pub fn keeps(&mut self, asker: &dyn Asker) -> bool {
        let is_waiting = asker.is_waiting();
        self.waiting -= usize::from(!is_waiting);
        is_waiting
    }

    pub fn push(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn take(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }
}
