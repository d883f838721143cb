//! Asking several partners at once, so that a slow one holds nothing up and a quick one shuts nobody out.

use std::collections::HashMap;
use std::pin::pin;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout_at};

use crate::error::Reply;
use crate::partners::unavailable;

/// How long it waits at most.
const LONGEST: Duration = Duration::from_secs(5);

/// Between two requests to a partner that has been failing for that long. Many that are down so cost little.
pub fn gap_after_failing(time: Duration) -> Duration {
    (time / 10).clamp(Duration::from_secs(1), Duration::from_secs(30))
}

/// Gives each firm's answer, in order. All get until `patience` ends, and more only until one has given an answer that `will_do`.
pub async fn poll<T, F: Future<Output = Reply<T>>>(
    firms: Vec<String>,
    ask: impl Fn(String) -> F,
    patience: impl Future<Output = ()>,
    will_do: impl Fn(&str, &T) -> bool,
) -> Vec<(String, Reply<T>)> {
    let (began, mut waiting) = (Instant::now(), FuturesUnordered::new());
    for (place, firm) in firms.iter().enumerate() {
        waiting.push(ask(firm.clone()).map(move |answer| (place, answer)));
    }
    let (mut answers, mut has_one, mut is_patient) = (HashMap::new(), false, true);
    let mut patience = pin!(patience);
    while is_patient || !has_one {
        tokio::select! {
            biased;
            next = timeout_at(began + LONGEST, waiting.next()) => {
                let Ok(Some((place, answer))) = next else { break };
                has_one |= answer.as_ref().is_ok_and(|it| will_do(&firms[place], it));
                answers.insert(place, answer);
            }
            () = &mut patience, if is_patient => is_patient = false,
        }
    }
    let with_answer = |(place, firm): (usize, String)| {
        let late = || Err(unavailable(&firm, "it did not answer in time"));
        let answer = answers.remove(&place).unwrap_or_else(late);
        (firm, answer)
    };
    firms.into_iter().enumerate().map(with_answer).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each firm's name is how many milliseconds it takes. Gives those that were heard, and the milliseconds that it took.
    async fn heard(firms: &[&str]) -> (Vec<u64>, u128) {
        let ask = |firm: String| async move {
            let delay_ms = firm.parse().unwrap();
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            Ok(delay_ms)
        };
        let (began, firms) = (
            Instant::now(),
            firms.iter().map(|it| it.to_string()).collect(),
        );
        let patience = tokio::time::sleep(Duration::from_secs(1));
        let answers = poll(firms, ask, patience, |_, _| true).await;
        let heard = answers.into_iter().filter_map(|(_, it)| it.ok()).collect();
        (heard, began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn the_quick_do_not_shut_out_the_others_and_the_slow_hold_nothing_up() {
        assert_eq!(heard(&["900", "1"]).await, (vec![900, 1], 900));
        assert_eq!(heard(&["1", "60000"]).await, (vec![1], 1_000));
        assert_eq!(heard(&["3000", "60000"]).await, (vec![3_000], 3_000));
        assert_eq!(heard(&["60000"]).await, (vec![], 5_000));
    }
}
