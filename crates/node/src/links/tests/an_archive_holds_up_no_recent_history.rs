//! Any member may ask for a ledger that only the archive has, and the archive may hang.

use std::ops::RangeInclusive;
use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use trellis_ledger::snapshot::{Part, Schedule, Snapshot};
use trellis_ledger::{Genesis, Header, Ledger, MapChanges, Output, Seal};
use trellis_replica::{History, HistoryReply, HistoryRequest, Message, StorageError};

use super::peer::linked_pair;
use crate::history_server::HistoryServer;

const PRUNED: u64 = 1;

/// It holds nothing. A read of the pruned ledger lasts until the sender is dropped.
struct Hanging(Mutex<mpsc::Receiver<()>>);

type Read<T> = Result<T, StorageError>;

impl History for Hanging {
    fn is_only_archived(&self, sequence: u64) -> Read<bool> {
        Ok(sequence == PRUNED)
    }

    fn ledger(&self, sequence: u64) -> Read<Option<Ledger>> {
        if sequence == PRUNED {
            _ = self.0.lock().recv();
        }
        Ok(None)
    }

    fn genesis(&self) -> Arc<Genesis> {
        unimplemented!()
    }

    fn genesis_chunk(&self, _: u64) -> Read<Option<Vec<u8>>> {
        unimplemented!()
    }

    fn tip(&self) -> u64 {
        unimplemented!()
    }

    fn outputs_at_hand(&self, _: &[u64]) -> Read<Vec<Option<Output>>> {
        unimplemented!()
    }

    fn header(&self, _: u64) -> Read<Option<Header>> {
        unimplemented!()
    }

    fn stranded_ledger(&self, _: u64) -> Read<Option<Ledger>> {
        unimplemented!()
    }

    fn seals(&self, _: u64) -> Read<Vec<Seal>> {
        unimplemented!()
    }

    fn seals_at_hand(&self, _: u64) -> Read<Vec<Seal>> {
        unimplemented!()
    }

    fn gaps(&self) -> Vec<RangeInclusive<u64>> {
        unimplemented!()
    }

    fn snapshot_schedule(&self) -> Option<Schedule> {
        unimplemented!()
    }

    fn snapshots(&self) -> Vec<Snapshot> {
        unimplemented!()
    }

    fn snapshot_part(&self, _: u64, _: Part) -> Read<Option<Vec<u8>>> {
        unimplemented!()
    }

    fn map_changes(&self, _: u64) -> Read<MapChanges> {
        unimplemented!()
    }
}

#[test]
fn a_request_that_waits_for_the_archive_holds_up_none_that_does_not() {
    let ((mut asker, mut holder), (hang, hanging)) = (linked_pair(), mpsc::channel());
    let history = Arc::new(Hanging(hanging.into()));
    let server = HistoryServer::start(history, holder.links.table.clone()).unwrap();
    // It must be dropped before the server, which waits for its threads.
    let _hang = hang;
    let requests = [PRUNED, PRUNED + 1].map(|from| HistoryRequest::Ledgers { from, count: 1 });
    for request in requests {
        asker.send(&holder, Message::HistoryRequest(request));
        server.serve(holder.next_message().0, request);
    }
    let reply = Box::new(HistoryReply::Unavailable(requests[1]));
    assert_eq!(asker.next_message().1, Message::HistoryReply(reply));
}
