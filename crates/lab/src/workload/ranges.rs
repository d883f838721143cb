//! Refusing the numbers of a workload's file that are out of range.

use anyhow::ensure;

pub(super) fn check_weights(
    name: &str,
    weights: impl Iterator<Item = f64> + Clone,
) -> anyhow::Result<()> {
    weights
        .clone()
        .try_for_each(|weight| check_amount(name, weight))?;
    ensure!(
        weights.sum::<f64>() > 0.0,
        "{name} needs at least one weight above 0"
    );
    Ok(())
}

pub(super) fn check_amount(name: &str, amount: f64) -> anyhow::Result<()> {
    ensure!(
        amount.is_finite() && amount >= 0.0,
        "{name} is {amount}; give a number of 0 or more"
    );
    Ok(())
}

pub(super) fn check_positive(name: &str, amount: f64) -> anyhow::Result<()> {
    ensure!(
        amount.is_finite() && amount > 0.0,
        "{name} is {amount}; give a number above 0"
    );
    Ok(())
}

pub(super) fn check_share(name: &str, share: f64) -> anyhow::Result<()> {
    ensure!(
        (0.0..=1.0).contains(&share),
        "{name} is {share}; give a share from 0 to 1"
    );
    Ok(())
}

/// A key that would have no effect is an error.
pub(super) fn check_use(
    key: &str,
    is_for_gateways: bool,
    has_gateways: bool,
) -> anyhow::Result<()> {
    let table = if is_for_gateways {
        "gateways"
    } else {
        "wallets"
    };
    ensure!(
        is_for_gateways == has_gateways,
        "{key} is only for a workload with [{table}]"
    );
    Ok(())
}
