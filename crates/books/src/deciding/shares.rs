//! A partner can have a transfer authorized and never initiate it. So each gets only a share of what open transfers tie up:
//! it must leave as much free as it takes, and one that has used up its share holds back only itself.

use super::draft::{Decided, Draft, decline_if, wait_unless};
use super::request::Decision;
use super::reserved::Budget;
use crate::records::{Deal, Leg, Reason, Share, Trade};

/// Of the 65,536 open entries that the ledger allows an account, the firm's own orders have one half, and its partners the other.
const HALF_OF_ENTRIES: i128 = 32_768;
pub const OPEN_PER_PARTNER: u32 = 8_192;

pub fn check(draft: &mut Draft, deal: &Deal) -> Decided {
    let Some(firm) = deal.partner() else {
        return wait_unless(open(draft, Share::Orders) < HALF_OF_ENTRIES);
    };
    (deal.trade.iter()).try_for_each(|trade| await_money(draft, trade))?;
    let free = HALF_OF_ENTRIES - open(draft, Share::Partners);
    let own = open(draft, Share::Partner(firm.clone()));
    wait_unless(own < OPEN_PER_PARTNER.into() && leaves_as_much(own, 1, free))
}

/// No trade takes more than half of what the desk has, whoever its sender is.
pub fn check_size(draft: &mut Draft, trade: &Trade) -> Decided {
    let balance = (draft.books.tables).balance(&trade.customer, trade.gives.asset);
    let fits = leaves_as_much(
        0,
        trade.gives.amount.into(),
        balance.own() + balance.screening,
    );
    decline_if(!fits, Reason::NoQuote)
}

/// Whatever stops the desk's own `leg` of a deal is no fault of its payer's or its payee's.
pub fn blame(deal: &Deal, leg: Leg, checked: Decided) -> Decided {
    let is_desks = |it: &Trade| [(&it.customer, it.gives), (&it.customer, it.gets)].contains(&leg);
    let is_declined = matches!(checked, Err(Decision::Declined(_)));
    decline_if(
        is_declined && deal.trade.iter().any(is_desks),
        Reason::NoQuote,
    )?;
    checked
}

fn await_money(draft: &mut Draft, trade: &Trade) -> Decided {
    let (asset, amount) = (trade.gives.asset, trade.gives.amount.into());
    let balance = draft.books.tables.balance(&trade.customer, asset);
    let in_flight = draft.taken(&Budget::Balance(trade.customer.clone(), asset));
    let free = balance.own() - balance.held - balance.unswept - in_flight;
    let own = open(draft, Share::Desk(trade.firm.clone(), asset));
    wait_unless(leaves_as_much(own, amount, free))
}

fn leaves_as_much(own: i128, more: i128, free: i128) -> bool {
    own + more <= free - more
}

/// In the posted books and in flight.
fn open(draft: &Draft, share: Share) -> i128 {
    let posted = draft.books.head.open.get(&share).copied();
    posted.unwrap_or(0) + draft.taken(&Budget::Open(share))
}
