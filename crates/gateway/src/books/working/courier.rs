//! The thread that hands out what the engine has found, in that order. So whoever gets an answer sees the head that it is from.

use std::sync::Arc;
use std::sync::mpsc::Receiver;

use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use trellis_books::rows::{Address, Head};
use trellis_engine::{Output, Posting, Step, Unposted};

use super::backlog::{Backlog, Unsaved};
use super::shared::Shared;
use crate::books::memory::Trust;

pub enum Parcel {
    Output(Output),
    Posting(Result<Box<Posting>, Unposted>, Poster),
    Done(oneshot::Sender<()>),
}

/// Whoever has given the engine a ledger.
pub struct Poster {
    /// The map that the ledger leaves, if it changes it.
    pub trust: Option<Trust>,
    pub reply: oneshot::Sender<Result<Vec<Address>, Unposted>>,
}

pub fn run(shared: &Shared, parcels: Receiver<Vec<Parcel>>) {
    for parcel in parcels.into_iter().flatten() {
        match parcel {
            Parcel::Output(Output::Outcome(asker, outcome)) => asker.end(*outcome),
            Parcel::Output(Output::Looked(look, read)) => look.end(read),
            Parcel::Output(Output::Restarted { step, head }) => restart(shared, step, head.into()),
            Parcel::Output(other) => drop(spawn_blocking(move || drop(other))),
            Parcel::Posting(posting, Poster { trust, reply }) => {
                let _ = reply.send(posting.map(|it| publish(shared, *it, trust)));
            }
            Parcel::Done(done) => _ = done.send(()),
        }
    }
}

fn restart(shared: &Shared, step: Step, head: Arc<Head>) {
    shared.position.begin_era();
    shared.position.move_to(head.clone());
    let _unsaved = shared.with_backlog(|it| std::mem::replace(it, Backlog::new(step, head)));
}

/// Returns the new addresses.
fn publish(shared: &Shared, posting: Posting, trust: Option<Trust>) -> Vec<Address> {
    let Posting {
        step,
        head,
        changes,
        posted,
    } = posting;
    if !posted.erased.is_empty() {
        shared.position.begin_era();
    }
    shared.news.add(&head, &posted, &changes);
    let (addresses, head) = (changes.addresses.changes(), Arc::new(head));
    let addresses = addresses.filter_map(|it| it.row.cloned()).collect();
    shared.with_backlog(|backlog| {
        backlog.add(Unsaved {
            step,
            head: head.clone(),
            changes,
            posted,
            trust,
        })
    });
    shared.position.move_to(head);
    addresses
}
