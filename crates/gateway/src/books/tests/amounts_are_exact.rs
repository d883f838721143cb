use super::*;
use crate::model::Day;
use crate::money::AssetName;

#[tokio::test]
async fn an_issuers_flood_does_not_hide_a_customers_other_balances() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[100]).await;
    let large = (1 << 53) - 1;
    for _ in 0..5 {
        fixture.deposit("ann", KES, &[large; 205]).await;
    }
    let balances = fixture.books.balances("ann").await.unwrap();
    let amounts = Vec::from_iter(balances.into_iter().map(|balance| balance.amount));
    assert_eq!(amounts, [(1_025 * large).to_string(), "100".into()]);
}

#[tokio::test]
async fn the_largest_amount_is_credited_paid_and_reported_to_the_unit() {
    let mut fixture = Fixture::new().await;
    for (key, outputs) in [("first", &[u64::MAX - 9, 9][..]), ("second", &[u64::MAX])] {
        fixture.deposit("ann", USD, outputs).await;
        fixture.decide(Order::Pay(pay(key, u64::MAX))).await;
        fixture.post(5, &[fixture.signed.clone().unwrap()]).await;
    }
    assert_eq!(
        fixture.history("ann").await[1],
        format!("Payment -{}", u64::MAX)
    );
    let totals = fixture.books.day_totals(Day::of(0)).await.unwrap();
    let (usd, twice) = (&totals.assets[0], (2 * u128::from(u64::MAX)).to_string());
    assert_eq!(
        [&usd.credits, &usd.debits, &usd.closing],
        [&twice, &twice, "0"]
    );
    assert!(totals.differences.is_empty());
}

#[tokio::test]
async fn outputs_are_ranked_by_their_value_and_not_by_their_text() {
    let mut fixture = Fixture::new().await;
    fixture.deposit("ann", USD, &[9; 200]).await;
    fixture.deposit("ann", USD, &[10_000]).await;
    fixture.decide(Order::Pay(pay("key", 10_000))).await;
    assert!(fixture.signed.is_some());
}

#[test]
fn assets_with_18_decimals_can_be_exchanged() {
    let named = |asset| AssetName {
        asset,
        code: asset.to_string(),
        decimals: 18,
    };
    let assets = Assets::new(vec![named(USD), named(KES)]);
    let bought = assets.convert(assets.parse("2", "0").unwrap(), KES, 1_500_000_000);
    assert_eq!(bought, assets.parse("3", "1").ok());
}

#[tokio::test]
async fn nothing_is_signed_that_has_an_output_below_the_least_amount() {
    let mut fixture = Fixture::new().await;
    let mut rulebook = fixture.books.genesis.rulebook();
    for (least, ledger) in [(500, 2), (1, 1)] {
        rulebook.junk.min_amounts = vec![least];
        fixture
            .books
            .learn_rulebook(&rulebook, ledger)
            .await
            .unwrap();
    }
    fixture.deposit("ann", USD, &[2_501]).await;
    for (key, units) in [("small payment", 499), ("small change", 2_500)] {
        let refused = refusal(fixture.decide(Order::Pay(pay(key, units))).await);
        assert_eq!(refused, ErrorCode::BelowLeastAmount);
    }
    fixture.deposit("ann", USD, &[10_000, 2_502]).await;
    for (key, inputs) in [("one", vec![11]), ("two", vec![12, 10])] {
        fixture.decide(Order::Pay(pay(key, 2_500))).await;
        let signed = fixture.signed.clone().unwrap();
        assert_eq!(Vec::from_iter(signed.view().inputs()), inputs);
    }
}
