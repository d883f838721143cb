//! Histories are written by a dishonest validator that is a quorum alone, so only the audit's own checks can object.

use std::convert::Infallible;
use std::process::Command;
use std::sync::Arc;

use serde_json::Value;
use tempfile::TempDir;
use trellis_ledger::accounts::*;
use trellis_ledger::trust::NetworkFile;
use trellis_ledger::{
    Asset, Batch, Checked, Genesis, Hash, Output, PaymentBuilder, Seal, SecretKey, SupplyChange,
};
use trellis_replica::Storage;
use trellis_store::{Folder, Opened, Options, Store, write_genesis};

const NETWORK: &str = "[charter]\nsafety_margin = 0\nrollback_margin = 0\n[[firm]]\nname = 'a'\nvalidators = 1\ntrusts = ['a']\nneed = 1";
const LEDGERS: u64 = 9;
/// The ledger in which a cheat happens.
const CHEAT_AT: u64 = 3;

#[derive(Clone, Copy, PartialEq)]
enum Cheat {
    None,
    Supply,
    ForgedPayment,
    Theft,
    Censorship,
    ForgedBatch,
    ForgedValue,
    Header,
    NoMoreSeals,
    /// No cheat: the last ledger opens an account, which issues money and pays some out.
    Accounts,
    /// The same, but its results hide what came of that.
    HiddenEvents,
    /// No cheat: where slots overlap, that many ledgers can close before any of their seals arrives.
    SealsTrail,
    /// One ledger more than that.
    SealsTrailTooFar,
}

impl Cheat {
    fn stops_seals(self) -> bool {
        matches!(
            self,
            Cheat::NoMoreSeals | Cheat::SealsTrail | Cheat::SealsTrailTooFar
        )
    }

    /// Four windows of two ledgers may lack their seals.
    fn last_ledger(self) -> u64 {
        match self {
            Cheat::SealsTrail => CHEAT_AT + 7,
            Cheat::SealsTrailTooFar => CHEAT_AT + 8,
            _ => LEDGERS,
        }
    }
}

fn key(name: &str) -> SecretKey {
    SecretKey::from_seed([name.len() as u8; 32])
}

fn genesis(cheat: Cheat) -> (Genesis, Vec<u8>, Output) {
    let (network, owner) = (NetworkFile::parse(NETWORK).unwrap(), key("owner").public());
    let mut genesis = Genesis {
        name: "audited".into(),
        close_time_ms: 0,
        map: network.to_map(key, |_| "127.0.0.1:1".into()).unwrap(),
        charter: network.charter,
        assets: vec![Asset {
            code: "USD".into(),
            decimals: 2,
            freezable: false,
            issuer: owner,
            supply: 0,
        }],
        output_count: 0,
        chunks: Vec::new(),
    };
    if cheat.stops_seals() {
        genesis.charter.max_open_slots = if cheat == Cheat::NoMoreSeals { 1 } else { 2 };
    }
    let coin = Output {
        owner,
        asset: 0,
        amount: 500,
    };
    let outputs = genesis.fund(&[coin]).unwrap();
    genesis.assets[0].supply -= u64::from(cheat == Cheat::Supply);
    (genesis, outputs, coin)
}

/// An opening, and an append that issues 70, pays 20 to a wallet, and pays 5 to its own address.
fn actions(network: &Hash) -> Vec<u8> {
    let origin = AccountOrigin {
        sponsor: "a".into(),
        admission: 0,
        tag: Hash::default(),
    };
    let (account, owner) = (origin.address(network), key("owner"));
    let mandate = Mandate::sign(&key("a"), &account, "a", 0, owner.public());
    let act = Act::Open(Opening {
        origin,
        mandate,
        urls: Vec::new(),
    });
    let opening = Action { account, act }.draft(99);
    let moves = [(owner.public(), 20), (account, 5)].map(|(to, amount)| Move {
        from: account,
        to: Payee::Address(to),
        asset: 0,
        amount,
    });
    let steps = vec![Step::Initiate(Terms {
        moves: moves.into(),
        expiry_ms: 99,
        reference: Vec::new(),
    })];
    let act = Act::Append(Append {
        steps,
        ..Append::default()
    });
    let mut append = Action { account, act }.draft(99);
    append.supply_changes = vec![SupplyChange {
        asset: 0,
        issued: 70,
        redeemed: 0,
    }];
    let signed = [opening, append].map(|it| it.sign(network, &[&owner]).unwrap());
    signed.map(|it| it.bytes().to_vec()).concat()
}

/// Each ledger passes the one coin on to its owner again.
fn write_history(cheat: Cheat) -> TempDir {
    let (folder, (genesis, outputs, coin), validator) =
        (tempfile::tempdir().unwrap(), genesis(cheat), key("a-1"));
    let (disk, network) = (
        Arc::new(Folder::new(folder.path().join("store")).unwrap()),
        genesis.hash(),
    );
    write_genesis(disk.clone(), &genesis, &outputs).unwrap();
    let Opened {
        mut store,
        recovered,
        ..
    } = Store::open(disk, Options::new(&validator)).unwrap();
    let mut state = recovered.state;
    for sequence in 1..=cheat.last_ledger() {
        let now = |this: Cheat| cheat == this && sequence == CHEAT_AT;
        let signed_for = |forged: Cheat| {
            if now(forged) {
                Default::default()
            } else {
                network
            }
        };
        let signer = key(if now(Cheat::Theft) {
            "a thief"
        } else {
            "owner"
        });
        let inputs = vec![state.tip().output_count - 1];
        let payment = PaymentBuilder {
            expiry_ms: 99,
            inputs,
            outputs: vec![coin],
            ..PaymentBuilder::default()
        };
        let payment = payment
            .sign(&signed_for(Cheat::ForgedPayment), &[&signer])
            .unwrap();
        let mut payments = payment.bytes().to_vec();
        if matches!(cheat, Cheat::Accounts | Cheat::HiddenEvents) && sequence == LEDGERS {
            payments.extend(actions(&network));
        }
        let batch = Batch::sign(
            &signed_for(Cheat::ForgedBatch),
            &validator,
            sequence,
            vec![],
            payments,
        );
        let batches = vec![batch.unwrap()];
        let mut proposal = state.propose(&validator, sequence, &batches);
        proposal.value.signature.0[0] ^= u8::from(now(Cheat::ForgedValue));
        #[allow(clippy::disallowed_methods)]
        let checked =
            Vec::from_iter(
                batches[0]
                    .payments()
                    .map(|it| match now(Cheat::Censorship) {
                        true => Checked::failed(it.id(&network)),
                        false => Checked::assume_signed(it.id(&network)),
                    }),
            );
        let read = |_| {
            Ok::<_, Infallible>(Output {
                owner: signer.public(),
                ..coin
            })
        };
        let Ok((mut ledger, applied)) = state.close(proposal, batches, &checked, read);
        ledger.header.confirmed_count += u32::from(now(Cheat::Header));
        if cheat == Cheat::HiddenEvents {
            ledger.results.applied.truncate(1);
            ledger.header.results = ledger.results.hash();
        }
        store
            .append_ledger(&ledger, None, &applied, &state)
            .unwrap();
        if !cheat.stops_seals() || sequence < CHEAT_AT {
            store
                .append_seals(
                    sequence,
                    &[Seal::sign(&network, &validator, &ledger.header)],
                )
                .unwrap();
        }
    }
    store.sync_log().unwrap();
    folder
}

fn audit(folder: &TempDir, more: &[&str]) -> (Option<i32>, Value) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_trellis"));
    let output = command
        .args(["audit", "--json"])
        .arg(folder.path())
        .args(more)
        .output()
        .unwrap();
    (
        output.status.code(),
        serde_json::from_slice(&output.stdout).unwrap_or_default(),
    )
}

fn assert_flaw((code, report): (Option<i32>, Value), words: &[&str]) {
    assert_eq!(code, Some(1), "{report}");
    assert!(
        words
            .iter()
            .all(|word| report["flaw"].as_str().unwrap().contains(word)),
        "{report}"
    );
}

#[test]
fn an_honest_history_is_sound_but_only_for_its_own_network() {
    let folder = write_history(Cheat::None);
    let (code, report) = audit(
        &folder,
        &["--network", &genesis(Cheat::None).0.hash().to_string()],
    );
    assert_eq!(code, Some(0), "{report}");
    assert_eq!(
        [
            &report["payments_applied"],
            &report["sealed_through"],
            &report["supplies"]["USD"]
        ],
        [9, 9, 500]
    );
    assert_flaw(
        audit(&folder, &["--network", &"0".repeat(64)]),
        &["not that of the network"],
    );
    assert_eq!(audit(&tempfile::tempdir().unwrap(), &[]).0, Some(2));
}

#[test]
fn a_supply_includes_the_balances_of_accounts() {
    let (code, report) = audit(&write_history(Cheat::Accounts), &[]);
    assert_eq!(code, Some(0), "{report}");
    let counts = [
        "payments_applied",
        "payments_passed_over",
        "transfers_settled",
    ];
    assert_eq!(counts.map(|it| &report[it]), [11, 0, 1]);
    assert_eq!(report["supplies"]["USD"], 570);
}

#[test]
fn seals_may_trail_further_where_slots_overlap() {
    let (code, report) = audit(&write_history(Cheat::SealsTrail), &[]);
    assert_eq!(code, Some(0), "{report}");
    assert_eq!(report["sealed_through"], CHEAT_AT - 1);
}

#[test]
fn each_cheat_is_named_with_its_ledger() {
    for (cheat, words) in [
        (
            Cheat::Supply,
            ["ledger 0", "add up to 500, but its supply is 499"],
        ),
        (Cheat::ForgedPayment, ["ledger 3", "bad signature"]),
        (Cheat::Theft, ["ledger 3", "the rules forbid"]),
        (Cheat::Censorship, ["ledger 3", "passed over"]),
        (Cheat::ForgedBatch, ["ledger 3", "not signed by its author"]),
        (
            Cheat::ForgedValue,
            ["ledger 3", "not signed by its proposer"],
        ),
        (Cheat::Header, ["ledger 3", "its header is not"]),
        (Cheat::HiddenEvents, ["ledger 9", "its header is not"]),
        (Cheat::NoMoreSeals, ["ledger 3", "no quorum's seals"]),
        (Cheat::SealsTrailTooFar, ["ledger 3", "no quorum's seals"]),
    ] {
        assert_flaw(audit(&write_history(cheat), &[]), &words);
    }
}

#[test]
fn a_flipped_bit_is_found() {
    for (file, at, words) in [
        ("log-00000001", 100, "ledger 1: it is damaged"),
        ("genesis-outputs-00000000", 3, "chunk 0"),
    ] {
        let folder = write_history(Cheat::None);
        let path = folder.path().join("store").join(file);
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[at] ^= 1;
        std::fs::write(path, bytes).unwrap();
        assert_flaw(audit(&folder, &[]), &[words]);
    }
}
