//! What has become of each event of one round, until the database has been told.

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::books::{Fate, Run};

/// Of an event's run in its round, and of the event in that run.
pub type Place = (usize, usize);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Unstarted,
    Started,
    Ended(Fate),
    /// The database has its fate, so it is no longer this round's.
    Noted,
}

pub struct Fates {
    pub runs: Vec<Run>,
    stages: Mutex<Vec<Vec<Stage>>>,
    /// It is notified once the round has nothing left to wait for.
    pub all_ended: Notify,
}

/// The fates at one moment.
pub struct Snapshot<'a> {
    of: &'a Fates,
    stages: Vec<Vec<Stage>>,
}

impl Fates {
    pub fn new(runs: Vec<Run>) -> Fates {
        let stages = runs
            .iter()
            .map(|it| vec![Stage::Unstarted; it.events as usize]);
        Fates {
            stages: Mutex::new(stages.collect()),
            runs,
            all_ended: Notify::new(),
        }
    }

    pub fn start(&self, places: impl IntoIterator<Item = Place>) {
        let mut stages = self.stages.lock();
        places
            .into_iter()
            .for_each(|(run, event)| stages[run][event] = Stage::Started);
    }

    pub fn end(&self, fates: impl IntoIterator<Item = (Place, Fate)>) {
        let mut stages = self.stages.lock();
        fates
            .into_iter()
            .for_each(|((run, event), fate)| stages[run][event] = Stage::Ended(fate));
    }

    /// Those that have not been started are due again at `due_ms`.
    pub fn give_back(&self, due_ms: u64) {
        let mut stages = self.stages.lock();
        let unstarted = stages
            .iter_mut()
            .flatten()
            .filter(|it| **it == Stage::Unstarted);
        unstarted.for_each(|it| *it = Stage::Ended(Fate::Untried { due_ms }));
    }

    pub fn snapshot(&self) -> Snapshot<'_> {
        Snapshot {
            of: self,
            stages: self.stages.lock().clone(),
        }
    }
}

impl Snapshot<'_> {
    /// The events that are still this round's, in the runs into which the database has split them.
    pub fn leased(&self) -> Vec<(Run, Vec<Fate>)> {
        let fate = |stage: &Stage| match stage {
            Stage::Unstarted | Stage::Started => Some(Fate::UnderWay),
            Stage::Ended(fate) => Some(*fate),
            Stage::Noted => None,
        };
        let mut parts = Vec::new();
        for (run, stages) in self.of.runs.iter().zip(&self.stages) {
            let mut first = 0;
            for part in stages.chunk_by(|a, b| fate(a).is_some() == fate(b).is_some()) {
                let fates = Option::from_iter(part.iter().map(fate));
                parts.extend(fates.map(|it| (run.part(first, part.len()), it)));
                first += part.len();
            }
        }
        parts
    }

    /// The database has the fates of those that had ended.
    pub fn mark_noted(self) {
        let mut stages = self.of.stages.lock();
        for (now, then) in stages
            .iter_mut()
            .flatten()
            .zip(self.stages.iter().flatten())
        {
            if let Stage::Ended(_) = then {
                *now = Stage::Noted;
            }
        }
    }
}
