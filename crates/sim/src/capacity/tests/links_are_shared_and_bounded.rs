use std::rc::Rc;

use trellis_ledger::PublicKey;
use trellis_replica::{Channel, Message};

use crate::capacity::{Connections, Pipe, Route, Write};
use crate::incarnation::Incarnation;
use crate::parcel::Parcel;

fn route(to: usize) -> Route {
    let [from, to] = [0, to].map(|machine| Incarnation { machine, number: 1 });
    let channel = Channel::Votes;
    Route { from, to, channel }
}

#[test]
fn a_short_write_does_not_wait_for_another_connections_long_one() {
    let mut pipe = Pipe::new(8_000);
    for (to, bytes) in [(1, 100_000), (2, 1_000)] {
        let (route, parcels) = (route(to), Vec::new());
        assert!(pipe.offer(0, bytes, Write { route, parcels }).is_none());
    }
    let mut passed = Vec::new();
    while let Some(now_ms) = pipe.next_ms() {
        let writes = pipe.drain(now_ms).into_iter();
        passed.extend(writes.map(|write| (write.route.to.machine, now_ms)));
    }
    assert_eq!(passed, [(2, 2), (1, 101)]);
}

#[test]
fn a_peer_that_does_not_read_loses_only_what_the_queues_cannot_hold() {
    let mut connections = Connections::new(2);
    let parcel = Rc::new(Parcel::new(
        Message::Ping(Default::default()).into(),
        &PublicKey::default(),
    ));
    let sends = std::iter::repeat_with(|| connections.send(route(1), parcel.clone()));
    let taken = sends.take(1 << 20).take_while(|fits| *fits).count();
    assert_eq!((taken as u64 * parcel.wire_bytes) >> 10, 256 + 1_024);

    let (mut read, mut now_ms) = (0, 0);
    while connections.has_unflushed() {
        now_ms += 60_000;
        (connections.flush()).for_each(|write| connections.arrive(write));
        let writes = connections.read(1, now_ms);
        read += writes.iter().map(|it| it.parcels.len()).sum::<usize>();
    }
    assert_eq!(read, taken);
}
