//! Makes `docs/vectors.json`, and fails if the file differs. Other implementations are held to that file, so a
//! difference is a change of protocol. If it is meant, run this test with `WRITE_VECTORS=1`, and update
//! `docs/protocol.md` and the SDK.

use serde_json::{Value, json};
use trellis_ledger::trust::{Change, Edit, Firm, NamedQuorumSet, Node, Notice, Role};
use trellis_ledger::*;

use crate::batch_checks_agree_with_single::edge_cases;
use crate::merkle_paths_prove_one_leaf::leaves;
use crate::missing_seals_are_made_up_for;
use crate::world::*;
use crate::{
    amendments_change_the_rules, frozen_money_stays_put, joint_outputs_need_enough_keys,
    readers_opt_in_to_restarts, receipts_cannot_be_forged, retired_keys_prove_nothing,
    rules_name_each_rejection,
};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors.json");

fn keys() -> Vec<Value> {
    let entry = |name| {
        let (seed, public) = (hex::encode(key(name).seed()), key(name).public());
        json!({ "name": name, "seed": seed, "public": public, "address": public.address() })
    };
    ["alice", "bob", "desk", "mint"].map(entry).into()
}

fn signatures() -> Vec<Value> {
    let (digest, alice) = (Hash([7; 32]), key("alice"));
    let plain = [
        (
            "an ordinary signature",
            alice.public(),
            alice.sign(&digest),
            true,
        ),
        (
            "another key's signature",
            key("bob").public(),
            alice.sign(&digest),
            false,
        ),
    ];
    let entry = |(what, key, signature, valid): (&str, PublicKey, Signature, bool)| {
        assert_eq!(key.verifies(&digest, &signature), valid);
        json!({ "what": what, "key": key, "digest": digest, "signature": signature, "valid": valid })
    };
    plain.into_iter().chain(edge_cases()).map(entry).collect()
}

fn output_json(output: Output) -> Value {
    json!({ "owner": output.owner.address(), "asset": output.asset, "amount": output.amount.to_string() })
}

fn payment_json(world: &World, payment: &Payment) -> Value {
    let view = payment.view();
    let change = |SupplyChange {
                      asset,
                      issued,
                      redeemed,
                  }| json!({ "asset": asset, "issued": issued.to_string(), "redeemed": redeemed.to_string() });
    json!({
        "expiry_ms": view.expiry_ms(),
        "inputs": view.inputs().collect::<Vec<_>>(),
        "outputs": view.outputs().map(output_json).collect::<Vec<_>>(),
        "supply_changes": view.supply_changes().map(change).collect::<Vec<_>>(),
        "signers": view.signers().map(|signer| signer.address()).collect::<Vec<_>>(),
        "spans": view.spans().collect::<Vec<_>>(),
        "reference": hex::encode(view.reference()),
        "id": world.id(payment),
        "bytes": hex::encode(payment.bytes()),
    })
}

fn trees() -> Vec<Value> {
    let entry = |count| {
        let paths: Vec<_> = (0..count)
            .map(|index| merkle::path(leaves(count), index))
            .collect();
        json!({ "leaves": leaves(count), "root": merkle::root(leaves(count)), "paths": paths })
    };
    [0, 1, 2, 5].map(entry).into()
}

/// Good payments; every kind of bad one; nothing; a trust edit; the endorsements that enact it; amendments; a joint address; and freezes.
fn ledgers() -> Vec<Value> {
    let mut world = World::new();
    let mut ledgers = vec![world.close(&world.three_payments())];

    let (bad, _): (Vec<_>, Vec<_>) = rules_name_each_rejection::cases(&world).into_iter().unzip();
    let redeem = PaymentBuilder {
        supply_changes: change(USD, 0, 500),
        ..draft(&[1], &[])
    };
    let redeem = world.sign(redeem, &["alice", "mint"]);
    let thrice = [damaged(&redeem), redeem.clone(), redeem];
    ledgers.push(world.close_batches(vec![
        world.batch("west-1", vec![], &bad),
        world.batch("north-1", vec![], &thrice),
    ]));
    ledgers.push(world.close_batches(Vec::new()));

    let change = Change::Trust(NamedQuorumSet::of_firms(
        3,
        ["north", "east", "south", "west"],
    ));
    let edit = Edit {
        network: world.network,
        firm: "west".into(),
        serial: 1,
        expiry_ms: EXPIRY_MS,
        follows: None,
        change,
    };
    let endorsement = Notice::Endorsement {
        edit: edit.id(),
        map: world.state.roster().hash(),
    };
    let notices = vec![
        Notice::Edit(Box::new(edit.unsigned().signed_by(&key("west")))),
        endorsement.clone(),
    ];
    ledgers.push(world.close_batches(vec![world.batch("west-1", notices, &[])]));
    let endorsing = VALIDATORS.map(|name| world.batch(name, vec![endorsement.clone()], &[]));
    ledgers.push(world.close_batches(endorsing.into()));
    assert_ne!(world.state.tip().trust_map, world.genesis.map.hash());
    ledgers.extend(amendments_change_the_rules::story(&mut world));
    ledgers.extend(joint_outputs_need_enough_keys::story(&mut world));
    ledgers.extend(frozen_money_stays_put::story(&mut world));

    let entry = |ledger: &Ledger| {
        let payments = ledger
            .payments()
            .map(|(payment, applied)| (payment.id(&world.network), applied));
        json!({
            "bytes": hex::encode(encode(ledger)),
            "header": ledger.header,
            "hash": ledger.header.hash(),
            "seal_digest": ledger.header.seal_digest(&world.network),
            "early_seal_digest": EarlySeal::digest(&world.network, &ledger.header),
            "payments": payments.map(|(id, applied)| json!({ "id": id, "applied": applied })).collect::<Vec<_>>(),
        })
    };
    ledgers.iter().map(entry).collect()
}

/// One edit of each kind, each applied to the map that the one before left.
fn edits() -> Vec<Value> {
    let World {
        network, genesis, ..
    } = World::new();
    let node = |firm, name, key_name| {
        Node::new(
            firm,
            name,
            Role::Validator,
            "example.org:7400",
            &key(key_name),
        )
    };
    let trusts = NamedQuorumSet::of_firms(2, ["north", "south"]);
    let nodes = vec![node("inland", "inland-1", "inland-1")];
    let pairs = [["south", "inland"], ["north", "east"]];
    let either_pair = NamedQuorumSet {
        need: 1,
        members: pairs
            .map(|pair| trust::Member::Group(NamedQuorumSet::of_firms(2, pair)))
            .into(),
    };
    let changes = [
        ("east", Change::Trust(trusts.clone())),
        ("east", Change::PutNode(node("east", "east-2", "east-2"))),
        (
            "east",
            Change::PutNode(node("east", "east-1", "another key")),
        ),
        ("north", Change::RetireNode("north-1".into())),
        ("south", Change::RotateAdmin(key("another admin").public())),
        (
            "east",
            Change::Admit(Firm {
                name: "inland".into(),
                admin: key("inland").public(),
                trusts,
                nodes,
            }),
        ),
        ("north", Change::Trust(either_pair)),
        ("north", Change::Expel(vec!["south".into(), "west".into()])),
    ];
    let mut map = genesis.map;
    let entry = |(serial, (firm, change)): (u64, (&str, Change))| {
        let edit = Edit {
            network,
            firm: firm.into(),
            serial,
            expiry_ms: EXPIRY_MS,
            follows: None,
            change,
        };
        map = edit.applied_to(&map).unwrap();
        json!({ "edit": edit, "id": edit.id(), "map": map.hash() })
    };
    (1..).zip(changes).map(entry).collect()
}

/// Another ledger 1, which restarts the network.
fn restart() -> Value {
    let (signed, ledger, change) = readers_opt_in_to_restarts::restart();
    json!({ "id": signed.edit.id(), "ledger": hex::encode(encode(&ledger)), "change": change })
}

/// Other ledgers from 1 on, in which a motion lapses and comes back.
fn more_approvals() -> Vec<String> {
    let ledgers = crate::no_signer_can_void_a_vote::story(&mut World::new());
    ledgers.iter().map(|it| hex::encode(encode(it))).collect()
}

/// Other ledgers from 1 on, whose motions give their precedents. An issuer replaces its keys twice, and then an expulsion
/// is voided and comes back after more than ten minutes.
fn precedents() -> Vec<String> {
    let (mut world, mut ledgers) = (World::new(), Vec::new());
    for (serial, old, new) in [(1, "mint", "ann"), (2, "ann", "mint")] {
        let change = Change::Amend(Amendment::SetIssuer {
            code: "USD".into(),
            issuer: KeySet::new(1, vec![key(new).public()]).unwrap(),
            replaces: world.state.rulebook().issuer_of("USD").cloned(),
        });
        let edit = Edit {
            network: world.network,
            firm: "west".into(),
            serial,
            expiry_ms: u64::MAX,
            follows: world.state.governance().decisions().precedent(&change),
            change,
        };
        let signers = ["west", old, new].map(key);
        ledgers.push(
            world.endorse(
                &signers
                    .iter()
                    .fold(edit.unsigned(), |it, key| it.signed_by(key)),
            ),
        );
        let issuer = world.state.rulebook().issuer_of("USD").unwrap();
        assert_eq!(issuer.keys, [key(new).public()]);
    }
    ledgers.extend(crate::no_signer_can_void_a_vote::late_story(&mut world));
    ledgers.iter().map(|it| hex::encode(encode(it))).collect()
}

/// The occasion after the ledgers of [`more_approvals`].
fn occasion() -> Hash {
    let mut world = World::new();
    crate::no_signer_can_void_a_vote::story(&mut world);
    world.state.governance().occasion()
}

fn receipts() -> Vec<Value> {
    let entry = |(what, receipt, firm, verdict): (
        &str,
        Receipt,
        &str,
        Result<(), ReceiptError>,
    )| json!({ "what": what, "firm": firm, "valid": verdict.is_ok(), "receipt": receipt });
    receipts_cannot_be_forged::cases()
        .into_iter()
        .map(entry)
        .collect()
}

fn proofs(cases: Vec<retired_keys_prove_nothing::Case>) -> Vec<Value> {
    let entry = |case: retired_keys_prove_nothing::Case| json!({ "what": case.what, "firm": case.firm, "known": case.known, "proof": case.proof, "valid": case.valid });
    cases.into_iter().map(entry).collect()
}

/// A rulebook with a freezable asset, and a payment that freezes an owner in it.
fn freeze() -> Value {
    let mut world = World::new();
    let ledgers = frozen_money_stays_put::story(&mut world);
    let (payment, _) = ledgers[2].payments().next().unwrap();
    let order = payment.freezes()[0];
    json!({
        "rulebook": world.state.rulebook().as_ref(),
        "rulebook_hash": world.state.tip().rulebook,
        "order": { "asset": order.asset, "owner": order.owner.address(), "frozen": order.frozen },
        "payment": payment_json(&world, &payment.to_payment()),
    })
}

/// A network of protocol 2, and a first ledger that gives two firms their own ceilings.
fn ceilings() -> Value {
    let mut world = crate::a_firms_ceiling_is_its_own::world();
    let ledger = crate::a_firms_ceiling_is_its_own::story(&mut world);
    json!({
        "genesis": hex::encode(encode(&world.genesis)),
        "ledger": hex::encode(encode(&ledger)),
        "rulebook": world.state.rulebook().as_ref(),
        "rulebook_hash": world.state.tip().rulebook,
    })
}

fn vectors() -> Value {
    let (world, treasury) = (World::new(), joint_outputs_need_enough_keys::treasury());
    json!({
        "hashes": [{ "domain": "trellis/payment", "input": "616263", "hash": Domain::new("trellis/payment").hash(b"abc") }],
        "keys": keys(),
        "signatures": signatures(),
        "genesis": {
            "document": world.genesis,
            "bytes": hex::encode(encode(&world.genesis)),
            "hash": world.network,
            "outputs": world.outputs.iter().copied().map(output_json).collect::<Vec<_>>(),
            "header": world.state.tip(),
            "rulebook": world.state.rulebook().as_ref(),
        },
        "payments": world.three_payments().map(|payment| payment_json(&world, &payment)),
        "joint": {
            "key_set": treasury,
            "address": treasury.joint_address().address(),
            "payment": payment_json(&world, &joint_outputs_need_enough_keys::spend(&world, std::slice::from_ref(&treasury), &["bob", "desk"])),
        },
        "freeze": freeze(),
        "ceilings": ceilings(),
        "trees": trees(),
        "ledgers": ledgers(),
        "receipts": receipts(),
        "proofs": proofs(retired_keys_prove_nothing::cases()),
        "missing_seals": {
            "genesis": hex::encode(encode(&missing_seals_are_made_up_for::world().genesis)),
            "ledger": hex::encode(encode(&missing_seals_are_made_up_for::ledger_with_an_outcome())),
            "proofs": proofs(missing_seals_are_made_up_for::cases()),
        },
        "edits": edits(),
        "restart": restart(),
        "more_approvals": more_approvals(),
        "occasion": occasion(),
        "precedents": precedents(),
        "accounts": crate::accounts::vectors(),
        "guards": crate::accounts::guards(),
    })
}

#[test]
fn the_published_vectors_are_what_the_code_makes() {
    if std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(FILE, format!("{:#}\n", vectors())).unwrap();
    }
    let published: Value = serde_json::from_str(&std::fs::read_to_string(FILE).unwrap()).unwrap();
    for (section, made) in vectors().as_object().unwrap() {
        assert!(
            published[section] == *made,
            "the encoding behind {section:?} has changed; see the top of this file"
        );
    }
}
