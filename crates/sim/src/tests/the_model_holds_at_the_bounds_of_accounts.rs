//! No drawn run comes near these bounds. The bench fails a test if the model and the ledger differ on any effect.

use trellis_ledger::accounts::{Move, Outcome, Payee, Step, Terms};
use trellis_ledger::{Hash, Payment};

use super::bench::{Bench, GAP_MS};
use crate::Writer;
use crate::network::test_key;

/// Each has 512 authorizations of transfers that do not exist.
fn full_appends(writer: &mut Writer, count: u64, expiry_ms: u64) -> Vec<Payment> {
    let initiator = writer.address;
    let step = |number: u64| {
        let mut transfer = Hash([0; 32]);
        transfer.0[..8].copy_from_slice(&number.to_le_bytes());
        Step::Authorize {
            transfer,
            initiator,
            expiry_ms,
        }
    };
    let steps = |at: u64| (512 * at..512 * (at + 1)).map(step).collect();
    let lasts_ms = expiry_ms + 10 * GAP_MS;
    Vec::from_iter((0..count).map(|at| writer.append(steps(at), lasts_ms)))
}

fn count(bench: &Bench, outcome: Outcome) -> usize {
    let outcomes = bench.chain.accounts.audit.outcomes();
    outcomes.filter(|it| *it == outcome).count()
}

#[test]
fn entries_beyond_the_bound_get_no_room_and_the_rest_lapse_by_shares() {
    let mut bench = Bench::new();
    let (mut busy, mut quiet) = (bench.open("busy"), bench.open("quiet"));
    let expiry_ms = bench.state.tip().close_time_ms + GAP_MS;
    let mut appends = full_appends(&mut busy, 129, expiry_ms);
    appends.extend(full_appends(&mut quiet, 1, expiry_ms));
    assert_eq!(bench.close(&appends), [true; 130]);
    assert_eq!(count(&bench, Outcome::NoRoom), 512);
    bench.close(&[]);
    assert_eq!(
        bench
            .chain
            .accounts
            .get(&quiet.address)
            .unwrap()
            .open_entries(),
        0
    );
    bench.close(&[]);
    assert_eq!(count(&bench, Outcome::Lapsed), 2 * 1_024);
}

#[test]
fn once_its_siblings_fill_the_sponsors_bound_an_account_keeps_2048_entries() {
    let mut bench = Bench::new();
    for (name, appends) in [("first", 128), ("second", 128), ("third", 5)] {
        let mut writer = bench.open(name);
        let expiry_ms = bench.state.tip().close_time_ms + 10 * GAP_MS;
        bench.close(&full_appends(&mut writer, appends, expiry_ms));
    }
    assert_eq!(count(&bench, Outcome::NoRoom), 512);
}

#[test]
fn a_firm_that_fills_the_events_leaves_the_next_its_share() {
    let mut bench = Bench::new();
    let (mut first, mut second) = (bench.open("first"), bench.open("second"));
    // These come late, so each append has 37,888 bytes of results.
    let expiry_ms = bench.state.tip().close_time_ms;
    let lanes = [&mut first, &mut second].map(|it| full_appends(it, 20, expiry_ms));
    let applied = bench.close_lanes(&[&lanes[0], &lanes[1]]);
    let counts = applied
        .chunks(20)
        .map(|it| it.iter().filter(|it| **it).count());
    assert_eq!(Vec::from_iter(counts), [14, 4]);
}

#[test]
fn settled_transfers_take_the_room_that_the_protocol_says() {
    let mut bench = Bench::new();
    let (mut payer, expiry_ms) = (bench.open("payer"), bench.expiry_ms());
    let to_itself = Move {
        from: payer.address,
        to: Payee::Address(payer.address),
        asset: 0,
        amount: 1,
    };
    let step = Step::Initiate(Terms {
        moves: vec![to_itself],
        expiry_ms,
        reference: vec![7; 64],
    });
    let appends = Vec::from_iter((0..250).map(|_| payer.append(vec![step.clone(); 10], expiry_ms)));
    let applied = bench.close(&appends);
    assert_eq!((applied[0], applied[249]), (true, false));
}

#[test]
fn a_basis_may_be_512_appends_old_and_no_more() {
    let mut bench = Bench::new();
    let (mut writer, expiry_ms) = (bench.open("writer"), bench.expiry_ms());
    let late = [(); 2].map(|()| writer.append(vec![], expiry_ms));
    for _ in 0..4 {
        let appends = [(); 128].map(|()| writer.append(vec![], expiry_ms));
        assert_eq!(bench.close(&appends), [true; 128]);
        writer.post(&bench.chain.accounts);
    }
    assert_eq!(bench.close(&late), [true, false]);
}

#[test]
fn a_sponsor_opens_32_accounts_and_no_more() {
    let mut bench = Bench::new();
    let opening = |at| {
        let writer = Writer::new(bench.chain.network, "f1", 0, &format!("client-{at}"));
        writer.opening(&test_key("f1"), bench.expiry_ms())
    };
    let applied = bench.close(&Vec::from_iter((0..33).map(opening)));
    assert_eq!(applied.iter().position(|it| !it), Some(32));
}
