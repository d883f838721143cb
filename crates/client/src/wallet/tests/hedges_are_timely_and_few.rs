//! Requests to made-up nodes, on a clock that jumps ahead whenever all are waiting.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use crate::Client;
use crate::api::ErrorCode;
use crate::wallet::{Attempt, Nodes};

const FROZEN: u64 = 1_000_000;

struct Network {
    nodes: Nodes,
    attempts: AtomicUsize,
}

impl Network {
    /// Three nodes, from the first of which the wallet has had answers in 300 ms. It has a full budget.
    async fn warmed_up() -> Network {
        let clients = vec![Client::new("nowhere:1").unwrap(); 3];
        let network = Network {
            nodes: Nodes::new(clients).unwrap(),
            attempts: AtomicUsize::new(0),
        };
        network.pay(200, [300; 3]).await;
        join_all((0..100).map(|_| network.pay(1, [300; 3]))).await;
        network.attempts.store(0, Relaxed);
        network
    }

    /// Sends `count` payments at once to nodes that take `answer_ms`, and says how long the last took.
    async fn pay(&self, count: usize, answer_ms: [u64; 3]) -> u128 {
        let attempt = |attempt: Attempt| async move {
            self.attempts.fetch_add(1, Relaxed);
            sleep(Duration::from_millis(answer_ms[attempt.node])).await;
            Ok(())
        };
        let began = Instant::now();
        let replies = join_all((0..count).map(|_| self.nodes.deliver_by(attempt))).await;
        assert!(replies.iter().all(Result::is_ok));
        began.elapsed().as_millis()
    }

    fn attempts(&self) -> usize {
        self.attempts.load(Relaxed)
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_in_the_usual_time_is_not_hedged_and_a_later_one_is() {
    let network = Network::warmed_up().await;
    network.pay(1, [290; 3]).await;
    assert_eq!(network.attempts(), 1);
    assert_eq!(network.pay(1, [FROZEN, 200, 200]).await, 500);
    assert_eq!(network.attempts(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_network_that_is_slow_everywhere_gets_few_hedges() {
    let network = Network::warmed_up().await;
    network.pay(1_000, [30_000; 3]).await;
    assert_eq!(network.attempts(), 1_010);
}

#[tokio::test(start_paused = true)]
async fn once_a_hedge_shows_that_a_node_is_stuck_all_that_wait_for_it_move_on() {
    let network = Network::warmed_up().await;
    let took_ms = network.pay(1_000, [FROZEN, 250, 250]).await;
    assert!(took_ms <= 1_000, "{took_ms}");
    assert_eq!(network.attempts(), 2_000);
}

#[tokio::test(start_paused = true)]
async fn nodes_that_put_a_payment_off_are_asked_again_while_another_is_frozen() {
    let network = Network::warmed_up().await;
    let began = Instant::now();
    let attempt = |attempt: Attempt| {
        network.attempts.fetch_add(1, Relaxed);
        async move {
            if attempt.node == 0 {
                sleep(Duration::from_millis(FROZEN)).await;
            } else if began.elapsed() < Duration::from_secs(1) {
                return Err(ErrorCode::NotYet.because("try later").into());
            }
            Ok(())
        }
    };
    network.nodes.deliver_by(attempt).await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(2));
    assert!(network.attempts() <= 12, "{}", network.attempts());
}
