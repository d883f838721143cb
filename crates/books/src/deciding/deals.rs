//! Requests that move money. Only the posted books can refuse one.

use trellis_ledger::accounts::{Step, Terms, Transfer};
use trellis_ledger::{AssetId, Freeze};

use super::draft::{Decided, Draft, Item, wait_unless};
use super::request::Decision;
use super::reserved::{Budget, Subject};
use crate::records::{
    Cancellation, Claim, Credit, Deal, Destination, Leg, Order, Reason, Record, Refusal, Review,
    ReviewState, Route, SettingName, Source, Trade, net_of_moves,
};
use crate::values::{Money, Text};

/// How long a partner that never initiates can tie up a desk's money.
pub const AUTHORIZATION_MS: u64 = 5_000;
/// Of the 65,536 open entries that the ledger allows an account. The firm's own orders may take half, so it takes four
/// partners to fill the rest.
pub const OPEN_PER_PARTNER: u32 = 8_192;
const OPEN_FOR_ORDERS: u32 = 32_768;

pub fn order(
    draft: &mut Draft,
    order: &Order,
    trade: &Option<Trade>,
    credit: &Option<Credit>,
    terms: &Option<Terms>,
) -> Decided {
    let key = &order.key;
    if draft.books.tables.answers.get(&key.id).is_some() {
        return Err(Decision::Done);
    }
    let terms = terms.clone().map(|terms| Terms {
        expiry_ms: terms.expiry_ms.min(draft.expiry_ms),
        ..terms
    });
    let deal = Deal {
        route: match terms {
            Some(_) => Route::Initiation {
                step: draft.next_step(),
            },
            None => Route::WithinFirm,
        },
        decided_ms: draft.now_ms(),
        order: Some(order.clone()),
        trade: trade.clone(),
        credit: credit.clone(),
    };
    match initiate(draft, order, deal, terms) {
        Err(Decision::Declined(reason)) => refuse(
            draft,
            Refusal {
                key: key.clone(),
                reason,
                details: None,
            },
        ),
        decided => decided,
    }
}

fn initiate(draft: &mut Draft, order: &Order, deal: Deal, terms: Option<Terms>) -> Decided {
    let me = draft.books.head.address;
    let moved = terms.as_ref().map(|it| net_of_moves(it, &me));
    if deal.net() != moved.unwrap_or_default()
        || terms.as_ref().is_some_and(|it| !it.is_well_formed(&me))
    {
        return Err(Decision::Malformed);
    }
    decline_if(
        terms
            .as_ref()
            .is_some_and(|it| it.expiry_ms <= draft.now_ms()),
        Reason::QuoteExpired,
    )?;
    let review = draft
        .books
        .tables
        .reviews
        .get(&Review::id_of_order(order.key.id));
    match review.map(|it| it.state) {
        Some(ReviewState::Screening | ReviewState::Held) => return Err(Decision::Held),
        state => decline_if(state == Some(ReviewState::Refused), Reason::Declined)?,
    }
    let (asset, mut freeze) = (order.paid.asset, None);
    if let Destination::Freeze { owner, frozen } = order.to {
        decline_if(!draft.issues.contains(&asset), Reason::NotIssuer)?;
        freeze = Some(Freeze {
            asset,
            owner,
            frozen,
        });
    }
    record(
        draft,
        deal,
        Subject::Key(order.key.id),
        terms.map(Step::Initiate),
        freeze,
    )
}

/// It computes the id itself, so the ledger lets only these terms settle. And the deal gives each of their moves to a customer.
pub fn authorize(
    draft: &mut Draft,
    transfer: &Transfer,
    trade: &Option<Trade>,
    credit: &Option<Credit>,
) -> Decided {
    let id = transfer.id(&draft.network).ok_or(Decision::Malformed)?;
    if draft.books.tables.transfers.get(&id).is_some() {
        return Err(Decision::Done);
    }
    let deal = Deal {
        route: Route::Authorization { transfer: id },
        decided_ms: draft.now_ms(),
        order: None,
        trade: trade.clone(),
        credit: credit.clone(),
    };
    let (
        me,
        Transfer {
            initiator, terms, ..
        },
    ) = (draft.books.head.address, transfer);
    if *initiator == me || deal.partner().is_none() || deal.net() != net_of_moves(terms, &me) {
        return Err(Decision::Malformed);
    }
    decline_if(terms.expiry_ms <= draft.now_ms(), Reason::QuoteExpired)?;
    let step = Step::Authorize {
        transfer: id,
        initiator: *initiator,
        expiry_ms: terms.expiry_ms.min(draft.now_ms() + AUTHORIZATION_MS),
    };
    record(draft, deal, Subject::Transfer(id), Some(step), None)
}

/// Safe at any time, also beside the transfer's own initiation.
pub fn cancel(draft: &mut Draft, cancellation: &Cancellation) -> Decided {
    let transfer = cancellation.transfer;
    let is_open = match draft.books.tables.transfers.get(&transfer) {
        Some(row) => row.open.is_some(),
        None => draft.await_changes(&Subject::Transfer(transfer)).is_err(),
    };
    if !is_open {
        return Err(Decision::Done);
    }
    draft.push(Item {
        step: Some(Step::Cancel { transfer }),
        ..Item::new(
            Record::Cancellation(cancellation.clone()),
            Subject::Cancellation(transfer),
        )
    })
}

pub fn refuse(draft: &mut Draft, refusal: Refusal) -> Decided {
    let id = refusal.key.id;
    if draft.books.tables.answers.get(&id).is_some() {
        return Err(Decision::Done);
    }
    draft.push(Item::new(Record::Refusal(refusal), Subject::Key(id)))
}

/// The one gate that every deal passes.
fn record(
    draft: &mut Draft,
    deal: Deal,
    subject: Subject,
    step: Option<Step>,
    freeze: Option<Freeze>,
) -> Decided {
    draft.await_changes(&subject)?;
    draft.await_changes(&Subject::Setting(SettingName::Rules))?;
    let mut subjects = Vec::from_iter(deal.claims().map(Subject::Claim).chain([subject]));
    // Every check is made, so that a refusal comes before a wait, and all rows are asked for at once.
    let mut checks = Vec::from_iter(
        deal.debits()
            .chain(deal.credits())
            .map(|(id, _)| check_customer(draft, id)),
    );
    checks.extend(deal.credit.iter().map(|it| check_payee(draft, it)));
    checks.extend(deal.claims().map(|it| check_claim(draft, it)));
    let returned = returned_review(draft, &deal)?;
    for leg in deal.debits() {
        let unlocked = returned
            .as_ref()
            .filter(|it| (&it.customer, it.money) == leg);
        checks.push(check_funds(draft, leg, unlocked.map_or(0, Review::locked)));
        checks.push(check_customers_limit(draft, leg, deal.day()));
    }
    checks.extend(
        deal.order
            .iter()
            .map(|it| check_tokens_limit(draft, it, deal.day())),
    );
    checks.extend(step.iter().map(|_| check_share(draft, deal.partner())));
    let failures = checks.into_iter().filter_map(Result::err);
    failures
        .min_by_key(|it| *it == Decision::Wait)
        .map_or(Ok(()), Err)?;

    subjects.extend(returned.map(|review| Subject::Review(review.id)));
    let (has_transfer, record) = (step.is_some(), Record::Deal(deal.clone().into()));
    draft.push(Item {
        record,
        step,
        freeze,
        subjects,
    })?;
    draft.reserved.add_deal(&deal, has_transfer);
    Ok(())
}

/// The suspense customer has no row. The firm pays from it to give money to its owner.
fn check_customer(draft: &mut Draft, id: &Text) -> Decided {
    draft.await_changes(&Subject::Customer(id.clone()))?;
    match draft.books.tables.customers.get(id) {
        Some(customer) => decline_if(customer.controls.blocked, Reason::Blocked),
        None => decline_if(*id != Text::suspense(), Reason::UnknownCustomer),
    }
}

fn check_payee(draft: &mut Draft, credit: &Credit) -> Decided {
    draft.await_changes(&Subject::Customer(credit.customer.clone()))?;
    let customer = draft.books.tables.customers.get(&credit.customer);
    let is_closed = customer.is_some_and(|it| !it.profile.accepts_remittances);
    decline_if(
        is_closed && matches!(credit.source, Source::Remittance { .. }),
        Reason::Declined,
    )
}

fn check_claim(draft: &mut Draft, claim: Claim) -> Decided {
    let Some(row) = draft.books.tables.claims.get(&claim) else {
        return Ok(());
    };
    wait_unless(row.is_final)?;
    Err(Decision::Declined(match claim {
        Claim::Quote(_) => Reason::QuoteUsed,
        Claim::RefundSent(_) | Claim::RefundReceived(_) => Reason::AlreadyRefunded,
    }))
}

/// The review of the remittance that the deal refunds, if there is one. A refund returns exactly what its payee got.
fn returned_review(draft: &mut Draft, deal: &Deal) -> Result<Option<Review>, Decision> {
    let (Some(reference), Some(order)) = (deal.refunded(), &deal.order) else {
        return Ok(None);
    };
    let tables = &mut draft.books.tables;
    let received = tables.received.get(&reference);
    let received = received.filter(|it| matches!(it.credit.source, Source::Remittance { .. }));
    let received = received.ok_or(Decision::Declined(Reason::NotFound))?;
    if (&received.credit.customer, received.credit.money) != (&order.payer, order.paid) {
        return Err(Decision::Malformed);
    }
    match received
        .review
        .as_ref()
        .and_then(|id| tables.reviews.get(id))
    {
        Some(it) if matches!(it.state, ReviewState::Screening | ReviewState::Held) => {
            Err(Decision::Held)
        }
        review => Ok(review.cloned()),
    }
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
    let own = balance.amount - balance.under_review + i128::from(unlocked);
    decline_if(
        own + balance.screening < amount.into(),
        Reason::InsufficientFunds,
    )?;
    let free = own - balance.held - balance.unswept;
    draft.await_room(&Budget::Balance(customer.clone(), asset), free, amount)
}

fn check_customers_limit(draft: &mut Draft, (customer, money): Leg, day: u64) -> Decided {
    draft.await_changes(&Subject::Customer(customer.clone()))?;
    let tables = &mut draft.books.tables;
    let own = (tables.customers.get(customer))
        .and_then(|it| limit_in(&it.controls.daily_limits, money.asset));
    let limit = own.or_else(|| limit_in(&tables.rules()?.customer_daily_limits, money.asset));
    let spent = tables.balance(customer, money.asset).spent.on(day);
    let budget = Budget::CustomerLimit(customer.clone(), money.asset, day);
    check_limit(draft, &budget, limit.map(|it| it - spent), money.amount)
}

fn check_tokens_limit(draft: &mut Draft, Order { key, paid, .. }: &Order, day: u64) -> Decided {
    draft.await_changes(&Subject::Setting(SettingName::Token(key.token.clone())))?;
    let tables = &mut draft.books.tables;
    let limit = tables
        .grant(&key.token)
        .and_then(|it| limit_in(&it.daily_limits, paid.asset));
    let spending = tables.token_spending.get(&(key.token.clone(), paid.asset));
    let spent = spending.map_or(0, |it| it.spent.on(day));
    let budget = Budget::TokenLimit(key.token.clone(), paid.asset, day);
    check_limit(draft, &budget, limit.map(|it| it - spent), paid.amount)
}

fn check_limit(draft: &Draft, budget: &Budget, left: Option<i128>, amount: u64) -> Decided {
    let Some(left) = left else { return Ok(()) };
    decline_if(left < amount.into(), Reason::OverLimit)?;
    draft.await_room(budget, left, amount)
}

fn check_share(draft: &Draft, partner: Option<&Text>) -> Decided {
    let open = &draft.books.head.open;
    let (share, partner) = (
        partner.map_or(OPEN_FOR_ORDERS, |_| OPEN_PER_PARTNER),
        partner.cloned(),
    );
    let left = i128::from(share) - i128::from(open.get(&partner).copied().unwrap_or(0));
    draft.await_room(&Budget::OpenTransfers(partner), left, 1)
}

fn limit_in(limits: &[Money], asset: AssetId) -> Option<i128> {
    Some(limits.iter().find(|it| it.asset == asset)?.amount.into())
}

fn decline_if(holds: bool, reason: Reason) -> Decided {
    if holds {
        Err(Decision::Declined(reason))
    } else {
        Ok(())
    }
}
