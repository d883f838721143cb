//! The queues of each connection, with the bounds of a real node's (`node/src/links`).
//!
//! What a node has written to a socket is beyond recall, and stays in the sockets' buffers until the peer reads it. Only
//! when those are full do messages wait in the outbox, where a newer one can replace an older, and where they are dropped.
//!
//! The sockets of lanes and of history take little more than is on the wire. A message that has not come that far is
//! still in its sender's hands, and no second copy of it is queued.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use trellis_replica::{Channel, ReadingRate, WHOLE_SHARE, share_of_intake};

use crate::incarnation::Incarnation;
use crate::parcel::Parcel;

/// By channel, what the buffers of both sockets hold together. Linux lets them grow only on a connection that is busy.
const SOCKET_BYTES: [u64; 3] = [256 << 10, 4 << 20, 4 << 20];
const OUTBOX_BYTES: [u64; 3] = [1 << 20, 16 << 20, 8 << 20];
/// What a socket of lanes or of history takes beyond what it can send at once.
const UNSENT_BYTES: u64 = 32 << 10;
/// Of TCP, IP and TLS.
const HEADER_BYTES: u64 = 74;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    pub from: Incarnation,
    pub to: Incarnation,
    pub channel: Channel,
}

/// Messages that travel together, and share their packets.
pub struct Write {
    pub route: Route,
    pub parcels: Vec<Rc<Parcel>>,
}

impl Write {
    pub fn bytes(&self) -> u64 {
        self.parcels.iter().map(|parcel| parcel.wire_bytes).sum()
    }

    pub fn packets(&self, packet_bytes: u64) -> u64 {
        self.bytes().div_ceil(packet_bytes - HEADER_BYTES)
    }

    pub fn bytes_with_headers(&self, packet_bytes: u64) -> u64 {
        self.bytes() + self.packets(packet_bytes) * HEADER_BYTES
    }
}

/// A message's part of its sender's share of the intake, until it is dropped.
pub struct Place {
    taken: Rc<Cell<usize>>,
    bytes: usize,
}

impl Drop for Place {
    fn drop(&mut self) {
        self.taken.update(|it| it - self.bytes);
    }
}

#[derive(Default)]
struct Outbox {
    parcels: VecDeque<Rc<Parcel>>,
    bytes: u64,
}

/// What one connection has taken on and not yet brought to the other end.
#[derive(Default)]
struct Backlog {
    /// The bytes that it has taken on, and those that have arrived or were lost.
    taken: u64,
    gone: u64,
    /// By fingerprint, where among those bytes each message ends.
    ends: BTreeMap<u64, u64>,
}

pub struct Connections {
    /// Of lanes and of history, and only those that hold something.
    backlogs: BTreeMap<Route, Backlog>,
    /// The bytes that were written and not yet read, by sender, receiver and channel.
    unread: Vec<[u32; 3]>,
    /// By receiver, sender and channel.
    rates: Vec<Vec<[ReadingRate; 3]>>,
    /// Likewise, what the messages that have been read and not yet handled take of [`WHOLE_SHARE`].
    taken: Vec<Vec<[Rc<Cell<usize>>; 3]>>,
    /// Only those that hold something.
    outboxes: BTreeMap<Route, Outbox>,
    /// The writes that the next flush sends off.
    unflushed: BTreeMap<Route, Vec<Rc<Parcel>>>,
    /// By machine, the writes that have arrived.
    arrived: Vec<Vec<Write>>,
}

impl Connections {
    pub fn new(machines: usize) -> Connections {
        Connections {
            backlogs: BTreeMap::new(),
            unread: vec![[0; 3]; machines * machines],
            rates: vec![vec![Default::default(); machines]; machines],
            taken: Vec::from_iter(
                (0..machines).map(|_| (0..machines).map(|_| Default::default()).collect()),
            ),
            outboxes: BTreeMap::new(),
            unflushed: BTreeMap::new(),
            arrived: (0..machines).map(|_| Vec::new()).collect(),
        }
    }

    fn unread(&mut self, route: Route) -> &mut u32 {
        let pair = route.from.machine * self.arrived.len() + route.to.machine;
        &mut self.unread[pair][route.channel as usize]
    }

    fn has_room(&mut self, route: Route) -> bool {
        u64::from(*self.unread(route)) < SOCKET_BYTES[route.channel as usize]
    }

    fn write(&mut self, route: Route, parcel: Rc<Parcel>) {
        *self.unread(route) += parcel.wire_bytes as u32;
        self.unflushed.entry(route).or_default().push(parcel);
    }

    /// False if there was no room for it.
    pub fn send(&mut self, route: Route, parcel: Rc<Parcel>) -> bool {
        let (fingerprint, bytes) = (parcel.fingerprint, parcel.wire_bytes);
        let holds_a_copy = |backlog: &Backlog| {
            (backlog.ends.get(&fingerprint)).is_some_and(|end| *end > backlog.gone + UNSENT_BYTES)
        };
        if self.backlogs.get(&route).is_some_and(holds_a_copy) {
            return true;
        }
        let fits = self.queue(route, parcel);
        if fits && route.channel != Channel::Votes {
            let backlog = self.backlogs.entry(route).or_default();
            backlog.taken += bytes;
            backlog.ends.insert(fingerprint, backlog.taken);
        }
        fits
    }

    fn queue(&mut self, route: Route, parcel: Rc<Parcel>) -> bool {
        if self.has_room(route) {
            self.write(route, parcel);
            return true;
        }
        let outbox = self.outboxes.entry(route).or_default();
        let stale = outbox
            .parcels
            .iter()
            .rposition(|old| parcel.supersedes(old));
        if let Some(old) = stale.and_then(|place| outbox.parcels.remove(place)) {
            outbox.bytes -= old.wire_bytes;
        } else if outbox.bytes >= OUTBOX_BYTES[route.channel as usize] {
            return false;
        }
        outbox.bytes += parcel.wire_bytes;
        outbox.parcels.push_back(parcel);
        true
    }

    pub fn has_unflushed(&self) -> bool {
        !self.unflushed.is_empty()
    }

    /// Each write must in the end be given to [`Connections::arrive`] or [`Connections::lose`].
    pub fn flush(&mut self) -> impl Iterator<Item = Write> + use<> {
        let unflushed = std::mem::take(&mut self.unflushed).into_iter();
        unflushed.map(|(route, parcels)| Write { route, parcels })
    }

    pub fn arrive(&mut self, write: Write) {
        self.shorten_backlog(&write);
        self.arrived[write.route.to.machine].push(write);
    }

    pub fn lose(&mut self, write: &Write) {
        self.shorten_backlog(write);
        self.release(write);
    }

    fn shorten_backlog(&mut self, write: &Write) {
        if let Some(backlog) = self.backlogs.get_mut(&write.route) {
            backlog.gone += write.bytes();
            if backlog.gone >= backlog.taken {
                self.backlogs.remove(&write.route);
            }
        }
    }

    pub fn has_arrivals(&self, machine: usize) -> bool {
        !self.arrived[machine].is_empty()
    }

    /// As much of what has arrived as one turn takes. A write that is begun is read whole.
    pub fn read(&mut self, machine: usize, now_ms: u64) -> Vec<Write> {
        let (mut shares, rates) = (vec![[0; 3]; self.arrived.len()], &mut self.rates[machine]);
        let fits = |write: &mut Write| {
            let (from, channel) = (write.route.from.machine, write.route.channel);
            let share = &mut shares[from][channel as usize];
            let rate = &mut rates[from][channel as usize];
            let taken = self.taken[machine][from][channel as usize].get();
            let fits = taken + *share < WHOLE_SHARE[channel as usize] && rate.paid_ms() <= now_ms;
            for parcel in write.parcels.iter().filter(|_| fits) {
                *share += share_of_intake(channel, parcel.wire_bytes as usize);
                rate.charge(now_ms, channel, parcel.wire_bytes as usize);
            }
            fits
        };
        let read = Vec::from_iter(self.arrived[machine].extract_if(.., fits));
        read.iter().for_each(|write| self.release(write));
        read
    }

    /// For a message that has been read.
    pub fn place(&self, route: Route, parcel: &Parcel) -> Place {
        let taken =
            self.taken[route.to.machine][route.from.machine][route.channel as usize].clone();
        let bytes = share_of_intake(route.channel, parcel.wire_bytes as usize);
        taken.update(|it| it + bytes);
        Place { taken, bytes }
    }

    /// The write has been read or lost, which makes room in the sockets for what waits in the outbox.
    fn release(&mut self, write: &Write) {
        let route = write.route;
        *self.unread(route) -= write.bytes() as u32;
        let Some(mut outbox) = self.outboxes.remove(&route) else {
            return;
        };
        while self.has_room(route)
            && let Some(parcel) = outbox.parcels.pop_front()
        {
            outbox.bytes -= parcel.wire_bytes;
            self.write(route, parcel);
        }
        if !outbox.parcels.is_empty() {
            self.outboxes.insert(route, outbox);
        }
    }

    pub fn empty_outboxes(&mut self, is_ended: impl Fn(&Route) -> bool) {
        self.outboxes.retain(|route, _| !is_ended(route));
        self.backlogs.retain(|route, _| !is_ended(route));
    }

    /// The machine's process has ended, and its connections with it.
    pub fn close(&mut self, machine: usize) {
        let stays = |route: &Route| route.from.machine != machine && route.to.machine != machine;
        self.outboxes.retain(|route, _| stays(route));
        self.backlogs.retain(|route, _| stays(route));
        for write in std::mem::take(&mut self.arrived[machine]) {
            self.release(&write);
        }
    }
}
