//! An experiment: what a payment costs in the indexes. `INDEX_WAY=journal|tables|tuned|journal-tuned` and `NEW_TABLES`, with `--nocapture`.

use rand::{RngExt, SeedableRng};
use trellis_ledger::{Batch, Hash, Ledger, Output, PaymentBuilder, Proposal, PublicKey, Results, SecretKey, Signature};

use super::chain::Chain;
use crate::index::entries::Draft;
use crate::index::keys::Salt;

/// Microseconds of CPU, and bytes written, by the whole process.
fn spent() -> (f64, f64) {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let ticks: f64 =
        stat.rsplit(')').next().unwrap().split(' ').skip(12).take(2).map(|n| n.parse::<f64>().unwrap()).sum();
    let io = std::fs::read_to_string("/proc/self/io").unwrap();
    (ticks * 1e4, io.split_whitespace().nth(3).unwrap().parse().unwrap())
}

#[test]
fn cost() {
    let Ok(way) = std::env::var("INDEX_WAY") else { return };
    let (mut rng, key) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), SecretKey::from_seed([1; 32]));
    let mut payment = || {
        let [payer, payee] = [(); 2].map(|()| PublicKey(rng.random()));
        let outputs =
            [payee, payer].map(|owner| Output { owner, asset: 1, amount: rng.random_range(1..1 << 27) }).into();
        let inputs = vec![rng.random_range(0..60_000_000)];
        let payment = PaymentBuilder { inputs, outputs, signers: vec![payer], ..Default::default() };
        payment.with_signatures(&[Signature([0; 64])]).unwrap().bytes().to_vec()
    };
    let batch =
        |_| Batch::sign(&Hash::default(), &key, 1, vec![], (0..1_000).flat_map(|_| payment()).collect()).unwrap();
    let (batches, header) = ((0..18).map(batch).collect(), Chain::new(1, 0).tip());
    let proposal = Proposal::sign(&key, &header, 0, vec![]);
    let mut ledger = Ledger { header, proposal, batches, results: Results(vec![0xff; 2_250]) };

    let folder = tempfile::tempdir().unwrap();
    let database = fjall::Database::builder(folder.path()).cache_size(16 << 20).worker_threads(1).open().unwrap();
    let options = || if way.ends_with("tuned") { crate::index::tables::options() } else { Default::default() };
    let new_tables = std::env::var("NEW_TABLES").map_or(4, |text| text.parse().unwrap());
    let merging = std::sync::Arc::new(fjall::compaction::Leveled::default().with_l0_threshold(new_tables));
    let entries = database.keyspace("entries", || options().compaction_strategy(merging)).unwrap();
    let before = spent();
    for sequence in 1..=200 {
        (ledger.header.sequence, ledger.header.output_count) = (sequence, 60_000_000 + 36_000 * sequence);
        let mut draft = Draft::default();
        // A new salt makes the same payments look like new ones, among new owners.
        draft.add(&Hash::default(), &Salt(rng.random()), &ledger);
        if way.starts_with("journal") {
            let mut batch = database.batch();
            draft.write(|key, value| Ok::<_, ()>(batch.insert(&entries, key, value))).unwrap();
            batch.commit().unwrap();
        } else {
            let mut table = entries.start_ingestion().unwrap();
            draft.write(|key, value| table.write(key, value)).unwrap();
            table.finish().unwrap();
        }
        // In a node, merging has seconds between ledgers to finish.
        std::thread::sleep(std::time::Duration::from_millis(20));
        while database.active_compactions() > 0 {
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    }
    let (after, count) = (spent(), 200.0 * 18_000.0);
    let (cpu, written, kept) =
        ((after.0 - before.0) / count, (after.1 - before.1) / count, entries.disk_space() as f64 / count);
    println!("{way} {new_tables}: {cpu:.1} µs, {written:.0} bytes written, {kept:.0} bytes kept");
}
