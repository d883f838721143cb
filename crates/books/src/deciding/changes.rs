//! Requests that move no money.

use super::draft::{Decided, Draft, Item, stop_if};
use super::gate;
use super::request::{Change, Decision};
use super::reserved::Subject;
use crate::records::{
    Chunk, Profile, Reason, Record, Referral, Review, ReviewState, Setting, SettingName, Verdict,
};
use crate::rows::{Address, Stage};

pub fn base(draft: &mut Draft, chunk: &Chunk) -> Decided {
    let seen = draft.books.tables.chunks.get(&(chunk.base, chunk.index));
    if seen.is_some() || draft.books.head.stage != Stage::Seeking {
        return Err(Decision::Done);
    }
    let subject = Subject::Chunk(chunk.base, chunk.index);
    draft.push(Item::new(Record::Base(chunk.clone()), subject))
}

pub fn refer(draft: &mut Draft, referral: &Referral) -> Decided {
    let tables = &mut draft.books.tables;
    let has_review = tables
        .reviews
        .get(&Review::id_of_order(referral.key.id))
        .is_some();
    if has_review || tables.answers.get(&referral.key.id).is_some() {
        return Err(Decision::Done);
    }
    draft.push_unpaid(
        Record::Referral(referral.clone()),
        referral.key.id,
        &referral.customer,
    )
}

pub fn verdict(draft: &mut Draft, verdict: &Verdict) -> Decided {
    let review = draft.books.tables.reviews.get(&verdict.review);
    let review = review
        .cloned()
        .ok_or(Decision::Declined(Reason::NotFound))?;
    if review
        .verdict
        .as_ref()
        .is_some_and(|(last, _)| last == verdict)
    {
        return Err(Decision::Done);
    } else if !review.admits(verdict) {
        return Err(Decision::Overtaken);
    }
    (verdict.by.iter()).try_for_each(|token| gate::check_token(draft, token))?;
    if let (Some(key), ReviewState::Allowed) = (review.key(), verdict.state) {
        draft.await_changes(&Subject::Setting(SettingName::Policy))?;
        let payout = key
            .payout_row()
            .and_then(|it| draft.books.tables.payouts.get(&it.payout));
        stop_if(
            verdict.by.is_some() && payout.is_some_and(|it| it.is_cancelled),
            Decision::Stopped,
        )?;
        match &verdict.by {
            Some(token) => stop_if(*token == key.token, Decision::OwnOrder)?,
            None if draft.books.tables.is_approved_row(key) => {}
            None => gate::check_approval(draft, review.money)?,
        }
    }
    let subject = Subject::Review(verdict.review.clone());
    draft.push(Item::new(Record::Verdict(verdict.clone()), subject))
}

/// Only a profile gives a customer an address. So it gets one with that address, and at once its present one again.
fn add_address(draft: &mut Draft, new: &Address) -> Decided {
    let customer = draft.books.tables.customers.get(&new.customer);
    let present = (customer.map(|it| it.profile.clone()))
        .ok_or(Decision::Declined(Reason::UnknownCustomer))?;
    let passing = Profile {
        address: new.address,
        seed: new.seed,
        ..present.clone()
    };
    let subject = Subject::Customer(new.customer.clone());
    draft.push_pair(
        Record::Customer(passing),
        Item::new(Record::Customer(present), subject),
    )
}

/// It is recorded even if the row already says so, since these books may be behind. It cannot undo anything then, so it does
/// not matter when the row was changed.
pub fn change(draft: &mut Draft, change: &Change, since: u64) -> Decided {
    let tables = &mut draft.books.tables;
    // When its row was last changed, and whether the row says the same.
    let (mut item, present) = match change {
        Change::Customer { profile, .. } => (
            Item::new(
                Record::Customer(profile.clone()),
                Subject::Customer(profile.id.clone()),
            ),
            (tables.customers.get(&profile.id)).map(|it| (it.changed, it.profile == *profile)),
        ),
        Change::OtherAddress(address) => return add_address(draft, address),
        Change::Controls(new) => (
            Item::new(
                Record::Controls(new.clone()),
                Subject::Customer(new.customer.clone()),
            ),
            (tables.customers.get(&new.customer))
                .map(|it| (it.controls_changed, it.controls == *new)),
        ),
        // An account's changes no row.
        Change::Erasure(party) => (
            Item::new(
                Record::Erasure {
                    customer: party.clone(),
                },
                Subject::Customer(party.key().clone()),
            ),
            (tables.customers.get(&party.customer)).map(|it| (it.changed, party.is_account())),
        ),
        Change::Setting(new) => (
            Item::new(Record::Setting(new.clone()), Subject::Setting(new.name())),
            (tables.settings.get(&new.name())).map(|it| (it.changed, it.setting == *new)),
        ),
    };
    (item.subjects.iter()).try_for_each(|it| draft.await_changes(it))?;
    match (present, change) {
        (Some((changed, false)), _) if changed > since => return Err(Decision::Overtaken),
        (None, Change::Controls(_) | Change::Erasure(_)) => {
            return Err(Decision::Declined(Reason::UnknownCustomer));
        }
        (
            _,
            Change::Customer {
                profile,
                phone: Some(phone),
                may_take_phone,
            },
        ) => {
            let claimants = draft.books.tables.claimants_of(phone);
            if let Some(other) = claimants.into_iter().find(|it| *it != profile.id) {
                draft.await_changes(&Subject::Customer(other))?;
                return Err(Decision::PhoneTaken);
            }
            let is_in_doubt = draft.books.tables.is_in_doubt(phone);
            stop_if(is_in_doubt && !may_take_phone, Decision::PhoneInDoubt)?;
            item.subjects.push(Subject::Phone(phone.clone()));
        }
        (_, Change::Setting(Setting::Policy(new))) => {
            let urls = new.dealing.published();
            let before = draft.books.tables.policy().map(|it| it.dealing.published());
            if urls != before.unwrap_or_default() {
                return draft.push_with_urls(item, urls);
            }
        }
        _ => {}
    }
    draft.push(item)
}
