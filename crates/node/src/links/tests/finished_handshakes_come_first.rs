//! A peer counts its link as up once its handshakes have ended, so this node must not make that link wait.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::sleep;
use trellis_replica::Channel;

use super::peer::{NETWORK, NOWHERE, PATIENCE, free_address, key, roster};
use crate::Hooks;
use crate::links::handshake::Handshaker;
use crate::links::manager::LinkManager;
use crate::links::{LinkTable, listener};
use crate::metrics::Metrics;

/// A listener that chose at random would get one member right in eight.
const MEMBERS: u8 = 12;

/// The test gives the listener its turns, as a machine that is short of processors would.
#[tokio::test]
async fn finished_handshakes_become_a_link_before_another_connection_is_accepted() {
    let (address, channel_threads) = (free_address(), [(); 3].map(|()| Handle::current()));
    let nodes = Vec::from_iter((0..=MEMBERS).map(|number| (number, NOWHERE)));
    let (_roster, rosters) = watch::channel(Some(roster(&nodes)));
    let (me, hooks, metrics) = (key(0), Hooks::default(), Arc::new(Metrics::new()));
    let manager = Arc::new(LinkManager {
        table: LinkTable::start(
            me.public(),
            &hooks,
            Arc::default(),
            metrics,
            &channel_threads,
        ),
        handshaker: Handshaker::new(NETWORK, &me).unwrap(),
        rosters,
        channel_threads,
    });
    let mut listening = pin!(listener::listen(
        &manager,
        listener::bind(&address).unwrap()
    ));
    let pause = || sleep(Duration::from_millis(20));

    for member in (1..=MEMBERS).map(key) {
        let (handshaker, to) = (Handshaker::new(NETWORK, &member).unwrap(), address.clone());
        let dials = tokio::spawn(async move {
            let [votes, lanes, history] = Channel::ALL.map(|it| handshaker.dial(&to, 0, it));
            tokio::try_join!(votes, lanes, history).unwrap()
        });
        let began = Instant::now();
        while !dials.is_finished() {
            assert!(began.elapsed() < PATIENCE, "the handshakes never ended");
            (0..16).for_each(|_| _ = listening.as_mut().now_or_never());
            pause().await;
        }
        let _strangers = [(); 4].map(|()| std::net::TcpStream::connect(&address).unwrap());
        pause().await;
        // It gives up its turn after each connection that it accepts.
        listening.as_mut().now_or_never();
        assert!(
            manager.table.link(&member.public()).is_some(),
            "a stranger's connection went first"
        );
    }
}
