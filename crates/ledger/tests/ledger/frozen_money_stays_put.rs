//! The issuer of a freezable asset can stop an owner from spending it. Nobody else can, and no other asset is touched.

use std::convert::Infallible;

use trellis_ledger::*;

use crate::world::*;

/// A world with a freezable asset, of which `ann` is the issuer.
struct Scene {
    world: World,
    gold: AssetId,
    ledgers: Vec<Ledger>,
}

fn treasury() -> KeySet {
    key_set(2, &["alice", "bob"])
}

impl Scene {
    /// `alice`, `bob` and their joint address get 100 each, and `ann` one, with the help of an output of the `mint`.
    fn new(mut world: World) -> Scene {
        let gold = world.state.rulebook().assets.len() as AssetId;
        let rules = AssetRules {
            code: "GOLD".into(),
            decimals: 3,
            freezable: true,
            issuer: key_set(1, &["ann"]),
        };
        let admins = ["north", "east", "south", "ann"];
        let ledgers = vec![world.endorse(&world.motion(Amendment::AddAsset(rules), &admins))];
        let mut scene = Scene {
            world,
            gold,
            ledgers,
        };
        let joint = Output {
            owner: treasury().joint_address(),
            asset: gold,
            amount: 100,
        };
        let mut issue = scene.hand_over(key("mint").public(), USD, "mint");
        issue.outputs.extend([joint, output("ann", gold, 1)]);
        issue
            .outputs
            .extend(["alice", "bob"].map(|name| output(name, gold, 100)));
        issue.supply_changes = change(gold, 301, 0);
        assert_eq!(
            scene.close(&[scene.world.sign(issue, &["mint", "ann"])]),
            [true]
        );
        scene
    }

    /// The owner's newest unspent output of the asset goes to `payee`.
    fn hand_over(&self, owner: PublicKey, asset: AssetId, payee: &str) -> PaymentBuilder {
        let World { state, outputs, .. } = &self.world;
        let is_held = |number: &u64| {
            let held = outputs[*number as usize];
            (held.owner, held.asset) == (owner, asset) && !state.spent().is_spent(*number)
        };
        let number = (0..outputs.len() as u64).rfind(is_held).unwrap();
        PaymentBuilder {
            expiry_ms: state.tip().close_time_ms + 60_000,
            ..draft(
                &[number],
                &[output(payee, asset, outputs[number as usize].amount)],
            )
        }
    }

    fn pay(&self, payer: &str, asset: AssetId, payee: &str) -> Payment {
        self.world
            .sign(self.hand_over(key(payer).public(), asset, payee), &[payer])
    }

    fn orders(&self, freezes: Vec<Freeze>) -> PaymentBuilder {
        PaymentBuilder {
            freezes,
            ..self.hand_over(key("ann").public(), self.gold, "ann")
        }
    }

    fn freeze(&self, owner: PublicKey, frozen: bool) -> Payment {
        let order = Freeze {
            asset: self.gold,
            owner,
            frozen,
        };
        self.world.sign(self.orders(vec![order]), &["ann"])
    }

    /// Says which of the payments the ledger applied.
    fn close(&mut self, payments: &[Payment]) -> Vec<bool> {
        let ledger = self.world.close(payments);
        let applied = ledger.payments().map(|(_, applied)| applied).collect();
        self.ledgers.push(ledger);
        applied
    }

    /// It must not matter whether the payment was found to be funded before.
    fn judge(&self, payment: &Payment) -> Result<(), Rejection> {
        let World { state, outputs, .. } = &self.world;
        let read = |number| Ok::<_, Infallible>(outputs[number as usize]);
        let time_ms = state.tip().close_time_ms + 1;
        let mut checked = trellis_ledger::check_payments(&state.network(), &[payment.view()])[0];
        let afresh = state.judge(payment.view(), time_ms, read);
        let Ok(funding) = checked.check_funding(payment.view(), read);
        assert_eq!(checked.is_funded(), funding.is_ok());
        let funded = state.judge_with(payment.view(), time_ms, &mut checked, read);
        assert_eq!(afresh, funded);
        afresh.unwrap()
    }
}

/// A freezable asset is added. Alice is frozen and fails to pay, Bob is frozen too, and the same payment follows her thaw.
pub fn story(world: &mut World) -> Vec<Ledger> {
    let mut scene = Scene::new(world.clone());
    let [alice, bob] = ["alice", "bob"].map(|name| key(name).public());
    let payment = scene.pay("alice", scene.gold, "desk");
    assert_eq!(
        scene.close(&[scene.freeze(alice, true), payment.clone()]),
        [true, false]
    );
    assert_eq!(scene.close(&[scene.freeze(bob, true)]), [true]);
    let thrice = [payment.clone(), scene.freeze(alice, false), payment];
    assert_eq!(scene.close(&thrice), [false, true, true]);
    assert_eq!(scene.close(&[scene.freeze(bob, false)]), [true]);
    *world = scene.world;
    scene.ledgers
}

#[test]
fn a_freeze_counts_from_the_next_payment_and_survives_replays_and_checkpoints() {
    let mut world = World::new();
    let mut replayed = world.state.clone();
    for ledger in story(&mut world) {
        replayed.replay(&ledger).unwrap();
        replayed = borsh::from_slice(&encode(&replayed)).unwrap();
    }
    assert!(replayed.frozen().is_empty());
}

#[test]
fn a_checkpoint_with_another_owner_frozen_differs_from_its_header() {
    let mut scene = Scene::new(World::new());
    scene.close(&[scene.freeze(PublicKey([7; 32]), true)]);
    let mut bytes = encode(&scene.world.state);
    let place = bytes.windows(32).position(|it| it == [7; 32]).unwrap();
    bytes[place] = 8;
    assert!(borsh::from_slice::<State>(&bytes).is_err());
}

#[test]
fn no_kind_of_payment_spends_frozen_money_and_none_is_refused_for_good() {
    let mut scene = Scene::new(World::new());
    let (gold, alice, joint) = (
        scene.gold,
        key("alice").public(),
        treasury().joint_address(),
    );
    for owner in [alice, joint] {
        scene.close(&[scene.freeze(owner, true)]);
    }
    // What she gets later is frozen too.
    assert_eq!(scene.close(&[scene.pay("bob", gold, "alice")]), [true]);
    let plain = scene.hand_over(alice, gold, "desk");
    let redeeming = PaymentBuilder {
        outputs: Vec::new(),
        supply_changes: change(gold, 0, 100),
        ..plain.clone()
    };
    let thawing = PaymentBuilder {
        freezes: vec![Freeze {
            asset: gold,
            owner: alice,
            frozen: false,
        }],
        ..plain.clone()
    };
    let jointly = PaymentBuilder {
        key_sets: vec![treasury()],
        ..scene.hand_over(joint, gold, "desk")
    };
    let mut exchange = scene.hand_over(key("bob").public(), USD, "alice");
    exchange.inputs.extend(&plain.inputs);
    exchange.outputs.extend(&plain.outputs);
    for (draft, signers) in [
        (plain, &["alice"][..]),
        (redeeming, &["alice", "ann"]),
        (thawing, &["alice", "ann"]),
        (exchange, &["bob", "alice"]),
        (jointly, &["bob", "alice"]),
    ] {
        let input = *draft.inputs.last().unwrap();
        let payment = scene.world.sign(draft, signers);
        assert_eq!(scene.judge(&payment), Err(Rejection::Frozen { input }));
        assert_eq!(scene.close(&[payment]), [false]);
    }
    assert!(!Rejection::Frozen { input: 0 }.is_for_good());
    assert_eq!(scene.judge(&scene.pay("alice", USD, "bob")), Ok(()));
}

#[test]
fn only_the_issuer_of_a_freezable_asset_can_freeze_or_thaw() {
    let scene = Scene::new(World::new());
    let (gold, owner) = (scene.gold, key("alice").public());
    let judge = |asset, frozen, signer| {
        let freezes = vec![Freeze {
            asset,
            owner,
            frozen,
        }];
        let draft = PaymentBuilder {
            freezes,
            ..scene.hand_over(key(signer).public(), USD, signer)
        };
        scene
            .judge(&scene.world.sign(draft, &[signer]))
            .map_err(|it| (it, it.is_for_good()))
    };
    assert_eq!(
        judge(USD, true, "mint"),
        Err((Rejection::NotFreezable { asset: USD }, true))
    );
    assert_eq!(
        judge(9, true, "mint"),
        Err((Rejection::UnknownAsset { asset: 9 }, false))
    );
    let missing = Err((Rejection::MissingIssuer { asset: gold }, false));
    assert_eq!(
        [judge(gold, true, "mint"), judge(gold, false, "alice")],
        [missing; 2]
    );
}

#[test]
fn an_order_that_cannot_be_read_is_rejected_and_not_confirmed_without_effect() {
    let scene = Scene::new(World::new());
    let mut bytes = scene.freeze(key("alice").public(), true).bytes().to_vec();
    let flag = bytes.len() - 65;
    bytes[flag] = 2;
    assert_eq!(
        scene.judge(&Payment::parse(bytes).unwrap()),
        Err(Rejection::NoFreeze)
    );
}

#[test]
fn the_list_is_bounded_and_a_full_one_can_be_thawed() {
    let mut scene = Scene::new(World::new());
    let asset = scene.gold;
    let owner =
        |number: usize| PublicKey(Domain::new("trellis/test").hash(&number.to_le_bytes()).0);
    for first in (0..MAX_FROZEN_OWNERS).step_by(32) {
        let orders = (first..first + 32).map(|it| Freeze {
            asset,
            owner: owner(it),
            frozen: true,
        });
        let payment = scene.world.sign(scene.orders(orders.collect()), &["ann"]);
        assert_eq!(scene.close(&[payment]), [true]);
    }
    let one_more = key("alice").public();
    assert_eq!(
        scene.judge(&scene.freeze(one_more, true)),
        Err(Rejection::TooManyFrozen { asset })
    );
    assert_eq!(scene.close(&[scene.freeze(owner(0), false)]), [true]);
    assert_eq!(scene.judge(&scene.freeze(one_more, true)), Ok(()));
}

#[test]
fn no_number_of_decimals_passes_for_the_flag() {
    let mut honest = World::new().genesis.rulebook();
    let mut forged = honest.clone();
    honest.assets[0].freezable = true;
    forged.assets[0].decimals += 128;
    assert_ne!(honest.hash(), forged.hash());
}

#[test]
fn a_joint_address_is_frozen_though_none_of_its_keys_is() {
    let mut scene = Scene::new(World::new());
    let joint = treasury().joint_address();
    scene.close(&[scene.freeze(joint, true)]);
    let draft = PaymentBuilder {
        key_sets: vec![treasury()],
        ..scene.hand_over(joint, scene.gold, "desk")
    };
    let input = draft.inputs[0];
    let payment = scene.world.sign(draft, &["alice", "bob"]);
    assert_eq!(scene.judge(&payment), Err(Rejection::Frozen { input }));
    assert_eq!(scene.judge(&scene.pay("alice", scene.gold, "desk")), Ok(()));
}
