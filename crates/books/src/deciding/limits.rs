//! The daily limits of customers, of accounts and of tokens.
//!
//! A transfer counts from when it is begun, and no longer if it is cancelled. So what is still open makes an order wait, and
//! only what has ended can refuse it.

use trellis_ledger::AssetId;

use super::draft::{Decided, Draft, decline_if};
use super::request::Decision;
use super::reserved::{Budget, Subject};
use crate::records::{Leg, Order, Reason};
use crate::values::{Money, Text};

pub fn check_customers_limit(draft: &mut Draft, (customer, money): Leg, day: u64) -> Decided {
    let limit = limit_of(draft, customer, money.asset)?;
    let balance = draft.books.tables.balance(customer, money.asset);
    let Some(limit) = limit else { return Ok(()) };
    let budget = Budget::CustomerLimit(customer.clone(), money.asset, day);
    check(
        draft,
        &budget,
        (limit, balance.spent.on(day)),
        money.amount,
        |_| balance.held,
    )
}

/// Each account has the whole limit of its pool.
pub fn check_accounts_limit(draft: &mut Draft, order: &Order, day: u64) -> Decided {
    let Order { payer, paid, .. } = order;
    let limit = limit_of(draft, &payer.customer, paid.asset)?;
    let row = (draft.books.tables.account_spending).get(&(payer.clone(), paid.asset));
    let (spent, held) = row.map_or((0, 0), |it| (it.spent.on(day), it.held));
    let Some(limit) = limit else { return Ok(()) };
    let budget = Budget::CustomerLimit(payer.key().clone(), paid.asset, day);
    check(draft, &budget, (limit, spent), paid.amount, |_| held)
}

fn limit_of(draft: &mut Draft, customer: &Text, asset: AssetId) -> Result<Option<i128>, Decision> {
    draft.await_changes(&Subject::Customer(customer.clone()))?;
    let tables = &mut draft.books.tables;
    let own =
        (tables.customers.get(customer)).and_then(|it| limit_in(&it.controls.daily_limits, asset));
    Ok(own.or_else(|| limit_in(&tables.rules()?.customer_daily_limits, asset)))
}

pub fn check_tokens_limit(draft: &mut Draft, Order { key, paid, .. }: &Order, day: u64) -> Decided {
    let tables = &mut draft.books.tables;
    let limit = tables
        .grant(&key.token)
        .and_then(|it| limit_in(&it.daily_limits, paid.asset));
    let spender = (key.token.clone(), paid.asset);
    let spent = (tables.token_spending.get(&spender)).map_or(0, |it| it.spent.on(day));
    let Some(limit) = limit else { return Ok(()) };
    let budget = Budget::TokenLimit(key.token.clone(), paid.asset, day);
    let open = |draft: &mut Draft| {
        draft
            .open_orders
            .sum(draft.books, &spender)
            .unwrap_or(spent)
    };
    check(draft, &budget, (limit, spent), paid.amount, open)
}

/// `open` gives the most that open transfers have in `spent`.
pub fn check(
    draft: &mut Draft,
    budget: &Budget,
    (limit, spent): (i128, i128),
    amount: u64,
    open: impl FnOnce(&mut Draft) -> i128,
) -> Decided {
    let excess = spent + i128::from(amount) - limit;
    decline_if(
        excess > 0 && excess > open(draft).min(spent),
        Reason::OverLimit,
    )?;
    draft.expire_with_the_day();
    draft.await_room(budget, limit - spent, amount)
}

fn limit_in(limits: &[Money], asset: AssetId) -> Option<i128> {
    Some(limits.iter().find(|it| it.asset == asset)?.amount.into())
}
