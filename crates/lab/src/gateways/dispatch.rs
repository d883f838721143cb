//! The open loop: each order is begun when it is due, however the gateways are doing.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::back_end::BackEnd;
use super::script::Order;
use crate::clock::Clock;
use crate::load::Punctuality;
use crate::measure::Latencies;
use crate::workload::OrderKind;

/// Sends these back ends' orders, and returns how late they were begun once the last is done. It fails at once if the load falls behind.
pub async fn dispatch(
    script: Arc<[Order]>,
    back_ends: Vec<Arc<BackEnd>>,
    clock: Clock,
) -> anyhow::Result<Latencies> {
    let sender = |order: &Order| back_ends.iter().find(|it| it.firm == order.payer.firm);
    let punctuality = Arc::new(Punctuality::of(
        script.iter().filter_map(sender).count() as u64
    ));
    let (lateness, mut errands) = (Arc::<Mutex<Latencies>>::default(), JoinSet::new());
    for (number, &order) in (0..).zip(script.iter()) {
        let Some(back_end) = sender(&order).cloned() else {
            continue;
        };
        if order.due >= clock.now() {
            clock.until(order.due).await;
        }
        punctuality.check()?;
        let (punctuality, lateness) = (punctuality.clone(), lateness.clone());
        let script = script.clone();
        errands.spawn(async move {
            let now = clock.now();
            punctuality.note(order.due, now);
            lateness.lock().record(now.saturating_sub(order.due));
            match (
                order.kind,
                &script[number as usize..][..order.payout_rows.into()],
            ) {
                (OrderKind::Payout, []) => {}
                (OrderKind::Payout, rows) => Box::pin(back_end.pay_out(number, rows, clock)).await,
                _ => back_end.carry_out(number, order, clock).await,
            }
        });
        while let Some(ended) = errands.try_join_next() {
            ended?;
        }
        tokio::task::consume_budget().await;
    }
    errands.join_all().await;
    punctuality.check()?;
    Ok(std::mem::take(&mut lateness.lock()))
}
