//! How many bytes an order takes, for one second of the mix of `workloads/scheme.toml` at 30,000 orders a second.
//!
//! The appends are really encoded, encrypted and signed. What they would take in a packed batch is [calculated](packing).

mod packing;
mod traffic;

use trellis_books::RecordsVersion;

use self::traffic::{Form, ORDERS_PER_S};

/// Each firm's lane has up to 20 batches a second, with 112 bytes of header. There are at most 137 lanes.
fn headers_per_order(firms: usize) -> f64 {
    (firms.min(137) * 20 * 112) as f64 / ORDERS_PER_S as f64
}

type Change = fn(&mut Form);

fn main() {
    let harmonic: f64 = (1..300).map(|rank| 1.0 / f64::from(rank)).sum();
    let others = (1..300).map(|rank| 55.0 / f64::from(rank) / harmonic);
    let many = Vec::from_iter([45.0].into_iter().chain(others));
    let changes: [(&str, Change); 6] = [
        ("version 1", |_| {}),
        ("compact records", |it| it.version = RecordsVersion::Two),
        ("short hashes", |it| it.has_short_hashes = true),
        ("one root of bindings", |it| it.has_one_root = true),
        ("(with UUIDs for keys)", |it| it.has_uuids = true),
        ("(and for customers)", |it| it.has_uuid_customers = true),
    ];
    for shares in [&[45.0, 25.0, 10.0, 20.0][..], &many] {
        println!(
            "\n{:24} records   signed   packed  on lanes",
            format!("{} firms", shares.len())
        );
        let mut form = Form::default();
        for (name, change) in changes {
            change(&mut form);
            let (appends, mut sums) = (traffic::one_second(shares, form), [0; 3]);
            for payment in &appends {
                let append = payment.view().append().expect("it is one");
                sums[0] += append.records.len();
                sums[1] += payment.bytes().len();
                sums[2] += packing::length(&append, payment.view().expiry_ms(), shares.len());
            }
            let [records, signed, packed] = sums.map(|it| it as f64 / ORDERS_PER_S as f64);
            // Packets add 5%.
            let on_lanes = 1.05 * (packed + headers_per_order(shares.len()));
            println!("{name:24} {records:7.0} {signed:8.0} {packed:8.0} {on_lanes:9.0}");
        }
    }
}
