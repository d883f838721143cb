//! A change of seed loses no money, and is no way around a freeze.

use trellis_keys::key_file;
use trellis_ledger::Freeze;

use super::*;

impl Fixture {
    /// Returns ann's new address.
    pub(super) async fn change_seed(&self) -> PublicKey {
        self.change_seed_to(key_file::generate_stamped()).await
    }

    /// To one that version 0.1.0 made.
    pub(super) async fn change_to_unstamped_seed(&self) -> PublicKey {
        let seed = [100 + self.books.seeds.newest() as u8; 32];
        self.change_seed_to(SecretKey::from_seed(seed)).await
    }

    async fn change_seed_to(&self, seed: SecretKey) -> PublicKey {
        let next = self.books.seeds.file(self.books.seeds.newest() + 1);
        key_file::write(&next, &seed).unwrap();
        self.books.adopt_seeds().await.unwrap();
        self.books.customer("ann").await.unwrap().unwrap().address.0
    }

    /// From now on it is a twin on the same database, which lacks the files of the later seeds.
    fn forget_later_seeds(&mut self) {
        self.books.seeds = Seeds::new(self.folder.path().join("twin.key"), self.books.keys.clone());
    }

    async fn post_signed(&mut self) -> Payment {
        let signed = self.signed.take().unwrap();
        self.post(self.tip.close_time_ms + 1, std::slice::from_ref(&signed))
            .await;
        signed
    }

    async fn freeze(&mut self, owner: PublicKey, asset: AssetId, frozen: bool) {
        let freezes = vec![Freeze {
            asset,
            owner,
            frozen,
        }];
        let draft = PaymentBuilder {
            inputs: vec![0],
            freezes,
            ..Default::default()
        };
        let order = draft.sign(&self.books.network, &[&stranger()]).unwrap();
        self.post(self.tip.close_time_ms + 1, &[order]).await;
    }

    /// Has ann try to pay, which must first sweep her money.
    async fn sweep(&mut self, key: &str) -> Payment {
        let decision = self.decide(Order::Pay(pay(key, 1))).await;
        assert!(matches!(decision, Decision::Blocked), "{decision:?}");
        self.post_signed().await
    }
}

#[tokio::test]
async fn money_at_an_old_address_is_credited_and_swept_before_it_is_spent() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[5]).await;
    let new = fixture.change_seed().await;
    fixture.deposit("ann", USD, &[7]).await;
    let sweep = fixture.sweep("rent").await;
    assert!(sweep.view().outputs().eq([output(new, USD, 12)]));
    fixture.decide(Order::Pay(pay("rent", 1))).await;
    assert!(fixture.post_signed().await.view().signers().eq([new]));
    assert_eq!(
        fixture.history("ann").await,
        ["Deposit 5", "Deposit 7", "Payment -1"]
    );
    assert!(fixture.books.alarms().await.unwrap().0.is_empty());
}

#[tokio::test]
async fn a_customer_that_is_frozen_at_an_old_address_can_spend_from_none() {
    let mut fixture = Fixture::new().await;
    let old = fixture.address("ann");
    fixture.deposit("ann", USD, &[5]).await;
    fixture.freeze(old, USD, true).await;
    let new = fixture.change_seed().await;
    fixture
        .post(10, &[fixture.payment(&[0], &[output(new, USD, 9)], &[])])
        .await;
    assert_eq!(
        refusal(fixture.decide(Order::Pay(pay("first", 1))).await),
        ErrorCode::Frozen
    );
    assert!(fixture.signed.is_none(), "nor is it swept");
    assert!(fixture.books.balances("ann").await.unwrap()[0].frozen);
    fixture.freeze(old, USD, false).await;
    assert!(matches!(
        fixture.decide(Order::Pay(pay("second", 1))).await,
        Decision::Payment(_)
    ));
}

#[tokio::test]
async fn a_trade_that_was_leased_before_the_change_is_signed_by_the_old_key() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("desk", KES, &[500, 500, 500]).await;
    let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
    fixture.change_seed().await;
    // The desk's other outputs are swept in the same transaction, and before this.
    fixture.countersign("desk", "quote", &trade(&leg)).await;
    let signed = fixture.signed.take().unwrap();
    assert!(
        signed.view().lists_signer(&leg.address.0)
            && signed.view().lists_signer(&stranger().public())
    );
    assert!(
        signed
            .view()
            .is_signed(&signed.view().id(&fixture.books.network))
    );
}

#[tokio::test]
async fn a_rescan_takes_no_payment_between_a_customers_own_addresses_for_a_missed_deposit() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[5]).await;
    fixture.change_seed().await;
    fixture.sweep("back").await;
    let recipient = Recipient::Address(fixture.address("ann"));
    fixture
        .decide(Order::Pay(Pay {
            recipient,
            ..pay("back", 5)
        }))
        .await;
    let (mut rescan, signed) = (
        Rescan::after(fixture.tip.sequence),
        fixture.signed.take().unwrap(),
    );
    let ledger = fixture.close(10, &[signed]);
    fixture
        .books
        .post(std::slice::from_ref(&ledger), None)
        .await
        .unwrap();
    fixture.books.rescan(&mut rescan, ledger).await.unwrap();
    assert!(
        fixture
            .books
            .finish_rescan(&rescan)
            .await
            .unwrap()
            .unwrap()
            .is_empty()
    );
}

#[tokio::test]
async fn an_earlier_seed_is_not_adopted_again() {
    let fixture = Fixture::new().await;
    key_file::write(&fixture.books.seeds.file(1), &SecretKey::from_seed([7; 32])).unwrap();
    assert!(fixture.books.adopt_seeds().await.is_err());
}

#[tokio::test]
async fn a_payer_that_is_named_by_its_phone_number_is_swept_first_too() {
    let mut fixture = Fixture::new().await;
    let details = CustomerDetails {
        phone: Some(Some("+15550001".into())),
        ..Default::default()
    };
    let ann = vec![("ann".into(), details)];
    fixture.books.put_customers(ann).await.unwrap();
    fixture.deposit("ann", USD, &[5]).await;
    let new = fixture.change_seed().await;
    let order = Pay {
        from: "+15550001".into(),
        ..pay("rent", 1)
    };
    fixture.decide(Order::Pay(order)).await;
    let sweep = fixture.signed.expect("a sweep");
    assert!(sweep.view().outputs().eq([output(new, USD, 5)]));
}

#[tokio::test]
async fn a_desk_that_is_frozen_signs_no_trade_that_it_leased_before() {
    let mut fixture = Fixture::new().await;
    let old = fixture.address("desk");
    fixture.change_seed().await;
    let new = fixture.books.customer("desk").await.unwrap().unwrap();
    let funds = fixture.payment(&[0], &[output(new.address.0, KES, 500)], &[]);
    fixture.post(1, &[funds]).await;
    let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
    // The ledger would take the trade, which spends from the new address.
    fixture.freeze(old, KES, true).await;
    let decision = fixture.countersign("desk", "quote", &trade(&leg)).await;
    assert_eq!(refusal(decision), ErrorCode::Frozen);
}

/// The partner would keep what it bought, and could have the price refunded too.
#[tokio::test]
async fn a_gateway_that_lacks_the_new_seed_takes_no_trades_price_for_a_remittance() {
    let mut fixture = Fixture::new().await;
    fixture.change_seed().await;
    let new = fixture.books.customer("desk").await.unwrap().unwrap();
    let funds = fixture.payment(&[0], &[output(new.address.0, KES, 500)], &[]);
    fixture.post(1, &[funds]).await;
    let announced = announcement("desk", GETS);
    fixture.books.announce(&announced).await.unwrap();
    let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
    let draft = PaymentBuilder {
        reference: b"reference".into(),
        ..trade(&leg)
    };
    fixture.countersign("desk", "quote", &draft).await;
    fixture.forget_later_seeds();
    fixture.post_signed().await;
    let refundable = fixture.books.received_remittance(&announced.reference);
    assert!(refundable.await.is_err());
}

#[tokio::test]
async fn a_gateway_that_lacks_new_seeds_refunds_nothing_to_the_payees_own_address() {
    let mut fixture = Fixture::with_rules(true).await;
    let between = fixture.change_seed().await;
    fixture.change_seed().await;
    let refund = fixture.refuse_a_remittance(between).await;
    fixture.forget_later_seeds();
    let decision = fixture.decide_screened(refund).await;
    assert!(matches!(decision, Decision::Blocked), "{decision:?}");
}

/// The desk's key may be an issuer's too, and the partner writes the payment that it signs.
#[tokio::test]
async fn a_partner_cannot_have_the_desk_sign_a_thaw_within_a_trade() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("desk", KES, &[500]).await;
    let leg = fixture.lease("desk", "east", "quote", GIVES).await.unwrap();
    let thaw = Freeze {
        asset: USD,
        owner: stranger().public(),
        frozen: false,
    };
    let draft = PaymentBuilder {
        freezes: vec![thaw],
        ..trade(&leg)
    };
    let decision = fixture.countersign("desk", "quote", &draft).await;
    assert_eq!(refusal(decision), ErrorCode::BadRequest);
    let honest = fixture.countersign("desk", "quote", &trade(&leg)).await;
    assert!(matches!(honest, Decision::Payment(_)));
}
