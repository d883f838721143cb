//! A receipt cannot be forged by fewer firms than a quorum, and one firm cannot make receipts grow.

use std::sync::Arc;

use trellis_ledger::trust::{Change, Edit, Firm, NamedQuorumSet, Node, Role, Roster, SealedMap};
use trellis_ledger::{
    Domain, Genesis, Header, Output, PaymentBuilder, Proof, Receipt, Seal, State,
};
use trellis_sim::network::test_key;
use trellis_sim::{Graph, Plan, genesis_of};

use crate::consortium::{self, play_among};
use crate::stage::{Scene, play};

fn firms(need: u32, numbers: impl IntoIterator<Item = usize>) -> NamedQuorumSet {
    NamedQuorumSet::of_firms(need, numbers.into_iter().map(|firm| format!("f{firm}")))
}

/// A receipt for a payment that no ledger took, sealed with the keys of these names.
fn forged_receipt(genesis: &Genesis, sealers: &[&str]) -> Receipt {
    let (network, first) = (genesis.hash(), State::at_genesis(genesis).tip().clone());
    let outputs = vec![Output {
        owner: test_key("shop").public(),
        asset: 0,
        amount: 1_000_000,
    }];
    let payment = PaymentBuilder {
        outputs,
        ..PaymentBuilder::default()
    }
    .with_signatures(&[])
    .unwrap();
    let leaf = Domain::new("trellis/merkle-leaf")
        .hash(&[&payment.view().id(&network).0[..], &[0; 8]].concat());
    let header = Header {
        sequence: 1_000_000,
        confirmed: leaf,
        confirmed_count: 1,
        ..first
    };
    Receipt {
        payment,
        first_output: 0,
        index: 0,
        path: Vec::new(),
        seals: sealers
            .iter()
            .map(|name| Seal::sign(&network, &test_key(name), &header))
            .collect(),
        header,
    }
}

/// Every quorum needs `f4`, so the map cannot be split although `f4` needs nobody but `f0`.
#[test]
fn one_liar_cannot_forge_a_receipt_for_a_firm_whose_quorum_set_it_satisfies() {
    let mut sets = vec![(1, firms(5, 0..5)); 4];
    sets.push((1, firms(1, [0])));
    let mut plan = Plan::calm(0, Graph::new("one lax firm", sets));
    (plan.charter.safety_margin, plan.charter.liveness_margin) = (1, 0);
    let genesis = genesis_of(&plan).0;
    genesis
        .check_including_safety(&|| true)
        .expect("the map is safe against one liar");
    let proof = |sealers| Proof {
        receipt: forged_receipt(&genesis, sealers),
        maps: Vec::new(),
        later: Vec::new(),
    };
    assert!(proof(&["f0-1"]).verify(&genesis, "f4").is_err());
    assert!(
        proof(&["f0-1", "f1-1", "f2-1", "f3-1", "f4-1"])
            .verify(&genesis, "f4")
            .is_ok()
    );
}

/// Whatever set `late` has in the true chain, and whoever truly sponsored it, plays no part.
#[test]
fn a_forger_cannot_choose_whom_a_later_firm_relies_on() {
    let mut sets = vec![(1, firms(5, 0..7)); 7];
    sets.push((1, firms(2, 0..7)));
    let mut plan = Plan::calm(0, Graph::new("tiers", sets));
    (plan.charter.safety_margin, plan.charter.liveness_margin) = (1, 1);
    let genesis = genesis_of(&plan).0;
    genesis
        .check_including_safety(&|| true)
        .expect("the safety check takes this genesis");
    let (network, first) = (genesis.hash(), State::at_genesis(&genesis).tip().clone());
    let sealed = |header: &Header| {
        ["f5-1", "f6-1"]
            .map(|name| Seal::sign(&network, &test_key(name), header))
            .to_vec()
    };

    // An admission that never was, that no admin signed, and that names the laxest firm as its sponsor.
    let nodes = vec![Node::new(
        "late",
        "late-1",
        Role::Validator,
        "x:1",
        &test_key("made up"),
    )];
    let late = Firm {
        name: "late".into(),
        admin: test_key("made up too").public(),
        trusts: firms(1, [5]),
        nodes,
    };
    let edit = Edit {
        network,
        firm: "f7".into(),
        serial: 1,
        expiry_ms: 0,
        follows: None,
        change: Change::Admit(late),
    };
    let header = Header {
        sequence: 1,
        trust_map: edit.applied_to(&genesis.map).unwrap().hash(),
        ..first.clone()
    };
    let maps = vec![SealedMap {
        seals: sealed(&header),
        header,
        map: edit.applied_to(&genesis.map).unwrap(),
        commits: Vec::new(),
    }];

    let receipt = forged_receipt(&genesis, &["f5-1", "f6-1"]);
    let proof = Proof {
        receipt,
        maps,
        later: Vec::new(),
    };

    assert!(
        proof.verify(&genesis, "f0").is_err(),
        "a founder that needs 5 of 7 refuses it"
    );
    assert!(
        proof.verify(&genesis, "late").is_err(),
        "two firms forged a receipt for a reader that needs 5 of 7"
    );
}

/// A new wallet, and a new node, must go through every change of the map that there has ever been.
#[test]
fn one_firm_cannot_use_up_the_changes_that_a_proof_can_carry_within_a_day() {
    let mut plan = Plan {
        payment_gap_ms: None,
        ..Plan::calm(0, Graph::flat(5, 7))
    };
    (plan.charter.safety_margin, plan.charter.liveness_margin) = (1, 1);
    play(plan, |world| {
        let began_ms = world.now_ms();
        for count in 1..=40 {
            let next = test_key(if count % 2 == 1 { "f6 again" } else { "f6" }).public();
            let edit = world.sign_edit(6, Change::RotateAdmin(next), 600_000);
            assert!(world.submit_edit(6, edit));
            world.wait_for("the edit", |world| world.map_changes().len() >= count)?;
            world.run_for(100)?;
        }
        let hours = (world.now_ms() - began_ms) as f64 / 40.0 * 4_096.0 / 3_600_000.0;
        assert!(
            hours > 24.0,
            "one firm makes 4,096 changes in {hours:.1} hours"
        );
        Ok(())
    });
}

/// A quorum takes five firms, and the node that is asked relies on only three.
#[test]
fn one_request_brings_a_quorum_of_new_keys_to_seal_an_old_ledger() {
    play_among(0, (5, 7), &[0, 1, 2, 3, 4, 5, 6], |it| {
        let (outer, changes) = (it.validator(7), it.world.map_changes().len());
        let lax = it
            .world
            .sign_edit(7, Change::Trust(firms(2, 0..3)), 600_000);
        assert!(it.world.submit_edit(outer, lax));
        let old_ledger = it.settle(changes + 1)? + 1;
        for firm in 0..7 {
            it.enact(consortium::Edit::Rotate(firm))?;
        }
        let today = Arc::new(Roster::new(it.world.map().clone()));
        assert!(!it.world.can_prove_under(outer, old_ledger, &today));
        it.world.want_seals_under(outer, old_ledger, today.clone());
        it.world.run_for(1_000)?;
        assert!(it.world.can_prove_under(outer, old_ledger, &today));
        Ok(())
    });
}
