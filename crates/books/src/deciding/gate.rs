//! The gate that every deal passes: payments, remittances, refunds and the desk's trades. Only the posted books can refuse one.

use super::draft::{Decided, Draft, decline_if, stop_if, wait_unless};
use super::limits::{check_accounts_limit, check_customers_limit, check_tokens_limit};
use super::request::Decision;
use super::reserved::{Budget, Subject};
use super::{refunds, returns, shares};
use crate::party::Party;
use crate::records::{Claim, Credit, Deal, Leg, Order, Reason, Review, Route, SettingName, Source};
use crate::rows::IntentState;
use crate::values::{Money, Text};

/// Who has allowed a deal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Clearance {
    Nobody,
    Screened,
    /// Its review, which stands for the screening service and for the second approver.
    Reviewed,
}

impl Clearance {
    pub fn of(is_screened: bool) -> Clearance {
        match is_screened {
            true => Clearance::Screened,
            false => Clearance::Nobody,
        }
    }
}

/// A deal that may be recorded, and the rows that it would change.
pub struct Passed {
    pub deal: Deal,
    pub subjects: Vec<Subject>,
}

pub fn pass(draft: &mut Draft, deal: Deal, clearance: Clearance) -> Result<Passed, Decision> {
    draft.await_changes(&Subject::Setting(SettingName::Policy))?;
    deal.parties().try_for_each(|it| check_pool(draft, it))?;
    // Every check is made, so that a refusal comes before a wait, and all rows are asked for at once.
    let customers = deal.debits().chain(deal.credits());
    let recalled = returns::check(draft, &deal)?;
    let mut checks = Vec::from_iter(customers.map(|leg| {
        let checked = recalled.despite_a_block(leg, check_customer(draft, leg.0));
        shares::blame(&deal, leg, checked)
    }));
    checks.extend(deal.credit.iter().map(|it| check_payee(draft, it)));
    checks.extend(deal.claims().map(|it| check_claim(draft, it)));
    let returned = refunds::returned_review(draft, &deal)?;
    (deal.order.iter()).try_for_each(|it| refunds::check_within_firm(draft, it))?;
    let on_hold = check_intent(draft, &deal)?;
    checks.extend(
        deal.spends()
            .map(|leg| shares::blame(&deal, leg, check_customers_limit(draft, leg, deal.day()))),
    );
    checks.extend((deal.accounts_order()).map(|it| check_accounts_limit(draft, it, deal.day())));
    checks.extend(
        deal.spending_order()
            .map(|it| check_tokens_limit(draft, it, deal.day())),
    );
    checks.push(check_clearance(draft, &deal, clearance));
    for leg in deal.debits() {
        let unlocked = returned
            .as_ref()
            .filter(|it| (&it.customer.customer, it.money) == leg);
        let unlocked = unlocked.map_or(on_hold, Review::locked);
        let funds = check_funds(
            draft,
            leg,
            unlocked.saturating_add(recalled.locked_for(leg)),
        );
        checks.push(shares::blame(&deal, leg, funds));
    }
    checks.extend(deal.trade.iter().map(|it| shares::check_size(draft, it)));
    if deal.route != Route::WithinFirm {
        checks.push(shares::check(draft, &deal));
    }
    let failures = checks.into_iter().filter_map(Result::err);
    failures
        .min_by_key(|it| *it == Decision::Wait)
        .map_or(Ok(()), Err)?;
    // The ledger knows no customers, so only these books stand between a frozen one and its money.
    for (_, debit) in deal.debits().filter(|(_, it)| it.amount > 0) {
        draft.rule_out_freezes(debit.asset)?;
    }

    let review = returned.map(|review| Subject::Review(review.id));
    let claims = deal.claims().map(|(claim, _)| Subject::Claim(claim));
    let subjects = (claims
        .chain(review)
        .chain(deal.intent().map(Subject::Intent)))
    .collect();
    Ok(Passed { deal, subjects })
}

/// A request may have been let in by books that were behind.
pub fn check_token(draft: &mut Draft, token: &Text) -> Decided {
    draft.await_changes(&Subject::Setting(SettingName::Policy))?;
    let is_revoked = (draft.books.tables.policy()).is_some_and(|it| !it.tokens.contains_key(token));
    stop_if(is_revoked, Decision::Revoked)
}

/// Otherwise a made-up account would get any customer past screening and its daily limit.
pub fn check_pool(draft: &mut Draft, party: &Party) -> Decided {
    if !party.is_account() {
        return Ok(());
    }
    draft.await_changes(&Subject::Setting(SettingName::Policy))?;
    let pool = (draft.books.tables.policy()).and_then(|it| it.dealing.pool.as_ref());
    stop_if(pool != Some(&party.customer), Decision::NotThePool)
}

pub fn check_approval(draft: &mut Draft, Money { asset, amount }: Money) -> Decided {
    let mut thresholds = draft
        .books
        .tables
        .rules()
        .into_iter()
        .flat_map(|it| &it.approval_above);
    match thresholds.find(|it| it.asset == asset && amount > it.amount) {
        Some(it) => Err(Decision::NeedsApproval { above: it.amount }),
        None => Ok(()),
    }
}

fn check_clearance(draft: &mut Draft, deal: &Deal, clearance: Clearance) -> Decided {
    // A trade cannot wait for a person, since its quote would expire.
    let mut traded = deal.trade.iter().flat_map(|it| [it.gives, it.gets]);
    let is_large = traded.any(|it| check_approval(draft, it).is_err());
    decline_if(is_large, Reason::NoQuote)?;
    if clearance == Clearance::Reviewed || deal.order.as_ref().is_some_and(Order::spends_nothing) {
        return Ok(());
    }
    let screens = draft.books.tables.rules().is_some_and(|it| it.screens);
    // The core screens its own accounts.
    let is_cores = match (&deal.order, &deal.credit) {
        (Some(order), _) => order.payer.is_account(),
        (None, Some(credit)) => credit.customer.is_account() && deal.trade.is_none(),
        (None, None) => false,
    };
    stop_if(
        screens && clearance == Clearance::Nobody && !is_cores,
        Decision::Unscreened,
    )?;
    match &deal.order {
        Some(it) if !draft.books.tables.is_approved_row(&it.key) => check_approval(draft, it.paid),
        _ => Ok(()),
    }
}

/// The suspense customer has no row. The firm pays from it to give money to its owner.
pub fn check_customer(draft: &mut Draft, id: &Text) -> Decided {
    draft.await_changes(&Subject::Customer(id.clone()))?;
    match draft.books.tables.customers.get(id) {
        Some(customer) => decline_if(customer.controls.blocked, Reason::Blocked),
        None => decline_if(*id != Text::suspense(), Reason::UnknownCustomer),
    }
}

/// The core says whether an account takes remittances.
fn check_payee(draft: &mut Draft, credit: &Credit) -> Decided {
    let Some(id) = credit.holder() else {
        return Ok(());
    };
    draft.await_changes(&Subject::Customer(id.clone()))?;
    let customer = draft.books.tables.customers.get(id);
    let is_closed = customer.is_some_and(|it| !it.profile.accepts_remittances);
    decline_if(
        is_closed && matches!(credit.source, Source::Remittance { .. }),
        Reason::Declined,
    )
}

fn check_claim(draft: &mut Draft, (claim, amount): (Claim, u64)) -> Decided {
    let tables = &mut draft.books.tables;
    let left = tables.left_of(claim);
    let reason = match claim {
        Claim::Quote(_) => Reason::QuoteUsed,
        _ if left == 0 => Reason::AlreadyRefunded,
        _ => Reason::WrongAmount,
    };
    decline_if(left < amount, reason)?;
    wait_unless(tables.claims.get(&claim).is_none_or(|it| !it.is_open))
}

/// The payment request or the hold that the deal pays must be open. Returns how much a hold has reserved for it.
fn check_intent(draft: &mut Draft, deal: &Deal) -> Result<u64, Decision> {
    let (Some(id), now_ms) = (deal.intent(), draft.now_ms()) else {
        return Ok(0);
    };
    draft.await_changes(&Subject::Intent(id))?;
    let row = draft.books.tables.intents.get(&id);
    let row = row.ok_or(Decision::Declined(Reason::NotFound))?;
    wait_unless(row.state != IntentState::Paying)?;
    decline_if(
        matches!(row.state, IntentState::Paid(_)),
        Reason::AlreadyPaid,
    )?;
    decline_if(
        row.state != IntentState::Open || row.expires_ms() <= now_ms,
        Reason::NoLongerOpen,
    )?;
    decline_if(!row.is_met_by(deal), Reason::WrongAmount)?;
    // Only its issuer pays the payment request of a funding.
    let funding = draft.books.tables.treasury_orders.get(&id);
    decline_if(
        funding.is_some_and(|it| deal.partner() != Some(&it.partner)),
        Reason::Declined,
    )?;
    Ok(if deal.is_capture() {
        row.intent.money.amount
    } else {
        0
    })
}

/// Money that is held, unswept or being screened may yet be free, so an order that needs it waits.
fn check_funds(
    draft: &mut Draft,
    (customer, Money { asset, amount }): Leg,
    unlocked: u64,
) -> Decided {
    if amount == 0 {
        return Ok(());
    }
    let balance = draft.books.tables.balance(customer, asset);
    let account = draft.books.head.account.as_ref();
    let is_frozen =
        !balance.frozen.is_empty() || account.is_some_and(|it| it.frozen.contains(&asset));
    decline_if(is_frozen, Reason::Frozen)?;
    let own = balance.own() + i128::from(unlocked);
    if balance.lacks(i128::from(amount) - i128::from(unlocked)) {
        wait_unless(!draft.uncredited.may_add(draft.books, customer, asset))?;
        return Err(Decision::Declined(Reason::InsufficientFunds));
    }
    let free = own - balance.held - balance.unswept;
    draft.await_room(&Budget::Balance(customer.clone(), asset), free, amount)
}
