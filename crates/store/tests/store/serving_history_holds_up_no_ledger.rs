//! History is served by a thread of low priority, from files that are not in the cache. However long one of its reads
//! takes, the thread that votes must not wait for it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use trellis_ledger::snapshot::Part;
use trellis_replica::{HistoryReply, HistoryRequest, Storage, serve};
use trellis_store::{Disk, File};

use crate::chain::Chain;
use crate::node::{Node, founded};
use crate::one_damaged_output_is_soon_mended::with_snapshots;

const SERVER: &str = "history-server";
/// Only a run that fails waits this long.
const PATIENCE: Duration = Duration::from_secs(30);

/// Makes each of the server's uses of the disk last until the node has closed another ledger.
struct Pause {
    begun: Mutex<Option<Sender<()>>>,
    ended: Mutex<Receiver<()>>,
    has_held_up_a_ledger: AtomicBool,
}

impl Pause {
    fn wait(&self) {
        if thread::current().name() == Some(SERVER)
            && !self.has_held_up_a_ledger.load(Ordering::Relaxed)
        {
            self.begun.lock().iter().for_each(|it| it.send(()).unwrap());
            let is_stuck = self.ended.lock().recv_timeout(PATIENCE).is_err();
            self.has_held_up_a_ledger.store(is_stuck, Ordering::Relaxed);
        }
    }
}

struct Slow<T: ?Sized>(Arc<T>, Arc<Pause>);

impl Slow<dyn Disk> {
    fn wrap(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Slow(file, self.1.clone()))
    }
}

impl Disk for Slow<dyn Disk> {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(self.0.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        self.1.wait();
        Ok(self.0.open(name)?.map(|file| self.wrap(file)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.1.wait();
        self.0.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }
}

impl File for Slow<dyn File> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.1.wait();
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

#[test]
fn a_node_closes_ledgers_while_any_read_for_a_latecomer_is_under_way() {
    let (chain, (begun, beginnings), (end, ended)) = (Chain::new(300), channel(), channel());
    let pause = Arc::new(Pause {
        begun: Mutex::new(Some(begun)),
        ended: Mutex::new(ended),
        has_held_up_a_ledger: AtomicBool::new(false),
    });
    let disk = Arc::new(Slow(founded(&chain).disk(), pause.clone()));
    let mut node = Node::open_on(&chain, disk, with_snapshots(8));
    node.run_to(35).unwrap();
    let (history, for_server) = (node.store.history(), pause.clone());
    let server = thread::Builder::new().name(SERVER.into()).spawn(move || {
        let part = |part| HistoryRequest::SnapshotPart { sequence: 20, part };
        let requests = [
            HistoryRequest::Ledgers { from: 33, count: 2 },
            HistoryRequest::EarlierLedgers { first: 1, last: 2 },
            HistoryRequest::GenesisChunk(0),
            part(Part::Piece(0)),
            part(Part::Chunk(0)),
        ];
        let replies = requests.map(|request| serve(&*history, request));
        let seals = history.seals(3);
        *for_server.begun.lock() = None;
        assert_eq!(seals.unwrap().len(), 2);
        for reply in replies {
            assert!(!matches!(reply.unwrap(), HistoryReply::Unavailable(_)));
        }
    });
    for () in beginnings {
        node.prepare().and_then(|()| node.close()).unwrap();
        end.send(()).unwrap();
    }
    server.unwrap().join().unwrap();
    assert!(
        !pause.has_held_up_a_ledger.load(Ordering::Relaxed),
        "ledger {} waited for a read of history",
        node.tip()
    );
    assert!(node.tip() > 50);
}
