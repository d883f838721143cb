//! A reader who holds only the genesis gets its proof, also from a node that lacks the seals of keys retired since.

use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;
use trellis_client::Client;
use trellis_client::api::PaymentStatus;
use trellis_ledger::{Hash, Output, PaymentBuilder};
use trellis_node::{DataFolder, key_file};
use trellis_replica::Storage;
use trellis_store::{Folder, Opened, Options, Store};

use crate::consortium::Consortium;
use crate::rotate;

/// Never started before its test needs it, and never rotated.
const WATCHER: &str = "a/a-w1";
const STAYER: &str = "d/d-1";

fn ask_stayer<T>(it: &Consortium, ask: impl AsyncFnOnce(Client) -> T) -> T {
    tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(async { ask(Client::new(&it.api(STAYER)).unwrap()).await })
}

/// The issuer pays itself the one unit that it starts with.
fn pay(it: &Consortium) -> Hash {
    let (issuer, network) = (
        key_file::read(&it.path("issuer.key")).unwrap(),
        it.network.parse().unwrap(),
    );
    ask_stayer(it, async |client| {
        let expiry_ms = client.network().await.unwrap().close_time_ms + 100_000;
        let outputs = vec![Output {
            owner: issuer.public(),
            asset: 0,
            amount: 1,
        }];
        let payment = PaymentBuilder {
            expiry_ms,
            inputs: vec![0],
            outputs,
            ..Default::default()
        };
        let payment = payment.sign(&network, &[&issuer]).unwrap();
        loop {
            let status = client
                .submit(&payment, Duration::from_secs(5))
                .await
                .unwrap()
                .status;
            if status.is_final() {
                assert!(
                    matches!(status, PaymentStatus::Confirmed { .. }),
                    "{status:?}"
                );
                return payment.view().id(&network);
            }
        }
    })
}

/// Leaves the watcher's disk as if it had lost power after every ledger: they are all there, and no seal is.
fn give_watcher_ledgers_without_seals(it: &Consortium) {
    let config = it.config(WATCHER);
    let disk = Arc::new(Folder::new(DataFolder::store_in(&config.data)).unwrap());
    let options = Options::new(&key_file::read(&config.key_file).unwrap());
    let Opened {
        mut store,
        mut recovered,
        ..
    } = Store::open(disk, options).unwrap();
    ask_stayer(it, async |client| {
        for sequence in 1..=client.node_status().await.unwrap().applied {
            let ledger = client.ledger(sequence).await.unwrap();
            let applied = recovered.state.replay(&ledger).unwrap();
            store
                .append_ledger(&ledger, None, &applied, &recovered.state)
                .unwrap();
        }
    });
    store.sync_log().unwrap();
}

#[test]
fn a_node_that_lost_the_seals_on_a_change_of_the_map_gathers_them_before_it_serves_the_change() {
    let mut it = Consortium::found();
    ["a", "b"]
        .into_iter()
        .for_each(|firm| rotate(&mut it, firm, STAYER, 3));
    give_watcher_ledgers_without_seals(&it);
    it.start(WATCHER);
    it.until_in_step(WATCHER);
    let shown = it.ok(&format!(
        "trust show --node {} --genesis genesis.json --firm c",
        it.api(WATCHER)
    ));
    assert!(
        shown.contains(it.ok("key show b/next/node.key").trim()),
        "{shown}"
    );
}

#[test]
fn a_receipt_from_between_two_changes_of_the_map_is_checked_against_the_genesis_alone() {
    let mut it = Consortium::found();
    rotate(&mut it, "a", STAYER, 3);
    let id = pay(&it);
    // Only two of the four keys that sealed it stay.
    ["b", "c"]
        .into_iter()
        .for_each(|firm| rotate(&mut it, firm, STAYER, 3));
    it.start(WATCHER);
    it.until_in_step(WATCHER);
    it.ok(&format!(
        "wallet --home wallet connect {} --network {} --firm c",
        it.api(WATCHER),
        it.network
    ));
    it.ok(&format!("wallet --home wallet receipt {id}"));

    let verify =
        || it.run("wallet --home nowhere verify receipt.json --genesis genesis.json --firm c");
    assert_eq!(verify().0, 0);
    let path = it.path("receipt.json");
    let receipt: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    let is_refused = |change: &dyn Fn(&mut Vec<Value>)| {
        let mut changed = receipt.clone();
        change(changed["maps"].as_array_mut().unwrap());
        std::fs::write(&path, changed.to_string()).unwrap();
        let (code, said) = verify();
        assert!(code == 1 && said.contains("NOT valid"), "{said}\n{changed}");
    };

    // One map will do only if the old key of `b` sealed its own retirement before it was killed, and only if the right
    // three keys are the first to seal the receipt. However many it takes, none may be needless or go unchecked.
    let count = receipt["maps"].as_array().unwrap().len();
    assert!(count > 0);
    for index in 0..count {
        is_refused(&|maps| drop(maps.remove(index)));
        is_refused(&|maps| {
            maps[index]["seals"].as_array_mut().unwrap().truncate(2);
            // A commit may stand in for seals.
            maps[index].as_object_mut().unwrap().remove("commits");
        });
    }
}

#[test]
fn a_wallet_that_has_seen_keys_retired_takes_no_receipt_on_their_word() {
    let mut it = Consortium::found();
    let id = pay(&it);
    it.start(WATCHER);
    it.until_in_step(WATCHER);
    let connect = format!(
        "connect {} --network {} --firm d",
        it.api(WATCHER),
        it.network
    );
    it.ok(&format!("wallet --home wallet {connect}"));
    it.ok(&format!("wallet --home wallet receipt {id} --out old.json"));
    ["a", "b"]
        .into_iter()
        .for_each(|firm| rotate(&mut it, firm, STAYER, 3));
    it.until_in_step(WATCHER);

    // Whoever has the retired keys could have made that file. Once it knows, the wallet remembers.
    it.ok("wallet --home wallet verify old.json");
    for verify in ["verify old.json --update", "verify old.json"] {
        let (code, said) = it.run(&format!("wallet --home wallet {verify}"));
        assert!(code == 1 && said.contains("fetch it again"), "{said}");
    }
    it.ok(&format!("wallet --home another {connect}"));
    assert_eq!(it.run("wallet --home another verify old.json").0, 1);

    it.ok(&format!("wallet --home wallet receipt {id} --out new.json"));
    it.ok("wallet --home another verify new.json");
    it.ok("wallet --home nowhere verify new.json --genesis genesis.json --firm d");
}
