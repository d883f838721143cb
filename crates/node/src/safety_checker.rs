//! Checks whether trust edits are safe: one thread for each tier of check, below live work in priority.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::time::{Duration, Instant};

use trellis_replica::{Input, SafetyCheck};

use crate::inbox::{Inbox, Item};
use crate::threads::{Priority, Thread};

pub(crate) struct SafetyChecker {
    /// By tier.
    workers: [Worker; 2],
}

struct Worker {
    /// Dropping it stops the thread, also in the middle of a check.
    checks: SyncSender<SafetyCheck>,
    _thread: Thread,
}

impl SafetyChecker {
    pub fn start(inbox: &Arc<Inbox>) -> io::Result<SafetyChecker> {
        let worker = |name, priority| -> io::Result<Worker> {
            // The replica has at most one check open in each tier.
            let ((checks, queued), inbox) = (mpsc::sync_channel(1), inbox.clone());
            Ok(Worker {
                checks,
                _thread: Thread::spawn(name, priority, move || work(&queued, &inbox))?,
            })
        };
        Ok(SafetyChecker {
            workers: [
                worker("edit-quick", Priority::Checks)?,
                worker("edit-thorough", Priority::Background)?,
            ],
        })
    }

    pub fn check(&self, check: SafetyCheck) {
        let worker = &self.workers[check.tier as usize];
        let sent = worker.checks.send(check);
        sent.expect("a worker's thread outlives its sender");
    }
}

fn work(queued: &Receiver<SafetyCheck>, inbox: &Inbox) {
    for check in queued {
        let deadline = Instant::now() + Duration::from_millis(check.time_limit_ms);
        let finding = check.run(&|| {
            Instant::now() < deadline && matches!(queued.try_recv(), Err(TryRecvError::Empty))
        });
        inbox.push(Item::Input(Input::SafetyChecked(finding)), None);
    }
}
