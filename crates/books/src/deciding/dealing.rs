//! Which partners may have a transfer authorized, and for how much.

use trellis_ledger::PublicKey;

use super::draft::{Decided, Draft, Item, stop_if};
use super::limits;
use super::request::Decision;
use super::reserved::{Budget, Subject};
use crate::records::{Breach, Deal, Pin, Record, Setting, SettingName, sponsor_of};
use crate::values::Text;

/// A firm that is not listed must have been pinned, so none is dealt with before the back end can hear of it.
pub fn check_partner(draft: &mut Draft, firm: &Text) -> Decided {
    draft.await_changes(&Subject::Setting(SettingName::Policy))?;
    let policy = draft.books.tables.policy();
    let policy = policy.filter(|it| it.deals_with(firm.as_str()));
    let is_listed = policy.ok_or(Decision::Revoked)?.partners.contains(firm);
    stop_if(
        !is_listed && draft.books.tables.pin(firm).is_none(),
        Decision::Revoked,
    )
}

/// A sponsor can certify a gateway of its own under its firm's name. A member answers for its own name.
pub fn check_account(draft: &mut Draft, firm: &Text, account: PublicKey) -> Decided {
    if sponsor_of(firm.as_str()).is_none() {
        return Ok(());
    }
    draft.await_changes(&Subject::Setting(SettingName::Pin(firm.clone())))?;
    let pinned = draft.books.tables.pin(firm);
    stop_if(pinned.is_some_and(|it| it != account), Decision::Revoked)
}

/// It is `Done` once the firm has any pin.
pub fn pin(draft: &mut Draft, pin: &Pin) -> Decided {
    stop_if(draft.books.tables.pin(&pin.firm).is_some(), Decision::Done)?;
    draft.await_changes(&Subject::Setting(SettingName::Policy))?;
    let policy = draft.books.tables.policy();
    let is_partner = policy.is_some_and(|it| it.deals_with(pin.firm.as_str()));
    stop_if(!is_partner, Decision::Revoked)?;
    let setting = Setting::Pin(pin.clone());
    let subject = Subject::Setting(setting.name());
    draft.push(Item::new(Record::Setting(setting), subject))
}

/// Returns what the deal would take of the day's limits. As with any of those, what is still open only makes it wait.
pub fn check_terms(draft: &mut Draft, deal: &Deal) -> Result<Vec<(Budget, u64)>, Decision> {
    let Some((firm, money)) = deal.taken() else {
        return Ok(Vec::new());
    };
    let dealing = draft.books.tables.policy().map(|it| &it.dealing);
    let Some(dealing) = dealing.filter(|it| !it.terms.is_empty()) else {
        return Ok(Vec::new());
    };
    let terms = dealing.terms_for(firm.as_str(), money.asset);
    let terms = terms.ok_or(Decision::OutsideTerms(Breach::Asset))?;
    stop_if(
        terms.per_payment.is_some_and(|it| money.amount > it.amount),
        Decision::OutsideTerms(Breach::Payment),
    )?;
    let (mut budgets, mut checks) = (Vec::new(), Vec::new());
    for (partner, limit) in [
        (Some(firm.clone()), terms.per_partner_per_day),
        (None, terms.per_day),
    ] {
        let budget = Budget::Taken(partner.clone(), money.asset, deal.day());
        if let Some(limit) = limit {
            let row = draft.books.tables.takings.get(&(partner, money.asset));
            let (taken, open) = row.map_or((0, 0), |it| (it.taken.on(deal.day()), it.open));
            let room = (limit.amount.into(), taken);
            checks.push(limits::check(draft, &budget, room, money.amount, |_| open));
        }
        budgets.push((budget, money.amount));
    }
    stop_if(
        (checks.iter()).any(|it| matches!(it, Err(Decision::Declined(_)))),
        Decision::OutsideTerms(Breach::Day),
    )?;
    Decided::from_iter(checks).and(Ok(budgets))
}
