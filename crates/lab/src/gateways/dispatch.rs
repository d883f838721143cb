//! The open loop: each order is begun when it is due, however the gateways are doing.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::back_end::BackEnd;
use super::script::Order;
use crate::clock::Clock;
use crate::lateness::{FellBehind, Lateness};
use crate::measure::Latencies;

/// Returns how late the orders were begun, once the last is done. It fails at once if the load falls behind.
pub async fn dispatch(
    script: Arc<[Order]>,
    back_ends: Vec<Arc<BackEnd>>,
    clock: Clock,
) -> anyhow::Result<Latencies> {
    let (starts, mut errands) = (
        Arc::<Mutex<(Lateness, Latencies)>>::default(),
        JoinSet::new(),
    );
    for (number, &order) in (0..).zip(script.iter()) {
        if order.due >= clock.now() {
            clock.until(order.due).await;
        }
        let (back_end, starts) = (
            back_ends[usize::from(order.payer.firm)].clone(),
            starts.clone(),
        );
        errands.spawn(async move {
            {
                let ((rule, lateness), now) = (&mut *starts.lock(), clock.now());
                lateness.record(now.saturating_sub(order.due));
                rule.note(order.due, now)?;
            }
            back_end.carry_out(number, order, clock).await;
            Ok::<(), FellBehind>(())
        });
        while let Some(ended) = errands.try_join_next() {
            ended??;
        }
        tokio::task::consume_budget().await;
    }
    while let Some(ended) = errands.join_next().await {
        ended??;
    }
    Ok(std::mem::take(&mut starts.lock().1))
}
