//! The replica's thread: each turn takes what the scheduler gives it, advances once, and hands out the effects.
//! Those that wait for the disk are handed out between turns, as soon as their writes are durable.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use trellis_ledger::Ledger;
use trellis_replica::{Effect, Halt, Listened, Now, Replica, Scheduler, Stage, TryLater};

use crate::absences::Absences;
use crate::answer_queue::AnswerQueue;
use crate::checker::Checker;
use crate::clock::Clock;
use crate::handle::View;
use crate::held_reads::HeldReads;
use crate::history_server::HistoryServer;
use crate::inbox::{Entry, Inbox, Item};
use crate::links::Links;
use crate::metrics::Metrics;
use crate::preparer::Preparer;
use crate::processors::Processors;
use crate::recaller::Recaller;
use crate::recent_seals::RecentSeals;
use crate::safety_checker::SafetyChecker;
use crate::watchdog::Watchdog;
use crate::writer_threads::WriterThreads;

/// How long the links get to deliver what a node that has halted still has to say.
const LAST_WORDS: Duration = Duration::from_millis(200);
/// A node that is catching up reports its progress this often.
const PROGRESS_GAP_MS: u64 = 2_000;
/// Ledgers may close many times a second. One in this time is logged.
const CLOSED_GAP_MS: u64 = 900;
/// For a turn that comes this long after the last, the sockets are read twice.
const READ_AGAIN: Duration = Duration::from_millis(100);
/// If no ledger follows the tip for this long, its seals get a sync of their own, so that they are archived with it.
const SEALS_WAIT: Duration = Duration::from_millis(700);
/// How long a node that is stopping waits for that sync.
const LAST_SYNC: Duration = Duration::from_secs(2);
const SLOW_TURN: Duration = Duration::from_millis(750);

pub(crate) struct Turns {
    pub replica: Replica,
    pub clock: Clock,
    pub inbox: Arc<Inbox>,
    pub scheduler: Scheduler<Entry>,
    pub links: Links,
    pub checker: Checker,
    pub preparer: Preparer,
    pub recaller: Recaller,
    pub safety_checker: SafetyChecker,
    pub history_server: HistoryServer,
    pub answers: Arc<AnswerQueue>,
    pub writers: WriterThreads,
    pub reads: HeldReads,
    pub view: watch::Sender<View>,
    pub recent_seals: watch::Sender<RecentSeals>,
    /// Whether the replica was serving, its tip, and the absences that were cleared, in the last view that went into `reads`.
    pub last_view: Option<(bool, u64, u64)>,
    pub absences: Arc<Absences>,
    /// How many of them the replica has been told of.
    pub noted_absences: u64,
    /// When the tip's seals are to be synced. `None` once they are.
    pub seals_due: Option<Instant>,
    /// The last ledger that has closed since the last report.
    pub closed: Option<Arc<Ledger>>,
    pub was_disk_slow: bool,
    pub hung_disk: watch::Sender<bool>,
    pub watchdog: Watchdog,
    pub metrics: Arc<Metrics>,
}

impl Turns {
    /// Returns when the inbox is closed, or the replica halts.
    pub fn run(mut self) -> Result<(), Halt> {
        self.take_turns().inspect_err(|halt| {
            let words = self.replica.last_words(halt);
            if !words.is_empty() {
                self.carry_out(words, self.clock.now());
                self.links.flush();
                std::thread::sleep(LAST_WORDS);
            }
        })
    }

    fn take_turns(&mut self) -> Result<(), Halt> {
        let (mut entries, mut reporter) = (Vec::new(), Reporter::default());
        let mut processors = Processors::new();
        loop {
            let began = Instant::now();
            if let Some(percent) = processors.busy_percent_if_due(began) {
                self.replica.note_busy_percent(percent);
            }
            self.note_absence();
            (self.replica).note_free_bytes(*self.metrics.unbudgeted_free_bytes.lock());
            self.watchdog.clone().watch(|| self.take_in(&mut entries))?;
            let now = self.clock.now();
            if let Some(took) = self.writers.wait_for_news(began) {
                self.replica.note_sync(took);
            }
            let effects = self.watchdog.watch(|| self.replica.advance(now))?;
            self.hold_view(now);
            self.carry_out(effects, now);
            if self.seals_due.take_if(|due| *due <= began).is_some() {
                self.watchdog.watch(|| self.replica.sync_seals(now))?;
            }
            reporter.report(&self.replica, now, self.closed.take().as_deref());
            self.note_length(began.elapsed());

            self.links.flush();
            let sent_ms = self.clock.now().steady_ms;

            let checks_due = self.checker.deadline();
            let tick = began + self.replica.tick();
            let next_turn = self.clock.instant(self.replica.deadline()).min(tick);
            let (ended, awake) = (Instant::now(), self.sleep_until(next_turn)?);
            let deadline = self.clock.instant(self.replica.deadline());
            // A timer that fell due during the turn says nothing about load.
            self.replica
                .note_tick(awake.saturating_duration_since(next_turn.max(ended.min(tick))));
            let until = [checks_due, self.seals_due]
                .into_iter()
                .flatten()
                .fold(deadline, Ord::min);
            let Some(read_ms) = self.receive(began, until, &mut entries) else {
                return self.sync_last_seals();
            };
            self.replica.note_listened(Listened { sent_ms, read_ms });
            if checks_due.is_some_and(|due| due <= Instant::now()) {
                self.checker.hurry();
            }
        }
    }

    fn note_absence(&mut self) {
        let count = self.absences.count();
        if std::mem::replace(&mut self.noted_absences, count) < count {
            self.replica.note_absence(self.clock.now());
        }
    }

    fn sync_last_seals(&mut self) -> Result<(), Halt> {
        self.replica.sync_seals(self.clock.now())?;
        let end = Instant::now() + LAST_SYNC;
        while self.replica.durable_write() < self.replica.last_write()
            && self.writers.wait_for_news(end).is_some()
        {
            self.replica.release(self.clock.now())?;
        }
        Ok(())
    }

    /// Meanwhile it hands out whatever becomes durable. Returns when it woke.
    fn sleep_until(&mut self, at: Instant) -> Result<Instant, Halt> {
        while let Some(took) = self.writers.wait_for_news(at) {
            let now = self.clock.now();
            self.replica.note_sync(took);
            let effects = self.watchdog.watch(|| self.replica.release(now))?;
            self.carry_out(effects, now);
            self.links.flush();
        }
        Ok(Instant::now())
    }

    /// Returns the time up to which all votes have been read, or `None` once the inbox is closed.
    fn receive(&self, last_turn: Instant, until: Instant, entries: &mut Vec<Entry>) -> Option<u64> {
        let began_ms = self.clock.now().steady_ms;
        if !(self.links).receive_until(until, self.writers.has_news(), entries) {
            return None;
        }
        let woken_ms = self.clock.now().steady_ms;
        if last_turn.elapsed() < READ_AGAIN {
            return Some(began_ms);
        }
        // We may have been without a processor since we last looked, or have found more than one look takes.
        (self.links.receive(Instant::now(), entries)).then_some(woken_ms)
    }

    /// From outside, a turn that stalls looks just like peers that are silent.
    fn note_length(&self, turn: Duration) {
        self.metrics.turn_seconds.observe(turn.as_secs_f64());
        if turn >= SLOW_TURN {
            tracing::warn!(
                took_ms = turn.as_millis(),
                "a pass of the replica's main loop was slow; the disk or the processors are overloaded"
            );
        }
    }

    fn take_in(&mut self, entries: &mut Vec<Entry>) -> Result<(), Halt> {
        let now = self.clock.now();
        for entry in entries.drain(..) {
            (self.scheduler).push(self.replica.shares(now), entry.item.source(), entry);
        }
        while let Some(entry) = self.scheduler.pop(self.replica.shares(now)) {
            match entry.item {
                Item::Input(input) => self.replica.handle(now, input)?,
                Item::Command(command) => {
                    command.execute(&mut self.replica, now, &self.answers, &mut self.reads)?
                }
            }
        }
        Ok(())
    }

    /// Clients see a new tip once it is durable.
    fn hold_view(&mut self, now: Now) {
        let cleared = match self.replica.is_in_doubt() {
            true => self.last_view.map_or(0, |(_, _, cleared)| cleared),
            false => self.noted_absences,
        };
        let latest = (
            self.replica.is_serving(),
            self.replica.state().tip().sequence,
            cleared,
        );
        if self.last_view.replace(latest) != Some(latest) {
            let (view, views) = (View::of(&self.replica, now, cleared), self.view.clone());
            (self.reads).hold(&self.replica, move || drop(views.send_replace(view)));
        }
    }

    /// Refusals wait for no write, least of all that of a slow disk.
    fn show_refusal(&mut self, now: Now) {
        let refusal = self.replica.refusal(now);
        let is_slow = refusal == Some(TryLater::SlowDisk);
        match (std::mem::replace(&mut self.was_disk_slow, is_slow), is_slow) {
            (false, true) => {
                tracing::warn!("the disk is slow or has hung, so clients are sent to other nodes")
            }
            (true, false) => tracing::info!("the disk has caught up"),
            _ => {}
        }
        self.view.send_if_modified(|view| {
            view.overloaded = self.replica.is_overloaded();
            std::mem::replace(&mut view.refusal, refusal) != refusal
        });
        let is_hung = self.replica.is_disk_hung(now);
        (self.hung_disk).send_if_modified(|it| std::mem::replace(it, is_hung) != is_hung);
    }

    fn carry_out(&mut self, effects: Vec<Effect>, now: Now) {
        self.reads.release(&self.replica);
        self.show_refusal(now);
        let mut sealed = Vec::new();
        for effect in effects {
            match effect {
                Effect::Send { to, message } => self.links.table.send(to, message),
                Effect::Check(batch) => self.checker.check(batch),
                Effect::HurryChecks => self.checker.hurry(),
                Effect::CheckFirst(batches) => self.checker.check_first(&batches),
                Effect::DropChecks(batches) => self.checker.drop_checks(&batches),
                Effect::Prepare(fetched) => self.preparer.prepare(fetched),
                Effect::CheckSafety(check) => self.safety_checker.check(check),
                Effect::Serve { to, request } => self.history_server.serve(to, request),
                Effect::Recall(recall) => self.recaller.recall(recall),
                Effect::Answers(answers) => self.answers.push_resolved(answers),
                Effect::Closed(ledger) => {
                    self.closed = Some(ledger);
                    self.seals_due = Some(Instant::now() + SEALS_WAIT);
                }
                Effect::Sealed(it) => sealed.push(it),
                Effect::Relink(peers) => self.links.table.end_links(&peers),
                Effect::Roster(roster) => {
                    self.checker.follow(roster.clone());
                    self.links.follow(roster)
                }
            }
        }
        if !sealed.is_empty() {
            let tip = self.replica.state().tip().sequence;
            self.recent_seals.send_modify(|it| it.add(tip, sealed));
        }
    }
}

/// Logs new ledgers, each change of stage, and whom a node that makes no progress is waiting for.
#[derive(Default)]
struct Reporter {
    stage: Option<Stage>,
    last_ms: u64,
    tip: u64,
}

impl Reporter {
    fn report(&mut self, replica: &Replica, now: Now, closed: Option<&Ledger>) {
        let quiet_ms = now.steady_ms - self.last_ms;
        let is_behind = self.stage == Some(Stage::CatchingUp);
        let is_overdue = replica.overdue_ms(now) >= PROGRESS_GAP_MS;
        let has_news = closed.is_some() || is_behind || is_overdue;
        let gap_ms = if closed.is_some() && !is_behind {
            CLOSED_GAP_MS
        } else {
            PROGRESS_GAP_MS
        };
        if !has_news || quiet_ms < gap_ms {
            return;
        }
        let status = replica.status(now);
        let ledger = status.tip.sequence;
        if self.stage.replace(status.stage) != Some(status.stage) {
            tracing::info!(stage = ?status.stage, ledger, "new stage");
        }
        let stuck = std::mem::replace(&mut self.tip, ledger) == ledger;
        self.last_ms = now.steady_ms;
        if let Some(catch_up) = status.catch_up {
            let left_s = catch_up.left_ms.map(|left_ms| left_ms / 1_000);
            let (of, pieces_left) = (catch_up.target, status.missing_pieces);
            tracing::info!(ledger, of, left_s, pieces_left, passed_over = ?status.passed_over, "catching up");
        } else if status.stage == Stage::CatchingUp {
            tracing::info!(pieces_left = status.missing_pieces, passed_over = ?status.passed_over, "fetching outputs");
        } else if stuck {
            let (phase, leader, waiting_for) = (
                status.slot.phase,
                status.slot.leader,
                status.slot.waiting_for.join(" "),
            );
            tracing::warn!(after = ledger, phase, leader, waiting_for, "no new ledger");
        } else {
            let lag_ms = now.wall_ms.saturating_sub(status.tip.close_time_ms);
            tracing::info!(
                ledger,
                payments = status.tip.confirmed_count,
                lag_ms,
                "closed"
            );
        }
    }
}
