//! A payment that finds the API's queue full never reaches the replica, yet its answer must be true of the ledger that it names.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, thread};

use bytes::Bytes;
use futures_util::future::join_all;
use trellis_client::Client;
use trellis_client::api::{MAX_SUBMIT_PAYMENTS, PaymentStatus};
use trellis_ledger::Output;

use super::alone::{found_alone_with, reserve_api_port, step_in};
use super::key;
use super::the_replica_waits_for_no_input::{PATIENCE, spend};
use crate::run;

/// Four times the retries that the queue takes.
const REQUESTS: usize = 16;

/// Sends `copies` of a confirmed payment, and returns how many answers named a ledger.
async fn send_again(node: &Client, copies: Bytes) -> usize {
    let reply = node.submit_bytes(copies, MAX_SUBMIT_PAYMENTS, MAX_SUBMIT_PAYMENTS, PATIENCE);
    let (mut answers, mut dated) = (reply.await.unwrap(), 0);
    while let Some((_, answer)) = answers.next().await.unwrap() {
        let answer = answer.unwrap();
        let is_confirmed = matches!(answer.status, PaymentStatus::Confirmed { .. });
        assert_eq!(is_confirmed, answer.as_of.is_some(), "{answer:?}");
        dated += usize::from(is_confirmed);
    }
    dated
}

#[tokio::test]
async fn no_copy_in_a_flood_of_a_confirmed_payment_is_refused_as_of_a_later_ledger() {
    let root = tempfile::tempdir().unwrap();
    let coin = Output {
        owner: key("ann").public(),
        asset: 0,
        amount: 100,
    };
    let mut config = found_alone_with(root.path(), Some(coin));
    let _port = reserve_api_port(&mut config);
    let node = Client::new(&format!("http://{}", config.api.listen)).unwrap();
    let (network, is_over) = (config.network, Arc::new(AtomicBool::new(false)));
    let for_node = is_over.clone();
    let hooks = step_in(move |_| match for_node.load(Ordering::Relaxed) {
        true => Err(io::Error::other("the test is over")),
        false => Ok(()),
    });
    let running = thread::spawn(move || run(config, hooks));
    let spent = tokio::time::timeout(PATIENCE, spend(&node, network, coin)).await;
    let copies = Bytes::from(spent.unwrap().bytes().repeat(MAX_SUBMIT_PAYMENTS));
    let dated = join_all((0..REQUESTS).map(|_| send_again(&node, copies.clone()))).await;
    is_over.store(true, Ordering::Relaxed);
    running.join().unwrap().unwrap_err();
    assert!(dated.into_iter().sum::<usize>() > 0);
}
