use std::process::Command;

use trellis_client::api::{
    ActionKind, Address, EffectKind, ErrorCode, OutputStatus, PaymentStatus,
};
use trellis_client::{Client, ClientError};
use trellis_ledger::accounts::*;
use trellis_ledger::trust::{Change, Edit, Roster};
use trellis_ledger::{
    Amendment, Charter, Hash, Output, Payment, PaymentBuilder, PublicKey, Rejection, SecretKey,
};
use trellis_node::key_file;

use crate::network::{Network, OTHER, VALIDATOR, WATCHER, admin, alice, bob, eventually};

fn holder(name: &str) -> SecretKey {
    admin(&format!("holder {name}"))
}

/// Runs `trellis account` against the watcher, with each key in a file of its own name. Gives its code and all that it said.
fn trellis_account(network: &Network, arguments: &str) -> (i32, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_trellis"));
    command
        .current_dir(network.folder.path())
        .arg("account")
        .args(arguments.split(' '));
    let output = command
        .env("TRELLIS_NODE", format!("http://{}", network.api(WATCHER)))
        .output()
        .unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.code().unwrap(), said)
}

#[track_caller]
fn assert_says(network: &Network, arguments: &str, code: i32, words: &str) {
    let said = trellis_account(network, arguments);
    assert!(said.0 == code && said.1.contains(words), "{said:?}");
}

fn mandate(firm: &str, holder_name: &str) -> String {
    let holder = holder(holder_name).public();
    format!("mandate {firm} --sponsor {firm} --holder {holder} --key admin-{firm}")
}

async fn move_to_protocol_2(network: &Network) {
    let charter = Charter {
        protocol: 2,
        ..network.genesis.charter.clone()
    };
    let edit = Edit {
        network: network.id,
        firm: "a".into(),
        serial: 1,
        expiry_ms: u64::MAX,
        follows: None,
        change: Change::Amend(Amendment::SetCharter(charter)),
    };
    let signed = edit
        .unsigned()
        .signed_by(&admin("a"))
        .signed_by(&admin("b"));
    network
        .client(VALIDATOR)
        .submit_edit(&signed)
        .await
        .unwrap();
    for node in [VALIDATOR, WATCHER, OTHER] {
        let node = network.client(node);
        eventually(async || {
            node.network()
                .await
                .ok()
                .filter(|it| it.charter.protocol == 2)
        })
        .await;
    }
}

async fn append(network: &Network, account: PublicKey, key: &str, append: Append) -> Payment {
    let (act, expiry_ms) = (Act::Append(append), network.expiry_ms().await);
    let draft = Action { account, act }.draft(expiry_ms);
    draft.sign(&network.id, &[&holder(key)]).unwrap()
}

/// The ledger that confirmed it, once the watcher has that too, and its first output.
async fn confirm(network: &Network, node: usize, payment: &Payment) -> (u64, u64) {
    let status = network.settle(node, payment).await;
    let PaymentStatus::Confirmed {
        ledger,
        first_output,
    } = status
    else {
        panic!("{status:?}");
    };
    eventually(async || network.client(WATCHER).ledger_info(ledger).await.ok()).await;
    (ledger, first_output)
}

async fn balance(node: &Client, account: &PublicKey) -> u64 {
    let held = eventually(async || node.account(account).await.ok()).await;
    let totals = eventually(async || node.balances(account).await.ok())
        .await
        .balances;
    assert_eq!(
        (totals[0].amount, totals[0].outputs),
        (held.account.balances[0].amount, 0)
    );
    totals[0].amount.0
}

#[tokio::test]
async fn from_the_motion_that_brings_them_to_a_new_key() {
    let mut network = Network::found_at_protocol(1).run().await;
    let keys = [("admin-a", admin("a")), ("admin-b", admin("b"))];
    for (name, key) in keys
        .into_iter()
        .chain(["a", "b", "new"].map(|it| (it, holder(it))))
    {
        key_file::write(&network.folder.path().join(name), &key).unwrap();
    }
    assert_says(
        &network,
        &mandate("a", "a"),
        2,
        "need version 2 of the protocol",
    );
    move_to_protocol_2(&network).await;

    assert_says(
        &network,
        &mandate("a", "a").replace("admin-a", "admin-b"),
        2,
        "not the admin key",
    );
    for firm in ["a", "b"] {
        assert_says(&network, &mandate(firm, firm), 0, "trellis account open");
        assert_says(
            &network,
            "open mandate.json --key new",
            2,
            "the mandate is for the key",
        );
        assert_says(
            &network,
            &format!("open mandate.json --key {firm} --url ftp://x"),
            1,
            "http://",
        );
        assert_says(
            &network,
            &format!("open mandate.json --key {firm} --url https://{firm}.example"),
            0,
            "since ledger",
        );
        // After an unclear answer, the holder is told to run it again.
        let again = format!("open mandate.json --key {firm}");
        assert_says(&network, &again, 0, "already");
    }
    let watcher = network.client(WATCHER);
    let address = async |firm| {
        watcher
            .accounts(Some(firm), None, 9)
            .await
            .unwrap()
            .accounts[0]
            .address
            .0
    };
    let (a, b) = (address("a").await, address("b").await);
    let first = watcher.accounts(None, None, 1).await.unwrap();
    assert_eq!(
        (first.accounts[0].address.0, first.next),
        (a.min(b), Some(Address(a.max(b))))
    );

    // A deposit is no output that anyone holds.
    let deposit = PaymentBuilder {
        expiry_ms: network.expiry_ms().await,
        inputs: vec![0],
        outputs: vec![Output {
            owner: a,
            asset: 0,
            amount: 1_000,
        }],
        ..PaymentBuilder::default()
    };
    let (_, number) = confirm(
        &network,
        WATCHER,
        &deposit.sign(&network.id, &[&alice()]).unwrap(),
    )
    .await;
    assert_eq!(
        watcher.output(number).await.unwrap().status,
        OutputStatus::Spent
    );
    assert_eq!(balance(&watcher, &a).await, 1_000);

    // The largest append goes by way of a watcher, and its transfer is authorized at the other firm.
    let moves = [
        (Payee::Account(b), 300),
        (Payee::Address(bob().public()), 20),
    ];
    let moves = moves.map(|(to, amount)| Move {
        from: a,
        to,
        asset: 0,
        amount,
    });
    let expiry_ms = network.expiry_ms().await;
    let steps = vec![Step::Initiate(Terms {
        moves: moves.into(),
        expiry_ms,
        reference: Vec::new(),
    })];
    let large = Append {
        steps,
        records: vec![7; MAX_ACTION_BYTES - 400],
        ..Append::default()
    };
    let initiation = append(&network, a, "a", large.clone()).await;
    let append_id = initiation.view().id(&network.id);
    let transfer = large
        .transfers(a, append_id)
        .next()
        .unwrap()
        .id(&network.id)
        .unwrap();
    let accepted = confirm(&network, WATCHER, &initiation).await;
    let steps = vec![Step::Authorize {
        transfer,
        initiator: a,
        expiry_ms,
    }];
    let authorization = append(
        &network,
        b,
        "b",
        Append {
            steps,
            ..Append::default()
        },
    )
    .await;
    let (ledger, _) = confirm(&network, OTHER, &authorization).await;

    assert_eq!(confirm(&network, OTHER, &initiation).await, accepted);
    let stale = append(&network, a, "a", Append::default()).await;
    let status = network.settle(WATCHER, &stale).await;
    assert!(matches!(
        status,
        PaymentStatus::Rejected {
            rejection: Rejection::Conflict { append: 1 },
            ..
        }
    ));
    assert_eq!(
        [balance(&watcher, &a).await, balance(&watcher, &b).await],
        [680, 300]
    );
    check_reads(&network, ledger, transfer, append_id, a).await;

    // The accounts outlast a restart, and then one gets a new key.
    network.kill(WATCHER);
    network.start(WATCHER);
    assert_eq!(balance(&watcher, &a).await, 680);
    assert_says(&network, &mandate("a", "new"), 0, "trellis account rekey");
    assert_says(
        &network,
        "rekey mandate.json --key new --old-key b",
        1,
        "present key has not signed",
    );
    assert_says(
        &network,
        "rekey mandate.json --key new --old-key a",
        0,
        "since ledger",
    );
    assert_says(&network, &format!("show {}", a.address()), 0, "(serial 1)");
    assert_says(&network, "show", 0, "6.80 USD");
}

/// What the watcher says of the transfer that `ledger` settled.
async fn check_reads(network: &Network, ledger: u64, transfer: Hash, append: Hash, a: PublicKey) {
    let (watcher, roster) = (
        network.client(WATCHER),
        Roster::new(network.genesis.map.clone()),
    );
    let effects = watcher.ledger_effects(ledger, None, 0, 2).await.unwrap();
    let kinds = Vec::from_iter(effects.effects.iter().map(|it| it.kind));
    assert_eq!(
        (kinds, effects.next),
        (vec![EffectKind::Accepted, EffectKind::Ended], Some(2))
    );
    let own = watcher
        .ledger_effects(ledger, Some(Address(a)), 0, 9)
        .await
        .unwrap()
        .effects;
    assert_eq!(
        (own.len(), own[0].id, own[0].outcome),
        (1, Some(transfer), Some(Outcome::Settled))
    );

    let receipt = watcher
        .receipt(&transfer, None, None, None)
        .await
        .unwrap()
        .receipt;
    receipt.verify(&network.id, &roster, "a").unwrap();
    let details = async |id| watcher.payment(&id).await.unwrap().payment;
    assert_eq!(details(transfer).await.transfer.unwrap().append, append);
    assert_eq!(
        details(append).await.action.unwrap().kind,
        ActionKind::Append
    );
    let totals: serde_json::Value = watcher
        .get(&format!("/v1/ledgers/{ledger}/totals"))
        .await
        .unwrap();
    assert_eq!(totals["totals"][0]["paid"], "320");
    assert_eq!(
        watcher.balances(&bob().public()).await.unwrap().balances[0]
            .amount
            .0,
        20
    );
    let statement = network.raw(
        WATCHER,
        &format!("GET /v1/addresses/{}/statement", bob().public().address()),
        "\r\n",
    );
    assert!(statement.contains(&a.address()), "{statement}");
    let history = watcher
        .get::<serde_json::Value>(&format!("/v1/addresses/{}/history", a.address()))
        .await;
    assert!(matches!(history, Err(ClientError::Api(it)) if it.code == ErrorCode::NotFound));

    let sealed = watcher.sealed_accounts(Some("b")).await.unwrap().sealed;
    assert!(roster.convinces(
        "b",
        &roster.sealers(&network.id, &sealed.header, &sealed.seals)
    ));
    assert_eq!(sealed.open().unwrap().len(), 2);
}
