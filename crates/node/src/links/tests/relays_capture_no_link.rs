//! Whoever answers at an address can pass the connection on to another node, and then hold back what it likes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use trellis_replica::{Input, Message};

use super::peer::{NOWHERE, PATIENCE, Peer, free_address, linked_pair, roster};
use crate::inbox::Item;

/// It has no key. Once it is muted, it reads and drops all that comes.
struct Relay {
    address: String,
    state: Arc<State>,
    _runtime: Runtime,
}

#[derive(Default)]
struct State {
    is_muted: AtomicBool,
    accepted: AtomicUsize,
}

impl Relay {
    fn to(target: &str) -> Relay {
        let (address, runtime) = (free_address(), Runtime::new().unwrap());
        let listener = runtime.block_on(TcpListener::bind(&address)).unwrap();
        let (state, target) = (Arc::<State>::default(), target.to_owned());
        let shared = state.clone();
        runtime.spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                let far = TcpStream::connect(&target).await.unwrap();
                let ((near_in, near_out), (far_in, far_out)) =
                    (near.into_split(), far.into_split());
                tokio::spawn(copy(near_in, far_out, shared.clone()));
                tokio::spawn(copy(far_in, near_out, shared.clone()));
                shared.accepted.fetch_add(1, Ordering::Relaxed);
            }
        });
        Relay {
            address,
            state,
            _runtime: runtime,
        }
    }

    fn mute(&self) {
        self.state.is_muted.store(true, Ordering::Relaxed);
    }
}

async fn copy(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, state: Arc<State>) {
    let mut bytes = [0; 16 << 10];
    while let Ok(length @ 1..) = from.read(&mut bytes).await {
        if !state.is_muted.load(Ordering::Relaxed) && to.write_all(&bytes[..length]).await.is_err()
        {
            return;
        }
    }
}

fn inputs_within(peer: &Peer, time: Duration) -> Vec<Input> {
    let (deadline, mut entries) = (Instant::now() + time, Vec::new());
    while Instant::now() < deadline {
        peer.links.receive(deadline, &mut entries);
    }
    let inputs = entries.into_iter().filter_map(|entry| match entry.item {
        Item::Input(input) => Some(input),
        Item::Command(_) => None,
    });
    inputs.collect()
}

#[test]
fn an_address_of_the_map_gives_no_link_with_a_key_that_is_listed_elsewhere() {
    let address = free_address();
    let far = Peer::start(1, &roster(&[(1, &address), (2, NOWHERE)]));
    let relay = Relay::to(&address);
    let near = Peer::start(
        2,
        &roster(&[(1, NOWHERE), (2, &free_address()), (3, &relay.address)]),
    );
    let began = Instant::now();
    while relay.state.accepted.load(Ordering::Relaxed) < 9 {
        assert!(began.elapsed() < PATIENCE, "it stopped dialling");
        for peer in [&near, &far] {
            let inputs = inputs_within(peer, Duration::from_millis(20));
            assert!(inputs.is_empty(), "{inputs:?}");
        }
    }
}

#[test]
fn a_link_through_a_seed_makes_way_for_one_at_the_listed_address() {
    let address = free_address();
    let both = roster(&[(1, &address), (2, NOWHERE)]);
    let (mut far, relay) = (Peer::start(1, &both), Relay::to(&address));
    let mut near = Peer::seeded(2, None, relay.address.clone());
    near.until_linked(far.key);
    far.until_linked(near.key);

    near.links.follow(both);
    near.until_linked(far.key);
    relay.mute();
    near.send(&far, Message::WantSeal(1));
    assert_eq!(far.next_message(), (near.key, Message::WantSeal(1)));
}

#[test]
fn a_link_ends_once_a_proxy_on_its_way_delivers_nothing() {
    let address = free_address();
    let mut far = Peer::start(1, &roster(&[(1, &address), (2, NOWHERE)]));
    let relay = Relay::to(&address);
    let mut near = Peer::start(2, &roster(&[(1, &relay.address), (2, &free_address())]));
    near.until_linked(far.key);
    far.until_linked(near.key);
    relay.mute();
    near.until_unlinked(far.key);
    far.until_unlinked(near.key);
}

#[test]
fn a_link_lasts_though_neither_replica_has_anything_to_say() {
    let (one, _two) = linked_pair();
    let inputs = inputs_within(&one, Duration::from_secs(26));
    assert!(inputs.is_empty(), "{inputs:?}");
}
