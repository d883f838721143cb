//! An input may have to come from the disk, and votes would wait while the replica's thread read it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use trellis_client::Client;
use trellis_client::api::PaymentStatus;
use trellis_ledger::{Hash, OUTPUT_BYTES, Output, Payment, PaymentBuilder};

use super::alone::{Call, found_alone_with, reserve_api_port, step_in};
use super::key;
use crate::run;

/// With its checksum.
const READ_OF_AN_OUTPUT: Call = Call::Read {
    bytes: OUTPUT_BYTES + 4,
};
pub(super) const PATIENCE: Duration = Duration::from_secs(60);

/// Returns the payment by which a ledger has spent `coin`, which is output 0.
pub(super) async fn spend(node: &Client, network: Hash, coin: Output) -> Payment {
    loop {
        tokio::time::sleep(Duration::from_millis(20)).await;
        let Ok(latest) = node.network().await else {
            continue;
        };
        let draft = PaymentBuilder {
            expiry_ms: latest.close_time_ms + 60_000,
            inputs: vec![0],
            outputs: vec![coin],
            ..PaymentBuilder::default()
        };
        let payment = draft.sign(&network, &[&key("ann")]).unwrap();
        let answer = node.submit(&payment, PATIENCE).await;
        if answer.is_ok_and(|it| matches!(it.status, PaymentStatus::Confirmed { .. })) {
            return payment;
        }
    }
}

#[tokio::test]
async fn the_input_of_a_lone_payment_is_read_by_a_worker() {
    let root = tempfile::tempdir().unwrap();
    let coin = Output {
        owner: key("ann").public(),
        asset: 0,
        amount: 100,
    };
    let mut config = found_alone_with(root.path(), Some(coin));
    let _port = reserve_api_port(&mut config);
    let node = Client::new(&format!("http://{}", config.api.listen)).unwrap();
    let disk = Arc::new((Mutex::new(Vec::new()), AtomicBool::new(false)));
    let (network, for_node) = (config.network, disk.clone());
    let hooks = step_in(move |call| {
        let (readers, is_over) = &*for_node;
        if call == READ_OF_AN_OUTPUT {
            (readers.lock()).extend(thread::current().name().map(String::from));
        }
        match is_over.load(Ordering::Relaxed) {
            true => Err(io::Error::other("the test is over")),
            false => Ok(()),
        }
    });
    let running = thread::spawn(move || run(config, hooks));
    let spent = tokio::time::timeout(PATIENCE, spend(&node, network, coin)).await;
    let readers = disk.0.lock().clone();
    disk.1.store(true, Ordering::Relaxed);
    running.join().unwrap().unwrap_err();
    spent.expect("the payment was not confirmed");
    assert!(!readers.contains(&"replica".into()), "{readers:?}");
    assert!(readers.contains(&"api-work".into()), "{readers:?}");
}
