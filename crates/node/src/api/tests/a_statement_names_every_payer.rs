use trellis_ledger::{Hash, KeySet, Output, PaymentBuilder};

use super::others_in;
use crate::tests::key;

#[test]
fn a_joint_address_stands_only_for_its_own_keys() {
    let [ana, ben, clerk, chief] = ["ana", "ben", "clerk", "chief"].map(key);
    let desk = KeySet::new(2, vec![clerk.public(), chief.public()]).unwrap();
    let payers = [desk.joint_address(), ana.public()].map(|it| it.address());
    let draft = PaymentBuilder {
        inputs: vec![0, 1],
        outputs: vec![Output {
            owner: ben.public(),
            asset: 0,
            amount: 10_001,
        }],
        key_sets: vec![desk],
        ..PaymentBuilder::default()
    };
    let payment = draft
        .sign(&Hash::default(), &[&ana, &clerk, &chief])
        .unwrap();
    assert_eq!(others_in(payment.view(), ben.public()), payers.join(" "));
}
