//! The side of a store that waits for the disk, so that the replica need not.

mod pipeline;

use parking_lot::{Condvar, Mutex, MutexGuard};
use trellis_replica::{Journal, JournalEntry, StorageError, WriteNumber, Written};

use self::pipeline::{Done, Pipeline, Step};
use crate::Options;
use crate::disk::Files;
use crate::journal::{Mark, MarkFile, VoteJournal};
use crate::log::{Piece, Segments};

pub use pipeline::Stage;

/// A node gives it a thread for each [`Stage`], all of which call [`Writer::wait_for_step`] and [`Writer::finish`] in turn.
/// A simulator calls [`Writer::begin`], and `finish` once its disk has had the time.
pub struct Writer {
    files: Files,
    options: Options,
    state: Mutex<State>,
    has_work: Condvar,
    step_ended: Condvar,
    // Only the one step that its stage has under way locks each of these.
    log: Mutex<Segments>,
    /// `None` until the first write, if there was no usable journal.
    journal: Mutex<Option<VoteJournal>>,
    mark: Mutex<Option<MarkFile>>,
}

#[derive(Default)]
struct State {
    pipeline: Pipeline,
    /// By stage, the step that has begun and that no thread is running yet.
    begun: [Option<Step>; 3],
    /// It lasts, since Linux lets the sync after a failed one succeed.
    failure: Option<StorageError>,
    is_closed: bool,
}

impl State {
    fn begin(&mut self, stage: Stage) -> bool {
        let step = self.pipeline.begin(stage);
        step.map(|it| self.begun[stage as usize] = Some(it))
            .is_some()
    }

    fn begin_any(&mut self) -> Option<Stage> {
        let is_sound = self.failure.is_none();
        (Stage::ALL.into_iter()).find(|stage| is_sound && self.begin(*stage))
    }

    fn can_begin(&self) -> bool {
        Stage::ALL.into_iter().any(|it| self.pipeline.can_begin(it))
    }
}

impl Writer {
    pub(crate) fn new(files: Files, options: Options, mut journal: Option<VoteJournal>) -> Writer {
        Writer {
            log: Mutex::new(Segments::new(files.clone())),
            mark: Mutex::new(journal.as_mut().and_then(VoteJournal::take_mark)),
            journal: Mutex::new(journal),
            files,
            options,
            state: Mutex::default(),
            has_work: Condvar::new(),
            step_ended: Condvar::new(),
        }
    }

    /// Begins a step, if one is ready. What is handed over from now on waits for that stage's next step.
    pub fn begin(&self) -> Option<Stage> {
        self.state.lock().begin_any()
    }

    /// The same, but it waits for one. `None` once it is closed, as it is when the store is dropped.
    pub fn wait_for_step(&self) -> Option<Stage> {
        let mut state = self.state.lock();
        while !state.is_closed {
            if let Some(stage) = state.begin_any() {
                self.wake_a_thread(&state);
                return Some(stage);
            }
            self.has_work.wait(&mut state);
        }
        None
    }

    /// Whether the step that `stage` has begun syncs. One that does not only passes batches on to the disk.
    pub fn will_sync(&self, stage: Stage) -> bool {
        let state = self.state.lock();
        !matches!(
            state.begun[stage as usize],
            None | Some(Step::Log { sync_to: None, .. })
        )
    }

    /// Carries out the step that `stage` has begun. Returns whether the replica has news: a write that is logged or durable, or a failure.
    pub fn finish(&self, stage: Stage) -> bool {
        self.run(&mut self.state.lock(), stage)
    }

    fn run(&self, state: &mut MutexGuard<State>, stage: Stage) -> bool {
        let Some(step) = state.begun[stage as usize].take() else {
            return false;
        };
        let outcome = MutexGuard::unlocked(state, || self.carry_out(step));
        let before = state.pipeline.written;
        match outcome {
            Ok(done) => state.pipeline.finish(done),
            Err(error) => drop(state.failure.get_or_insert(error)),
        }
        self.step_ended.notify_all();
        state.pipeline.written != before || state.failure.is_some()
    }

    fn carry_out(&self, step: Step) -> Result<Done, StorageError> {
        Ok(match step {
            Step::Log { pieces, sync_to } => {
                let mut log = self.log.lock();
                for (count, piece) in (1..).zip(&pieces) {
                    log.write(piece, sync_to.is_some() && count == pieces.len())?;
                }
                sync_to.map_or(Ok(()), |_| log.sync())?;
                Done::Log {
                    bytes: pieces.iter().map(|it| it.bytes.len()).sum(),
                    synced: sync_to,
                }
            }
            Step::Journal(entries, number) => Done::Journal(self.write_journal(entries)?, number),
            Step::Mark(mark, number) => {
                (self.mark.lock().as_mut()).map_or(Ok(()), |file| file.write(mark))?;
                Done::Mark(mark, number)
            }
        })
    }

    /// Returns the mark that is then still to be written.
    fn write_journal(&self, entries: Vec<JournalEntry>) -> Result<Option<Mark>, StorageError> {
        let mut held = self.journal.lock();
        if let Some(journal) = &mut *held {
            journal.write(&entries)?;
            return Ok((self.options.vote_mark.as_ref()).map(|_| journal.last_write()));
        }
        let mut first = Journal {
            amnesia: true,
            ..Journal::default()
        };
        entries.into_iter().for_each(|entry| first.apply(entry));
        let created = VoteJournal::create(&self.files, &self.options, first)?;
        *self.mark.lock() = held.insert(created).take_mark();
        Ok(None)
    }

    fn wake_a_thread(&self, state: &State) {
        if state.can_begin() {
            self.has_work.notify_one();
        }
    }

    /// It is written at once, and synced only when a write needs the log.
    pub(crate) fn add_piece(&self, piece: Piece) {
        let mut state = self.state.lock();
        state.pipeline.add_piece(piece);
        self.wake_a_thread(&state);
    }

    /// `log` is `Some` if the write needs the log synced, and then has the piece that ends it, if any is left.
    pub(crate) fn add_write(
        &self,
        number: WriteNumber,
        log: Option<Option<Piece>>,
        entries: Vec<JournalEntry>,
    ) {
        let mut state = self.state.lock();
        if let Some(last) = log {
            last.into_iter().for_each(|it| state.pipeline.add_piece(it));
            state.pipeline.want_log_synced();
        }
        state.pipeline.add_write(number, entries);
        self.wake_a_thread(&state);
    }

    pub(crate) fn written(&self) -> Result<Written, StorageError> {
        let state = self.state.lock();
        (state.failure.clone()).map_or(Ok(state.pipeline.written), Err)
    }

    pub(crate) fn unwritten_bytes(&self) -> usize {
        self.state.lock().pipeline.unwritten_bytes
    }

    /// Syncs all the pieces so far on the calling thread.
    pub(crate) fn sync_log_now(&self) -> Result<(), StorageError> {
        self.state.lock().pipeline.want_log_synced();
        self.work_until(&[Stage::Log], Pipeline::is_log_synced)
    }

    /// Makes all the writes so far durable on the calling thread.
    pub(crate) fn finish_all_now(&self) -> Result<(), StorageError> {
        self.work_until(&Stage::ALL, Pipeline::is_idle)
    }

    fn work_until(
        &self,
        stages: &[Stage],
        is_done: fn(&Pipeline) -> bool,
    ) -> Result<(), StorageError> {
        let mut state = self.state.lock();
        while state.failure.is_none() && !is_done(&state.pipeline) {
            let mut stages = stages.iter().copied();
            match stages.find(|it| state.begun[*it as usize].is_some() || state.begin(*it)) {
                Some(stage) => drop(self.run(&mut state, stage)),
                None => self.step_ended.wait(&mut state),
            }
        }
        self.wake_a_thread(&state);
        state.failure.clone().map_or(Ok(()), Err)
    }

    /// Steps that have yet to begin never will.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.has_work.notify_all();
    }
}
