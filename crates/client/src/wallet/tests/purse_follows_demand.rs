use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::wallet::purse::{Choice, Coin, Need, Purse, Unlisted};

const PRICE: u64 = 100;

/// A purse, and a ledger that confirms whatever it sent every three seconds.
struct Shop {
    purse: Purse,
    unspent: BTreeMap<u64, u64>,
    next_number: u64,
    now: Instant,
}

fn need(spend: u64, waiting: usize) -> Need {
    Need {
        spend,
        keep: 0,
        least: 0,
        room: 254,
        waiting,
        baton: None,
    }
}

impl Shop {
    fn new(amounts: &[u64]) -> Shop {
        let (mut purse, unspent): (_, BTreeMap<u64, u64>) =
            (Purse::default(), (0..).zip(amounts.to_vec()).collect());
        unspent
            .iter()
            .for_each(|(&number, &amount)| purse.add(Coin { amount, number }));
        Shop {
            purse,
            next_number: unspent.len() as u64,
            unspent,
            now: Instant::now(),
        }
    }

    /// How many of `waiting` payments get into the next ledger.
    fn ledger(&mut self, waiting: usize) -> usize {
        let mut sent = Vec::new();
        while sent.len() < waiting
            && let Choice::Spend { coins, change } = self
                .purse
                .choose(&need(PRICE, waiting - sent.len()), self.now)
        {
            let returning: Vec<Coin> = (0..)
                .zip(change)
                .map(|(number, amount)| Coin { amount, number })
                .collect();
            self.purse.reserve(&coins, &returning);
            sent.push((coins, returning));
        }
        for (coins, returning) in &sent {
            let spent: u64 = coins
                .iter()
                .map(|coin| self.unspent.remove(&coin.number).expect("spent twice"))
                .sum();
            assert_eq!(
                spent,
                PRICE + returning.iter().map(|coin| coin.amount).sum::<u64>()
            );
            assert!(
                coins.len() <= 255
                    && returning.len() <= 254
                    && returning.iter().all(|coin| coin.amount > 0)
            );
            self.unspent.extend(
                returning
                    .iter()
                    .map(|coin| (self.next_number + coin.number, coin.amount)),
            );
            self.purse.settle(coins, returning, Some(self.next_number));
            self.next_number += returning.len() as u64;
        }
        self.now += Duration::from_secs(3);
        sent.len()
    }
}

#[test]
fn one_output_serves_a_rush_from_the_third_ledger_and_is_merged_afterwards() {
    let mut shop = Shop::new(&[1_000_000_000]);
    assert_eq!(
        [600; 5].map(|waiting| shop.ledger(waiting)),
        [1, 254, 600, 600, 600]
    );
    assert!(shop.unspent.len() <= 1_200, "{}", shop.unspent.len());
    assert!((0..45).all(|_| shop.ledger(1) == 1));
    assert_eq!(shop.unspent.len(), 8);
}

#[test]
fn a_rush_can_spend_the_very_last_unit() {
    let mut shop = Shop::new(&[1_000 * PRICE]);
    assert_eq!((0..10).map(|_| shop.ledger(300)).sum::<usize>(), 1_000);
    assert_eq!(
        shop.purse.choose(&need(1, 1), shop.now),
        Choice::Short { available: 0 }
    );
}

#[test]
fn a_quiet_wallet_does_not_split() {
    let mut shop = Shop::new(&[1_000_000]);
    assert!((0..5).all(|_| shop.ledger(1) == 1));
    assert_eq!(shop.unspent.len(), 1);
}

#[test]
fn an_amount_that_needs_too_many_inputs_is_merged_first() {
    let Shop { mut purse, now, .. } = Shop::new(&[1; 300]);
    let Choice::Merge { coins, total: 255 } = purse.choose(&need(300, 1), now) else {
        panic!()
    };
    let merged = [Coin {
        amount: 255,
        number: 0,
    }];
    purse.reserve(&coins, &merged);
    assert_eq!(purse.choose(&need(300, 1), now), Choice::Wait);
    assert_eq!(
        purse.choose(&need(301, 1), now),
        Choice::Short { available: 300 }
    );
    purse.settle(&coins, &merged, Some(300));
    assert!(
        matches!(purse.choose(&need(300, 1), now), Choice::Spend { coins, change } if coins.len() == 46 && change.is_empty())
    );
}

#[test]
fn a_stale_listing_brings_back_no_output_but_a_failed_payment_does() {
    let Shop { mut purse, now, .. } = Shop::new(&[PRICE]);
    let coin = Coin {
        amount: PRICE,
        number: 0,
    };
    let is_free =
        |purse: &mut Purse| matches!(purse.choose(&need(PRICE, 1), now), Choice::Spend { .. });
    purse.reserve(&[coin], &[]);
    purse.add(coin);
    assert!(!is_free(&mut purse));
    purse.settle(&[coin], &[], None);
    assert!(is_free(&mut purse));
    purse.reserve(&[coin], &[]);
    purse.settle(&[coin], &[], Some(1));
    purse.add(coin);
    assert!(!is_free(&mut purse));
}

#[test]
fn dust_is_neither_listed_nor_merged_while_real_money_is_on_its_way_back() {
    let Shop { mut purse, now, .. } = Shop::new(&[[1; 999].as_slice(), &[1_000_000]].concat());
    purse.set_unlisted(Unlisted {
        total: 1_000_000,
        largest: 1,
    });
    let Choice::Spend { coins, change } = purse.choose(&need(5_000, 600), now) else {
        panic!()
    };
    let returning = Vec::from_iter(
        (0..)
            .zip(change)
            .map(|(number, amount)| Coin { amount, number }),
    );
    purse.reserve(&coins, &returning);
    assert_eq!(purse.choose(&need(5_000, 599), now), Choice::Wait);
    assert_eq!(
        purse.choose(&need(3_000_000, 1), now),
        Choice::Short {
            available: 1_995_999
        }
    );
}

#[test]
fn a_rush_lists_the_outputs_that_exist_before_it_makes_more() {
    let Shop { mut purse, now, .. } = Shop::new(&[PRICE; 1_000]);
    purse.set_unlisted(Unlisted {
        total: 1_000 * PRICE,
        largest: PRICE,
    });
    assert!(matches!(
        purse.choose(&need(PRICE, 100), now),
        Choice::Spend { .. }
    ));
    assert_eq!(purse.choose(&need(PRICE, 900), now), Choice::ListMore);
}

#[test]
fn no_change_is_below_the_least_amount() {
    let change_from = |amounts: &[u64]| {
        let need = Need {
            least: 150,
            ..need(200, 50)
        };
        match Shop::new(amounts).purse.choose(&need, Instant::now()) {
            Choice::Spend { change, .. } => Ok(change),
            other => Err(other),
        }
    };
    assert_eq!(change_from(&[210, 190]), Ok(vec![200]));
    assert_eq!(change_from(&[120, 80, 1, 1]), Ok(vec![]));
    assert_eq!(
        change_from(&[210, 100]),
        Err(Choice::Short { available: 310 })
    );
    assert_eq!(change_from(&[1; 400]), Ok(vec![]));

    let need = Need {
        least: 300,
        ..need(300, 1)
    };
    let dust = Shop::new(&[1; 1_000]).purse.choose(&need, Instant::now());
    assert_eq!(
        dust,
        Choice::Short { available: 255 },
        "no merge could be applied"
    );
}
