use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::check::Sighting;
use crate::clock::SECOND;
use crate::fixtures::{setting, smoke_with};
use crate::measure::Tally;
use crate::record::{Errand, Record};
use crate::run::{ClientSummary, LedgerDigest, Summary};

/// 64 MiB among 145 hosts.
const SHARE_BYTES: u64 = 440_000;
const LEDGERS: u64 = 6_000;

/// Meridian's busiest region: 7 firms, 21 nodes and 30% of the peak, for ten minutes, with ten ledgers a second.
#[test]
fn the_busiest_load_host_hands_back_no_more_than_its_share() {
    let setting = setting(&smoke_with(
        &"[[phase]]\nname = 'p'\nduration_s = 100\nrate = 1800\n".repeat(6),
    ));
    let mut rng = SmallRng::seed_from_u64(1);
    let mut errand = || {
        let (due, firm) = (rng.random_range(0..600 * SECOND), rng.random_range(0..7));
        let (phase, ended) = (
            (due / SECOND / 100) as u16,
            due + rng.random_range(SECOND..4 * SECOND),
        );
        let ledger = Some(10 * ended / SECOND);
        Errand {
            phase,
            firm,
            due,
            timed_from: due,
            sent: Some(due),
            ended,
            ledger,
            loser_rejected: None,
        }
    };
    let record = Record {
        errands: (0..600 * 1_800).map(|_| errand()).collect(),
        ..Record::default()
    };
    let mut clients = ClientSummary {
        tally: Tally::new(&setting.network, &setting.workload, &record),
        ..ClientSummary::default()
    };
    for sequence in 0..LEDGERS {
        clients.ledgers.push(LedgerDigest {
            hash: rng.random(),
            close_time_ms: 1_800_000_000_000 + 100 * sequence + rng.random_range(0..50),
            proposer: Some(rng.random_range(0..130)),
            batches: rng.random_range(20..130),
            payments: rng.random_range(400..800),
            payment_bytes: rng.random_range(80_000..160_000),
        });
    }
    // Each node is polled twice a second.
    for poll in 0..1_200 {
        for node in 0..21 {
            let at_ms = 500 * poll + rng.random_range(0..500);
            let sighting = Sighting(at_ms, at_ms / 100);
            clients.sightings.entry(node).or_default().push(sighting);
        }
    }
    let proposed = |ledger: u64| Some(ledger * SECOND / 10 - SECOND / 2);
    clients.tally.split_waits(&record.errands, proposed);
    let folder = tempfile::tempdir().unwrap();
    Summary {
        clients: Some(clients.clone()),
        ..Summary::default()
    }
    .write(folder.path())
    .unwrap();
    let bytes = std::fs::metadata(Summary::path(folder.path(), 0))
        .unwrap()
        .len();
    assert!(bytes <= SHARE_BYTES, "{bytes} bytes");
    println!("{bytes} bytes");
    let read = Summary::read(&Summary::path(folder.path(), 0)).unwrap();
    let read = read.clients.unwrap();
    assert!(read.ledgers == clients.ledgers && read.sightings == clients.sightings);
    assert!(read.tally.heard == clients.tally.heard);
}
