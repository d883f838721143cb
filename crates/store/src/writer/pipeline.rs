//! Which step of which write may run next, and which writes are durable. It touches no disk.
//!
//! A write passes three stages in order, and skips those in which it has nothing:
//!
//! 1. The **log**, so that the journal never holds a vote whose body or parent could still be lost.
//! 2. The **journal**.
//! 3. The **mark**, which must never name a write that the journal could still lose.
//!
//! The stages run side by side, on different writes. Each has one step under way at a time, which takes all the writes
//! that are ready for it. So the slower the disk, the more writes share a sync.

use std::collections::VecDeque;

use trellis_replica::{JournalEntry, WriteNumber, Written};

use crate::journal::Mark;
use crate::log::{Piece, Position};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Log,
    Journal,
    Mark,
}

impl Stage {
    /// The oldest writes are in the last stage, so that goes first.
    pub const ALL: [Stage; 3] = [Stage::Mark, Stage::Journal, Stage::Log];
}

pub(super) enum Step {
    Log {
        pieces: Vec<Piece>,
        /// Where the log then ends, if it is to be synced.
        sync_to: Option<Position>,
    },
    Journal(Vec<JournalEntry>, WriteNumber),
    Mark(Mark, WriteNumber),
}

pub(super) enum Done {
    Log {
        bytes: usize,
        synced: Option<Position>,
    },
    /// There is no mark if the store keeps none.
    Journal(Option<Mark>, WriteNumber),
    Mark(Mark, WriteNumber),
}

struct Write {
    number: WriteNumber,
    /// The log must be synced this far.
    log_end: Position,
    entries: Vec<JournalEntry>,
}

#[derive(Default)]
pub(super) struct Pipeline {
    is_busy: [bool; 3],
    pieces: Vec<Piece>,
    /// Of those pieces, and those that are being written.
    pub unwritten_bytes: usize,
    /// Where the log ends: with all the pieces so far, as far as a write needs it, and as far as it is synced.
    handed: Position,
    wanted: Position,
    synced: Position,
    /// Those that the journal has yet to begin on.
    writes: VecDeque<Write>,
    journaled: WriteNumber,
    /// The journal's last write, until the mark begins on it.
    unmarked: Option<Mark>,
    /// The journal's generation, while the mark still names the one before. The journal then waits, since its next
    /// generation would overwrite the marked write, and a power cut would look like a journal that had lost its end.
    unmarked_generation: Option<u64>,
    pub written: Written,
}

impl Pipeline {
    pub fn add_piece(&mut self, piece: Piece) {
        self.unwritten_bytes += piece.bytes.len();
        self.handed = piece.next;
        self.pieces.push(piece);
    }

    /// The pieces so far become part of the next write.
    pub fn want_log_synced(&mut self) {
        self.wanted = self.handed;
    }

    pub fn is_log_synced(&self) -> bool {
        self.synced >= self.wanted
    }

    pub fn add_write(&mut self, number: WriteNumber, entries: Vec<JournalEntry>) {
        self.writes.push_back(Write {
            number,
            log_end: self.wanted,
            entries,
        });
        self.skip_empty_stages();
    }

    pub fn is_idle(&self) -> bool {
        self.is_busy == [false; 3] && !Stage::ALL.into_iter().any(|it| self.can_begin(it))
    }

    pub fn can_begin(&self, stage: Stage) -> bool {
        !self.is_busy[stage as usize]
            && match stage {
                Stage::Log => !self.pieces.is_empty() || !self.is_log_synced(),
                Stage::Journal => {
                    self.unmarked_generation.is_none()
                        && (self.writes.front()).is_some_and(|it| it.log_end <= self.synced)
                }
                Stage::Mark => self.unmarked.is_some(),
            }
    }

    pub fn begin(&mut self, stage: Stage) -> Option<Step> {
        if !self.can_begin(stage) {
            return None;
        }
        self.is_busy[stage as usize] = true;
        Some(match stage {
            Stage::Log => Step::Log {
                pieces: std::mem::take(&mut self.pieces),
                sync_to: (!self.is_log_synced()).then_some(self.handed),
            },
            Stage::Journal => {
                let (mut entries, mut last) = (Vec::new(), self.journaled);
                while let Some(write) = self.writes.pop_front_if(|it| it.log_end <= self.synced) {
                    entries.extend(write.entries);
                    last = write.number;
                }
                Step::Journal(entries, last)
            }
            Stage::Mark => Step::Mark(self.unmarked.take()?, self.journaled),
        })
    }

    /// A step that fails is never done, so nothing after it becomes durable.
    pub fn finish(&mut self, done: Done) {
        let stage = match done {
            Done::Log { bytes, synced } => {
                self.unwritten_bytes -= bytes;
                self.synced = synced.unwrap_or(self.synced);
                Stage::Log
            }
            Done::Journal(mark, number) => {
                self.unmarked_generation = mark.filter(|it| it.write == 0).map(|it| it.generation);
                (self.unmarked, self.journaled) = (mark, number);
                Stage::Journal
            }
            Done::Mark(mark, number) => {
                self.unmarked_generation
                    .take_if(|it| *it == mark.generation);
                self.written.durable = number;
                Stage::Mark
            }
        };
        self.is_busy[stage as usize] = false;
        self.skip_empty_stages();
    }

    fn skip_empty_stages(&mut self) {
        let logged = (self.writes.iter()).take_while(|it| it.log_end <= self.synced);
        self.written.logged = logged.last().map_or(self.written.logged, |it| it.number);
        while !self.is_busy[Stage::Journal as usize]
            && let Some(write) =
                (self.writes).pop_front_if(|it| it.log_end <= self.synced && it.entries.is_empty())
        {
            self.journaled = write.number;
        }
        if !self.is_busy[Stage::Mark as usize] && self.unmarked.is_none() {
            self.written.durable = self.journaled;
        }
    }
}
