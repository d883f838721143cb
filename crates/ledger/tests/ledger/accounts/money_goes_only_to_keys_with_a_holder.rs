//! Two rules of protocol 3. Ledgers of protocol 2 must still replay as they were closed.

use trellis_ledger::accounts::*;
use trellis_ledger::*;

use super::network::*;
use crate::world::*;

const NOBODY: PublicKey = PublicKey([0; 32]);

/// Protocol 2 applies what `make` gives, and protocol 3 refuses it for good.
#[track_caller]
fn assert_refused_from_protocol_3(rejection: Rejection, make: impl Fn(&Network) -> Payment) {
    let [mut earlier, mut later] = [2, 3].map(Network::at_protocol);
    earlier.set_up();
    later.set_up();
    assert!(earlier.takes(&make(&earlier)));
    later.refuse(&make(&later), rejection);
    assert!(rejection.is_for_good() && !later.takes(&make(&later)));
}

#[test]
fn no_ledger_pays_a_key_that_anyone_can_sign_for() {
    assert_refused_from_protocol_3(Rejection::AnybodysKey, |net| {
        let [real, ..] = net.world.three_payments();
        let mut outputs = Vec::from_iter(real.view().outputs());
        outputs[0].owner = NOBODY;
        let mut unset = draft(&Vec::from_iter(real.view().inputs()), &outputs);
        unset.expiry_ms = net.now_ms() + 60_000;
        net.world.sign(unset, &["alice"])
    });
}

#[test]
fn no_account_pays_out_to_a_key_that_anyone_can_sign_for() {
    assert_refused_from_protocol_3(Rejection::AnybodysKey, |net| {
        let mut terms = net.terms(&[("north", "east", USD, 5)]);
        terms.moves[0].to = Payee::Address(NOBODY);
        net.initiation("north", terms).0
    });
}

#[test]
fn a_signature_that_needs_no_secret_counts_for_nothing() {
    assert_refused_from_protocol_3(Rejection::AnybodysKey, |net| {
        let (mut draft, holder) = (
            net.draft(net.append_action("north", |_| {})),
            key(&signer("north")),
        );
        draft.signers = vec![holder.public(), NOBODY];
        let real = holder.sign(&draft.id(&net.world.network).unwrap());
        draft.with_signatures(&[real, Signature([0; 64])]).unwrap()
    });
}

#[test]
fn only_its_holder_opens_an_address_whose_tag_names_the_first_key() {
    let shops = AccountOrigin {
        tag: AccountOrigin::tag_for(&Hash([7; 32]), &key(&signer("shop")).public()),
        ..origin("west", 0, "shop")
    };
    assert_refused_from_protocol_3(Rejection::OtherHolder, |net| {
        let (mut action, admin) = (
            net.opening_action(shops.clone(), "shop", "west"),
            key("west"),
        );
        if let Act::Open(opening) = &mut action.act {
            opening.mandate = Mandate::sign(&admin, &action.account, "shop", 0, admin.public());
        }
        net.sign(action, &["west"])
    });
    let mut net = Network::at_protocol(3);
    assert!(net.takes(&net.opening(shops, "shop", "west")));
}
