//! Whether a ledger can take a payment. Admission and apply both ask here, so they cannot disagree.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use crate::accounts::{ACCOUNTS_PROTOCOL, Action, ActionFlaw};
use crate::buckets::Bucket;
use crate::charter::OWN_KEYS_PROTOCOL;
use crate::{
    ACCOUNT_FORMAT, AssetId, Checked, FREEZE_FORMAT, Freeze, Hash, KeySet, MAX_FROZEN_OWNERS,
    Output, PaymentView, PublicKey, Rejection, State,
};

impl State {
    /// Judges `payment`, signatures apart, for a ledger that closes at `close_time_ms`.
    ///
    /// `read` is asked only for outputs that exist and are unspent. The outer error is its own.
    pub fn judge<E>(
        &self,
        payment: PaymentView,
        close_time_ms: u64,
        read: impl FnMut(u64) -> Result<Output, E>,
    ) -> Result<Result<(), Rejection>, E> {
        let mut nothing = Checked::failed(Hash::default());
        self.judge_with(payment, close_time_ms, &mut nothing, read)
    }

    /// The same, but it skips the check of funding if `checked` has passed that, and otherwise records a pass there.
    pub fn judge_with<E>(
        &self,
        payment: PaymentView,
        close_time_ms: u64,
        checked: &mut Checked,
        mut read: impl FnMut(u64) -> Result<Output, E>,
    ) -> Result<Result<(), Rejection>, E> {
        let format = payment.format();
        let newest_format = match self.rulebook().charter.protocol {
            ACCOUNTS_PROTOCOL.. => ACCOUNT_FORMAT,
            _ => FREEZE_FORMAT,
        };
        if format > newest_format {
            // The rules for it are unknown to this build. Only its expiry means the same in every format.
            let in_time = self.check_time(payment, close_time_ms);
            return Ok(in_time.and(Err(Rejection::NewerFormat { format })));
        }
        let action = payment.action();
        let before_reading = check_shape(&self.network, payment, action.as_ref())
            .and_then(|()| self.check_time(payment, close_time_ms))
            .and_then(|()| {
                action
                    .as_ref()
                    .map_or(Ok(()), |it| self.check_action(payment, it, close_time_ms))
            })
            .and_then(|()| self.check_unspent(payment))
            .and_then(|()| self.check_keys(payment, action.as_ref()));
        if before_reading.is_err() {
            return Ok(before_reading);
        }
        let funding = checked.check_funding(payment, &mut read)?;
        let amendable = funding
            .and_then(|()| self.check_supply(payment))
            .and_then(|()| self.check_freezes(payment))
            .and_then(|()| self.check_amounts(payment));
        match amendable {
            Ok(()) if self.may_spend_frozen(payment) => self.check_not_frozen(payment, read),
            judged => Ok(judged),
        }
    }

    /// The one rule that [`State::judge`] leaves out, since it depends on the lane: whether the firm of `node` could
    /// bring the payment into a ledger that closes at `close_time_ms`.
    pub fn check_growth(
        &self,
        node: &PublicKey,
        payment: PaymentView,
        close_time_ms: u64,
    ) -> Result<(), Rejection> {
        match self.bucket_at(node, close_time_ms) {
            Some(bucket) if !bucket.has_room_for(payment) => Err(Rejection::TooMuchGrowth),
            _ => Ok(()),
        }
    }

    /// Whether the firm of `node` could add this many outputs then, and still have half of its burst left.
    pub fn can_spare_growth(&self, node: &PublicKey, outputs: u64, close_time_ms: u64) -> bool {
        let bucket = self.bucket_at(node, close_time_ms);
        bucket.is_none_or(|it| it.is_at_most_half_full_with(outputs))
    }

    fn bucket_at(&self, node: &PublicKey, close_time_ms: u64) -> Option<Bucket<'_>> {
        let elapsed_ms = close_time_ms.saturating_sub(self.tip.close_time_ms);
        (self.books.buckets).of(&self.rulebook().junk, self.roster(), node, elapsed_ms)
    }

    fn check_unspent(&self, payment: PaymentView) -> Result<(), Rejection> {
        // A spent input is looked for first, because it is the answer that lasts.
        if let Some(input) = payment.inputs().find(|input| self.spent().is_spent(*input)) {
            return Err(Rejection::SpentInput { input });
        }
        let unknown = payment
            .inputs()
            .find(|input| *input >= self.tip.output_count);
        unknown.map_or(Ok(()), |input| Err(Rejection::UnknownInput { input }))
    }

    /// A copy of a payment that an earlier protocol applied must fail an earlier check, so that its id is looked up.
    fn check_keys(&self, payment: PaymentView, action: Option<&Action>) -> Result<(), Rejection> {
        if self.rulebook().charter.protocol < OWN_KEYS_PROTOCOL {
            return Ok(());
        }
        let payouts = action.into_iter().flat_map(Action::payouts);
        let payees = payment.outputs().chain(payouts).map(|it| it.owner);
        let mut keys = payees.chain(payment.signers());
        match keys.all(|key| key.needing_a_secret().is_ok()) {
            true => Ok(()),
            false => Err(Rejection::AnybodysKey),
        }
    }

    fn check_time(&self, payment: PaymentView, close_time_ms: u64) -> Result<(), Rejection> {
        match payment.expiry_ms().checked_sub(close_time_ms) {
            None => Err(Rejection::Expired),
            Some(left) if left > self.rulebook().charter.max_lifetime_ms => {
                Err(Rejection::TooEarly)
            }
            Some(_) => Ok(()),
        }
    }

    /// These checks come last, because an amendment can change their answers. A payment that balances creates outputs
    /// only of assets that it spends or issues, so its outputs need no check of their own.
    fn check_supply(&self, payment: PaymentView) -> Result<(), Rejection> {
        for change in payment.supply_changes() {
            let asset = change.asset;
            let rules = self.rulebook().asset(asset);
            let issuer = &rules.ok_or(Rejection::UnknownAsset { asset })?.issuer;
            if !issuer.is_met(|key| payment.lists_signer(key)) {
                return Err(Rejection::MissingIssuer { asset });
            }
            if self.supply(asset).checked_add(change.issued).is_none() {
                return Err(Rejection::SupplyOverflow { asset });
            }
        }
        Ok(())
    }

    fn check_freezes(&self, payment: PaymentView) -> Result<(), Rejection> {
        let orders = payment.freezes();
        for &Freeze { asset, .. } in &orders {
            let rules = self.rulebook().asset(asset);
            let rules = rules.ok_or(Rejection::UnknownAsset { asset })?;
            if !rules.freezable {
                return Err(Rejection::NotFreezable { asset });
            }
            if !rules.issuer.is_met(|key| payment.lists_signer(key)) {
                return Err(Rejection::MissingIssuer { asset });
            }
            let added = orders.iter().filter(|it| it.asset == asset && it.frozen);
            let listed = self.frozen().owners(asset).map_or(0, |keys| keys.len());
            if listed + added.count() > MAX_FROZEN_OWNERS {
                return Err(Rejection::TooManyFrozen { asset });
            }
        }
        Ok(())
    }

    fn check_amounts(&self, payment: PaymentView) -> Result<(), Rejection> {
        let rules = &self.rulebook().junk;
        if rules.min_amounts.is_empty() {
            return Ok(());
        }
        let mut outputs = payment.outputs();
        let small = outputs.find(|output| self.accounts().is_junk(rules, output));
        small.map_or(Ok(()), |it| {
            Err(Rejection::BelowMinimum { asset: it.asset })
        })
    }

    /// A funded payment spends only what its signers, joint addresses and account own, and only assets that it pays or redeems.
    /// So its inputs need not be read again unless one of those owners is frozen in one of those assets.
    fn may_spend_frozen(&self, payment: PaymentView) -> bool {
        if self.frozen().is_empty() {
            return false;
        }
        let joint = LazyCell::new(|| payment.joint_owners());
        let assets = payment.outputs().map(|output| output.asset);
        let assets = assets.chain(payment.supply_changes().map(|change| change.asset));
        let mut lists = assets.filter_map(|asset| self.frozen().owners(asset));
        lists.any(|frozen| {
            let spenders = payment.signers().chain(joint.iter().copied());
            spenders
                .chain(payment.account())
                .any(|key| frozen.contains(&key))
        })
    }

    fn check_not_frozen<E>(
        &self,
        payment: PaymentView,
        mut read: impl FnMut(u64) -> Result<Output, E>,
    ) -> Result<Result<(), Rejection>, E> {
        for input in payment.inputs() {
            let output = read(input)?;
            // Only a genesis can make an empty output, and it can be spent without naming its asset.
            if output.amount > 0 && self.frozen().contains(output.asset, &output.owner) {
                return Ok(Err(Rejection::Frozen { input }));
            }
        }
        Ok(Ok(()))
    }
}

impl PaymentView<'_> {
    /// Whether each input's owner signs for it, and each asset balances. Outputs never change, so neither does the answer.
    ///
    /// An append can spend what was paid to its account's address before the account was opened.
    pub fn check_funding<E>(
        self,
        mut read: impl FnMut(u64) -> Result<Output, E>,
    ) -> Result<Result<(), Rejection>, E> {
        let (mut balance, joint) = (Balance::default(), LazyCell::new(|| self.joint_sets()));
        for (input, place) in self.inputs().zip(0..=u8::MAX) {
            let output = read(input)?;
            let signs = |key: &PublicKey| self.signs_for(key, place);
            let has_signed = signs(&output.owner)
                || self.account() == Some(output.owner)
                || (joint.get(&output.owner)).is_some_and(|set| set.is_met(signs));
            if !has_signed {
                return Ok(Err(Rejection::WrongOwner { input }));
            }
            balance.add(output.asset, output.amount.into());
        }
        Ok(balance.settle(self))
    }

    /// The joint addresses for which enough keys are among the signers.
    pub fn joint_owners(self) -> Vec<PublicKey> {
        let mut sets = self.joint_sets();
        sets.retain(|_, set| set.is_met(|key| self.lists_signer(key)));
        sets.into_keys().collect()
    }

    /// Its well-formed key sets, by their joint addresses.
    fn joint_sets(self) -> BTreeMap<PublicKey, KeySet> {
        let sets = self.key_sets().into_iter();
        let sound = sets.filter(|set| set.check().is_ok());
        sound.map(|set| (set.joint_address(), set)).collect()
    }
}

/// `action` is the payment's own.
fn check_shape(
    network: &Hash,
    payment: PaymentView,
    action: Option<&Action>,
) -> Result<(), Rejection> {
    if payment.format() == ACCOUNT_FORMAT {
        let checked = action.map_or(Err(ActionFlaw::Encoding), |it| it.check(network, payment));
        checked.map_err(|flaw| Rejection::BadAction { flaw })?;
    } else if payment.is_transfer() {
        // It has the transfer's id, so a final refusal would pass for that transfer's fate.
        return Err(Rejection::BareTransfer);
    } else if payment.inputs().len() == 0 {
        return Err(Rejection::NoInputs);
    }
    if let Some(input) = first_repeat(payment.inputs()) {
        return Err(Rejection::RepeatedInput { input });
    }
    if payment.outputs().any(|output| output.amount == 0) {
        return Err(Rejection::ZeroAmount);
    }
    if payment.format() == FREEZE_FORMAT && payment.freezes().is_empty() {
        return Err(Rejection::NoFreeze);
    }
    let repeated = first_repeat(payment.supply_changes().map(|change| change.asset));
    repeated.map_or(Ok(()), |asset| {
        Err(Rejection::RepeatedSupplyChange { asset })
    })
}

/// The lists here have a few items, and 255 at most, so comparing every pair beats building a set.
fn first_repeat<T: PartialEq>(mut items: impl Iterator<Item = T> + Clone) -> Option<T> {
    while let Some(item) = items.next() {
        if items.clone().any(|later| later == item) {
            return Some(item);
        }
    }
    None
}

/// What is left of each asset. A few hundred 64-bit amounts cannot wrap 128 bits.
#[derive(Default)]
struct Balance(Vec<(AssetId, i128)>);

impl Balance {
    fn add(&mut self, asset: AssetId, amount: i128) {
        match self.0.iter_mut().find(|(held, _)| *held == asset) {
            Some((_, total)) => *total += amount,
            None => self.0.push((asset, amount)),
        }
    }

    fn settle(mut self, payment: PaymentView) -> Result<(), Rejection> {
        for output in payment.outputs() {
            self.add(output.asset, -i128::from(output.amount));
        }
        // An append's supply changes go to and from its account's balance.
        let is_action = payment.format() == ACCOUNT_FORMAT;
        for change in payment.supply_changes().filter(|_| !is_action) {
            self.add(
                change.asset,
                i128::from(change.issued) - i128::from(change.redeemed),
            );
        }
        let left = self.0.into_iter().find(|(_, total)| *total != 0);
        left.map_or(Ok(()), |(asset, _)| Err(Rejection::Unbalanced { asset }))
    }
}
