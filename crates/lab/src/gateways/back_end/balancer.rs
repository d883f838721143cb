//! The load balancer in front of a firm's twins, which checks `/ready` as `docs/gateway/running.md` asks.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use super::api::{Api, Call, Failure};

const CHECK_TIME: Duration = Duration::from_secs(2);
const BETWEEN_CHECKS: Duration = Duration::from_millis(500);

pub struct Balancer {
    /// The first, and any twin.
    gateways: Vec<Api>,
    are_ready: [AtomicBool; 2],
    twin_share: f64,
}

impl Balancer {
    pub fn new(gateways: Vec<Api>, twin_share: f64) -> Balancer {
        Balancer {
            gateways,
            are_ready: Default::default(),
            twin_share,
        }
    }

    /// A request that has gone to a gateway stays there, until it is answered or times out.
    pub async fn send(&self, call: &Call) -> Result<Bytes, Failure> {
        let are_ready = self
            .are_ready
            .each_ref()
            .map(|it| it.load(Ordering::Relaxed));
        let is_for_twin = match are_ready {
            [first, twin] if first != twin => twin,
            _ => rand::random_bool(self.twin_share),
        };
        self.gateways[usize::from(is_for_twin)].send(call).await
    }

    /// With one gateway there is no choice, and this returns at once.
    pub async fn check_health(self: Arc<Self>) {
        let check = async |(api, is_ready): (&Api, &AtomicBool)| loop {
            let reply = timeout(CHECK_TIME, api.send(&Call::get("/ready"))).await;
            is_ready.store(matches!(reply, Ok(Ok(_))), Ordering::Relaxed);
            sleep(BETWEEN_CHECKS).await;
        };
        if let [first, twin] = &self.gateways[..] {
            join_all([
                check((first, &self.are_ready[0])),
                check((twin, &self.are_ready[1])),
            ])
            .await;
        }
    }
}
