//! Holding every final answer to the ledgers of the first node.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use tokio::task::spawn_blocking;
use trellis_client::Client;
use trellis_ledger::{Confirmation, Hash};

use super::sending::{Delivery, Fate};
use crate::plan::Setting;

const FETCHED_AT_ONCE: usize = 2;

/// By sequence, and then in the order of their outputs.
type Confirmations = BTreeMap<u64, Vec<Confirmation>>;

pub async fn wrong_answers(
    setting: &Setting,
    network: Hash,
    deliveries: &[Delivery],
) -> anyhow::Result<u64> {
    let mut named = BTreeSet::new();
    for fate in deliveries.iter().flat_map(|it| &it.fates) {
        if let Fate::Confirmed { ledger, .. } = fate {
            named.insert(*ledger);
        }
    }
    let client = Client::new(&setting.url(0))?;
    if let Some(last) = named.last() {
        client.stream_ledgers(Some(*last)).await?.next().await?;
    }
    let fetch = async |sequence: u64| {
        let ledger = client.ledger(sequence).await;
        let ledger = ledger.with_context(|| format!("cannot check ledger {sequence}"))?;
        anyhow::Ok((
            sequence,
            spawn_blocking(move || ledger.confirmations(&network)).await?,
        ))
    };
    let ledgers = stream::iter(named).map(fetch).buffered(FETCHED_AT_ONCE);
    Ok(count_wrong(deliveries, &ledgers.try_collect().await?))
}

fn count_wrong(deliveries: &[Delivery], ledgers: &Confirmations) -> u64 {
    let is_wrong = |(id, fate): &(&Hash, &Fate)| match **fate {
        Fate::Open => false,
        Fate::Wronged => true,
        Fate::Confirmed {
            ledger,
            first_output,
            ..
        } => {
            let taken = &ledgers[&ledger];
            let place = taken.binary_search_by_key(&first_output, |it| it.first_output);
            !place.is_ok_and(|place| taken[place].id == **id)
        }
    };
    let count = |it: &Delivery| it.ids.iter().zip(&it.fates).filter(is_wrong).count() as u64;
    deliveries.par_iter().map(count).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_is_wrong_unless_its_ledger_has_that_payment_at_that_output() {
        let taken = |id, first_output| Confirmation {
            id: Hash([id; 32]),
            first_output,
        };
        let ledgers = [
            (1, vec![taken(1, 10), taken(2, 12)]),
            (2, vec![taken(3, 14)]),
        ]
        .into();
        let wrong = |fate| {
            let (ids, fates) = (vec![Hash([2; 32])], vec![fate]);
            count_wrong(
                &[Delivery {
                    phase: 0,
                    due: 0,
                    sent: 0,
                    ids,
                    fates,
                    refusals: 0,
                }],
                &ledgers,
            )
        };
        let confirmed = |ledger, first_output| Fate::Confirmed {
            at: 0,
            ledger,
            first_output,
        };
        assert_eq!([confirmed(1, 12), Fate::Open].map(wrong), [0; 2]);
        let lies = [
            confirmed(1, 10),
            confirmed(1, 13),
            confirmed(2, 12),
            Fate::Wronged,
        ];
        assert_eq!(lies.map(wrong), [1; 4]);
    }
}
