use std::collections::BTreeMap;

use trellis_ledger::{AssetId, Hash};
use trellis_replica::History;

use super::chain::{Chain, OWNERS, Running, owner};
use crate::index::{BySize, Entry, Index, IndexError, Order, OwnedOutput, Reader};

/// Indexes some ledgers one at a time, enough for tables to be merged, and the rest at once.
fn indexed() -> (Chain, Running, tempfile::TempDir) {
    let (mut chain, folder) = (Chain::new(1, 100), tempfile::tempdir().unwrap());
    let running = Running::start(folder.path(), &chain);
    for ledger in 1..=88 {
        chain.close(if ledger % 40 == 3 { 150 } else { ledger % 8 });
        if ledger <= 80 || ledger == 88 {
            running.catch_up(&chain);
        }
    }
    (chain, running, folder)
}

pub fn assert_holdings_and_places(chain: &Chain, index: &Index, sequence: u64) {
    let check = |reader: &Reader| {
        for owner in (0..OWNERS).map(owner) {
            let owned = chain.unspent[sequence as usize]
                .iter()
                .filter(|(_, output)| output.owner == owner);
            let expected: Vec<_> = owned
                .map(|(number, output)| OwnedOutput {
                    number: *number,
                    asset: output.asset,
                    amount: output.amount,
                })
                .collect();
            assert_eq!(
                reader.holdings(&owner, |holdings| Vec::from_iter(holdings.from(0)))?,
                expected
            );
        }
        for (id, place) in &chain.places {
            assert_eq!(
                reader.place(id)?,
                (place.ledger <= sequence).then_some(*place)
            );
        }
        assert_eq!(reader.place(&Hash([7; 32]))?, None);
        Ok(())
    };
    index
        .read(&chain.log.header(sequence).unwrap().unwrap(), check)
        .unwrap();
}

#[test]
fn a_read_is_exact_for_the_ledger_that_it_names() {
    let (mut chain, running, _folder) = indexed();
    for sequence in [0, 1, 2, 17, 17, 88, 5, 87] {
        assert_holdings_and_places(&chain, &running.index, sequence);
    }
    chain.close(1);
    assert!(matches!(
        running.index.read(&chain.tip(), |_| Ok(())),
        Err(IndexError::Behind)
    ));
}

#[test]
fn pages_by_size_hold_every_output_once_and_tell_what_remains() {
    let (chain, running, _folder) = indexed();
    let unspent = chain.unspent.last().unwrap();
    for (owner, asset) in (0..OWNERS).flat_map(|number| [0, 1].map(|asset| (owner(number), asset)))
    {
        let owned = unspent
            .iter()
            .filter(|(_, output)| (output.owner, output.asset) == (owner, asset));
        let mut expected = Vec::from_iter(owned.map(|(number, output)| BySize {
            amount: output.amount,
            number: *number,
        }));
        expected.sort_by_key(|output| (u64::MAX - output.amount, output.number));
        for listed in (0..=expected.len()).step_by(3) {
            let after = expected[..listed].last().copied();
            let read =
                |reader: &Reader| reader.holdings(&owner, |held| held.largest(asset, after, 3));
            let page = running.index.read(&chain.tip(), read).unwrap();
            let (wanted, rest) = expected[listed..].split_at(3.min(expected.len() - listed));
            assert_eq!(page.outputs, wanted);
            assert_eq!(
                page.remaining,
                rest.iter().map(|output| output.amount).sum::<u64>()
            );
        }
    }
}

#[test]
fn pages_of_history_neither_skip_nor_repeat_in_either_order() {
    let (chain, running, _folder) = indexed();
    for (owner, expected) in &chain.entries {
        for order in [Order::OldestFirst, Order::NewestFirst] {
            let (mut entries, mut more) = (Vec::<Entry>::new(), true);
            while more {
                let after = entries.last().map(|entry| entry.cursor);
                let page;
                (page, more) = running
                    .index
                    .read(&chain.tip(), |reader| {
                        reader.history(owner, order, after, 7)
                    })
                    .unwrap();
                entries.extend(page);
            }
            if order == Order::NewestFirst {
                entries.reverse();
            }
            assert_eq!(entries, *expected);
        }
    }
}

#[test]
fn a_statement_leads_from_its_opening_balance_to_its_closing_one() {
    let (chain, running, _folder) = indexed();
    for (owner, all) in &chain.entries {
        let balances_before = |time_ms: u64| {
            let mut balances = BTreeMap::<AssetId, u64>::new();
            // Ledger n closes at n + 1 seconds.
            let last = chain
                .unspent
                .iter()
                .take(time_ms.saturating_sub(1) as usize / 1_000)
                .next_back();
            for output in last
                .into_iter()
                .flat_map(BTreeMap::values)
                .filter(|output| output.owner == *owner)
            {
                *balances.entry(output.asset).or_default() += output.amount;
            }
            balances
        };
        for period in [
            0..u64::MAX,
            4_000..12_000,
            4_001..12_001,
            7_000..7_000,
            0..1_000,
            90_000..99_000,
        ] {
            let read = |reader: &Reader| reader.statement(owner, period.clone(), usize::MAX);
            let statement = running.index.read(&chain.tip(), read).unwrap().unwrap();
            assert!(
                statement.entries.iter().eq(all
                    .iter()
                    .filter(|entry| period.contains(&entry.close_time_ms)))
            );
            assert_eq!(statement.opening, balances_before(period.start));
            assert_eq!(statement.closing, balances_before(period.end));
        }
        let too_short = |reader: &Reader| reader.statement(owner, 0..u64::MAX, all.len() - 1);
        assert_eq!(running.index.read(&chain.tip(), too_short).unwrap(), None);
    }
}
