//! Runs the safety check on trust edits: one thread for each desk, below live work in priority.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::time::{Duration, Instant};

use trellis_replica::{Input, SafetyCheck};

use crate::inbox::{Haste, Inbox, Item};
use crate::threads::{Priority, Thread};

pub(crate) struct Inquirer {
    /// By desk. Dropping a sender stops its thread, also in the middle of a check.
    desks: [(SyncSender<SafetyCheck>, Thread); 2],
}

impl Inquirer {
    pub fn start(inbox: &Arc<Inbox>) -> io::Result<Inquirer> {
        let desk = |name, priority| -> io::Result<_> {
            // The replica has at most one inquiry open at a desk.
            let ((ask, asked), inbox) = (mpsc::sync_channel(1), inbox.clone());
            Ok((
                ask,
                Thread::spawn(name, priority, move || work(&asked, &inbox))?,
            ))
        };
        Ok(Inquirer {
            desks: [
                desk("edit-quick", Priority::Checks)?,
                desk("edit-thorough", Priority::Background)?,
            ],
        })
    }

    pub fn inquire(&self, inquiry: SafetyCheck) {
        self.desks[inquiry.tier as usize]
            .0
            .send(inquiry)
            .expect("a desk's thread outlives its sender");
    }
}

fn work(asked: &Receiver<SafetyCheck>, inbox: &Inbox) {
    for inquiry in asked {
        let deadline = Instant::now() + Duration::from_millis(inquiry.time_limit_ms);
        let finding = inquiry.run(&|| {
            Instant::now() < deadline && matches!(asked.try_recv(), Err(TryRecvError::Empty))
        });
        inbox.push(
            Item::Input(Input::SafetyChecked(finding)),
            None,
            Haste::Soon,
        );
    }
}
