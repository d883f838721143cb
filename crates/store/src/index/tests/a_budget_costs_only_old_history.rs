use std::time::{Duration, Instant};

use trellis_replica::History;

use super::chain::{Chain, OWNERS, Running, owner};
use crate::index::{Entry, IndexError, Order, OwnedOutput, Reader};

/// Closes ledgers until the indexes have forgotten more than `before`. Returns the last ledger that they have forgotten.
fn fold(chain: &mut Chain, running: &Running, before: u64) -> u64 {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        assert!(Instant::now() < deadline, "the indexes forget nothing");
        chain.close(20);
        running.catch_up(chain);
        match running.index.read(&chain.tip(), |it| Ok(it.forgotten())) {
            Ok(Some(forgotten)) if forgotten > before => return forgotten,
            _ => std::thread::sleep(Duration::from_millis(20)),
        }
    }
}

fn assert_exact_or_refused(chain: &Chain, reader: &Reader) -> Result<(), IndexError> {
    let forgotten = reader.forgotten().unwrap();
    let is_refused = |error: Option<IndexError>| matches!(error, Some(IndexError::Forgotten(last)) if last == forgotten);
    for (id, place) in &chain.places {
        assert_eq!(
            reader.place(id)?,
            (place.ledger > forgotten).then_some(*place)
        );
    }
    for owner in (0..OWNERS).map(owner) {
        let unspent = chain.unspent[chain.log.tip() as usize].iter();
        let expected = unspent
            .filter(|(_, it)| it.owner == owner)
            .map(|(number, it)| OwnedOutput {
                number: *number,
                asset: it.asset,
                amount: it.amount,
            });
        assert!(reader.holdings(&owner, |held| held.from(0).eq(expected))?);

        let all = chain.entries[&owner].iter();
        let kept: Vec<Entry> = all
            .filter(|it| it.cursor.ledger > forgotten)
            .cloned()
            .collect();
        let mut entries = Vec::<Entry>::new();
        let ending = loop {
            match reader.history(
                &owner,
                Order::NewestFirst,
                entries.last().map(|it| it.cursor),
                7,
            ) {
                Ok((page, true)) => entries.extend(page),
                other => break other.err(),
            }
        };
        assert!(is_refused(ending) && entries.iter().rev().eq(&kept));
        assert!(is_refused(
            reader.history(&owner, Order::OldestFirst, None, 7).err()
        ));

        // Ledger n closes at n + 1 seconds.
        let statement =
            |first: u64| reader.statement(&owner, (first + 1) * 1_000..u64::MAX, usize::MAX);
        assert_eq!(statement(forgotten + 1)?.unwrap().entries, kept);
        assert!(is_refused(statement(forgotten).err()));
    }
    Ok(())
}

#[test]
fn balances_and_recent_history_stay_exact_and_the_rest_is_refused_through_two_folds() {
    let (mut chain, folder) = (Chain::new(1, 100), tempfile::tempdir().unwrap());
    (0..30).for_each(|_| chain.close(20));
    let mut forgotten = 0;
    for _ in 0..2 {
        let running = Running::with_budget(folder.path(), &chain, Some(1));
        forgotten = fold(&mut chain, &running, forgotten);
        drop(running);
        let running = Running::with_budget(folder.path(), &chain, Some(1 << 40));
        running.catch_up(&chain);
        let check = || {
            running
                .index
                .read(&chain.tip(), |it| assert_exact_or_refused(&chain, it))
        };
        while let Err(error) = check() {
            assert!(matches!(error, IndexError::IndexingGenesis), "{error}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

#[test]
fn indexes_whose_budget_is_removed_know_every_payment_again() {
    let (mut chain, folder) = (Chain::new(1, 100), tempfile::tempdir().unwrap());
    (0..30).for_each(|_| chain.close(20));
    let running = Running::with_budget(folder.path(), &chain, Some(1));
    fold(&mut chain, &running, 0);
    drop(running);
    let running = Running::start(folder.path(), &chain);
    running.catch_up(&chain);
    for (id, place) in &chain.places {
        let found = running.index.read(&chain.tip(), |it| it.place(id));
        assert_eq!(found.unwrap(), Some(*place));
    }
}
