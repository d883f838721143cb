//! Random ledgers of sound and flawed payments, applied by the real code and by a model with nothing but a map.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;
use trellis_ledger::*;

use crate::world::*;

const PEOPLE: [&str; 4] = ["alice", "bob", "desk", "mint"];

struct Model {
    unspent: BTreeMap<u64, Output>,
    output_count: u64,
    /// Outputs numbered from here on are being made by the current ledger.
    settled_count: u64,
    lifetime_ms: u64,
}

fn total<'a>(outputs: impl IntoIterator<Item = &'a Output>, asset: AssetId) -> u128 {
    outputs
        .into_iter()
        .filter(|output| output.asset == asset)
        .map(|output| u128::from(output.amount))
        .sum()
}

impl Model {
    fn allows(&self, payment: &PaymentBuilder, close_time_ms: u64) -> bool {
        let distinct: BTreeSet<_> = payment
            .inputs
            .iter()
            .filter(|input| **input < self.settled_count)
            .collect();
        let spent: Vec<Output> = distinct
            .into_iter()
            .filter_map(|input| self.unspent.get(input).copied())
            .collect();
        let balances = |asset| {
            let changes: Vec<_> = payment
                .supply_changes
                .iter()
                .filter(|change| change.asset == asset)
                .collect();
            let (issued, redeemed) = changes
                .first()
                .map_or((0, 0), |one| (one.issued.into(), one.redeemed.into()));
            changes.len() <= 1
                && total(&spent, asset) + issued == total(&payment.outputs, asset) + redeemed
                && total(self.unspent.values(), asset) + issued <= u64::MAX.into()
        };
        !spent.is_empty()
            && spent.len() == payment.inputs.len()
            && (0..).zip(&payment.inputs).all(|(place, input)| {
                let mut spans = payment.signers.iter().zip(&payment.spans);
                spans.any(|(signer, span)| {
                    *signer == self.unspent[input].owner && span.contains(&place)
                })
            })
            && payment
                .outputs
                .iter()
                .all(|output| output.amount > 0 && output.asset <= KES)
            && payment
                .supply_changes
                .iter()
                .all(|change| change.asset <= KES)
            && (payment.supply_changes.is_empty()
                || payment.signers.contains(&key("mint").public()))
            && (close_time_ms..=close_time_ms + self.lifetime_ms).contains(&payment.expiry_ms)
            && [USD, KES].into_iter().all(balances)
    }

    /// Returns the number of the payment's first output.
    fn take(&mut self, payment: &PaymentBuilder) -> u64 {
        let first_output = self.output_count;
        self.unspent
            .retain(|number, _| !payment.inputs.contains(number));
        self.unspent
            .extend((first_output..).zip(payment.outputs.iter().copied()));
        self.output_count += payment.outputs.len() as u64;
        first_output
    }
}

/// One change to a sound payment. Some leave it sound, at the very edge of a rule.
#[derive(Clone, Copy, Debug)]
enum Twist {
    NoInputs,
    RepeatedInput,
    OldInput,
    /// The first output that this ledger makes, if it makes any.
    NewInput,
    ExtraOutput(AssetId, u64),
    LostOutput,
    OtherAsset,
    Issue(AssetId, u64),
    Redeem,
    LostSigner,
    /// The payee signs for only these inputs.
    NarrowSpan(u8, u8),
    DamagedSignature,
    ExpiresAfterClose(i64),
    ExpiresAfterLifetime(i64),
}

#[derive(Clone, Debug)]
struct Wish {
    inputs: Vec<Index>,
    payee: &'static str,
    twists: Vec<Twist>,
}

fn wish() -> impl Strategy<Value = Wish> {
    use Twist::*;
    let twist = prop_oneof![
        4 => select(&[NoInputs, RepeatedInput, OldInput, NewInput, LostOutput, OtherAsset, Redeem, LostSigner, DamagedSignature]),
        1 => (0..3u16, 0..2u64).prop_map(|(asset, amount)| ExtraOutput(asset, amount)),
        3 => (0..3u16, select(&[7, u64::MAX / 2, u64::MAX - 12_501, u64::MAX - 12_500])).prop_map(|(asset, amount)| Issue(asset, amount)),
        2 => (0..2u8, 0..3u8).prop_map(|(start, end)| NarrowSpan(start, end)),
        1 => (-1..2i64).prop_map(ExpiresAfterClose),
        1 => (-1..2i64).prop_map(ExpiresAfterLifetime),
    ];
    (
        prop::collection::vec(any::<Index>(), 1..3),
        select(&PEOPLE),
        prop::collection::vec(twist, 0..3),
    )
        .prop_map(|(inputs, payee, twists)| Wish {
            inputs,
            payee,
            twists,
        })
}

/// A payment from what was unspent before this ledger, so that those in one ledger often conflict.
fn write(wish: &Wish, world: &World, close_time_ms: u64) -> (PaymentBuilder, Payment, bool) {
    let count = world.outputs.len() as u64;
    let unspent: Vec<u64> = (0..count)
        .filter(|number| !world.state.spent().is_spent(*number))
        .collect();
    let mut inputs: Vec<u64> = wish
        .inputs
        .iter()
        .filter(|_| !unspent.is_empty())
        .map(|at| *at.get(&unspent))
        .collect();
    for twist in &wish.twists {
        match twist {
            Twist::NoInputs => inputs.clear(),
            Twist::RepeatedInput => inputs.extend(inputs.first().copied()),
            Twist::OldInput => inputs.push(wish.inputs[0].index(count as usize) as u64),
            Twist::NewInput => inputs.push(count),
            _ => {}
        }
    }
    let spent = inputs
        .iter()
        .filter_map(|input| world.outputs.get(*input as usize));
    let halves = spent.flat_map(|old| {
        [old.amount / 2, old.amount.div_ceil(2)].map(|half| output(wish.payee, old.asset, half))
    });
    let outputs: Vec<Output> = halves.filter(|output| output.amount > 0).collect();
    let mut payment = PaymentBuilder {
        expiry_ms: close_time_ms + 500,
        ..draft(&inputs, &outputs)
    };
    let (mut signers, mut is_signed) = (PEOPLE.to_vec(), true);
    let mut payees_span = 0..u8::MAX;
    for twist in &wish.twists {
        match *twist {
            Twist::ExtraOutput(asset, amount) => {
                payment.outputs.push(output(wish.payee, asset, amount))
            }
            Twist::LostOutput => _ = payment.outputs.pop(),
            Twist::OtherAsset => payment
                .outputs
                .iter_mut()
                .for_each(|output| output.asset ^= 1),
            Twist::Issue(asset, amount) => {
                payment.outputs.push(output(wish.payee, asset, amount));
                payment.supply_changes.extend(change(asset, amount, 0));
            }
            Twist::Redeem => {
                payment.supply_changes.extend(
                    payment
                        .outputs
                        .pop()
                        .iter()
                        .flat_map(|old| change(old.asset, 0, old.amount)),
                );
            }
            Twist::LostSigner => signers.retain(|signer| *signer != wish.payee),
            Twist::NarrowSpan(start, end) => payees_span = start..end,
            Twist::DamagedSignature => is_signed = false,
            Twist::ExpiresAfterClose(ms) => payment.expiry_ms = close_time_ms.strict_add_signed(ms),
            Twist::ExpiresAfterLifetime(ms) => {
                payment.expiry_ms =
                    (close_time_ms + world.genesis.charter.max_lifetime_ms).strict_add_signed(ms);
            }
            Twist::NoInputs | Twist::RepeatedInput | Twist::OldInput | Twist::NewInput => {}
        }
    }
    payment.signers = signers.iter().map(|name| key(name).public()).collect();
    let span = |name: &&str| {
        if *name == wish.payee {
            payees_span.clone()
        } else {
            0..u8::MAX
        }
    };
    payment.spans = signers.iter().map(span).collect();
    let signed = world.sign(payment.clone(), &signers);
    (
        payment,
        if is_signed { signed } else { damaged(&signed) },
        is_signed,
    )
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn closing_replaying_and_restoring_all_agree_with_the_model(
        ledgers in prop::collection::vec(prop::collection::vec(wish(), 0..8), 1..8),
    ) {
        let mut world = World::new();
        let count = world.outputs.len() as u64;
        let unspent = (0..).zip(world.outputs.iter().copied()).collect();
        let lifetime_ms = world.genesis.charter.max_lifetime_ms;
        let mut model = Model { unspent, output_count: count, settled_count: count, lifetime_ms };
        for wishes in ledgers {
            let mut restored: State = borsh::from_slice(&encode(&world.state)).unwrap();
            let close_time_ms = world.state.tip().close_time_ms + 3_000;
            let (mut payments, mut expected) = (Vec::new(), Vec::new());
            for (plain, payment, is_signed) in wishes.iter().map(|wish| write(wish, &world, close_time_ms)) {
                if is_signed && model.allows(&plain, close_time_ms) {
                    expected.push(Confirmation { id: world.id(&payment), first_output: model.take(&plain) });
                }
                payments.push(payment);
            }
            model.settled_count = model.output_count;

            let (first, second) = payments.split_at(payments.len() / 2);
            let ledger = world.close_batches(vec![world.batch("north-1", vec![], first), world.batch("east-1", vec![], second)]);
            prop_assert_eq!(&ledger.confirmations(&world.network), &expected);
            prop_assert_eq!(ledger.header.output_count, model.output_count);
            let unspent = (0..).zip(world.outputs.iter().copied()).filter(|(at, _)| !world.state.spent().is_spent(*at));
            prop_assert_eq!(&unspent.collect::<BTreeMap<_, _>>(), &model.unspent);
            prop_assert_eq!(world.state.supplies(), [USD, KES].map(|asset| total(model.unspent.values(), asset) as u64));
            prop_assert_eq!(restored.replay(&ledger).unwrap().confirmations, expected);
            prop_assert_eq!(encode(&restored), encode(&world.state));
        }
    }
}
