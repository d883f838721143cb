//! Deals. What their steps say already is left out: the route, and an order's amounts.

use trellis_ledger::accounts::{Move, Step};

use super::DEAL;
use super::fields::{Decoder, Encoder, Placed, details_flags, flag};
use crate::records::{Credit, Deal, Destination, Order, Route, Source, Trade};
use crate::values::{Id, Money};

/// A deal's flags, in its first byte.
const ORDER: u8 = 1;
const TRADE: u8 = 2;
const CREDIT: u8 = 4;
const TRANSFER: u8 = 8;
const DEADLINE: u8 = 16;

/// An order's flags, above those of its details.
const TO_CUSTOMER: u8 = 4;
const TO_FIRM: u8 = 8;
const REFERENCE: u8 = 16;
const AS_MOVED: u8 = 32;
/// What is paid is received.
const UNCHANGED: u8 = 64;
/// It has a fee, a quote or a purpose, and so all three are written.
const TERMS: u8 = 128;

/// A credit's flag, above those of its details: its source and its request are written whole.
const UNUSUAL: u8 = 4;

fn route_of((place, step): Placed) -> Option<Route> {
    match *step {
        Step::Initiate(_) => Some(Route::Initiation { step: place }),
        Step::Authorize { transfer, .. } => Some(Route::Authorization { transfer }),
        _ => None,
    }
}

/// The first move and the last of the transfer that it initiates.
fn moved(step: Option<Placed>) -> Option<(Money, Money)> {
    let (_, Step::Initiate(terms)) = step? else {
        return None;
    };
    let money = |&Move { asset, amount, .. }| Money { asset, amount };
    Some((money(terms.moves.first()?), money(terms.moves.last()?)))
}

/// Whether the deal has a transfer and one part, whose amounts are then those of its moves.
fn is_in_the_ledger(head: u8) -> bool {
    head & TRANSFER != 0 && (head & (ORDER | TRADE | CREDIT)).count_ones() == 1
}

impl Encoder {
    /// True of every deal that a writer decides.
    pub fn can_shorten(&self, deal: &Deal, next: Option<Placed>) -> bool {
        deal.decided_ms == self.decided_ms
            && (deal.route == Route::WithinFirm || next.and_then(route_of) == Some(deal.route))
    }

    /// Returns whether it has used up the `next` step.
    pub fn deal(&mut self, deal: &Deal, next: Option<Placed>) -> bool {
        let Deal {
            route,
            decided_ms: _,
            deadline_ms,
            order,
            trade,
            credit,
        } = deal;
        let has_transfer = *route != Route::WithinFirm;
        let head = DEAL
            | flag(ORDER, order.is_some())
            | flag(TRADE, trade.is_some())
            | flag(CREDIT, credit.is_some())
            | flag(TRANSFER, has_transfer)
            | flag(DEADLINE, deadline_ms.is_some());
        self.is_public = has_transfer;
        self.plain(&head);
        deadline_ms.iter().for_each(|it| self.plain(it));
        let moved = moved(next.filter(|_| has_transfer));
        order.iter().for_each(|it| self.order(it, moved));
        (trade.iter()).for_each(|it| self.trade(it, is_in_the_ledger(head)));
        (credit.iter()).for_each(|it| self.credit(it, is_in_the_ledger(head), deal.tie()));
        has_transfer
    }

    fn order(&mut self, order: &Order, moved: Option<(Money, Money)>) {
        let (amounts, terms) = (
            (order.paid, order.received),
            (order.fee, order.quote, order.purpose),
        );
        let flags = details_flags(order.details, Some(order.key.id))
            | flag(TO_CUSTOMER, matches!(order.to, Destination::Customer(_)))
            | flag(TO_FIRM, matches!(order.to, Destination::Remittance { .. }))
            | flag(REFERENCE, !order.reference.is_empty())
            | flag(AS_MOVED, moved == Some(amounts))
            | flag(UNCHANGED, order.paid == order.received)
            | flag(TERMS, terms != (0, None, None));
        self.plain(&flags);
        self.key(&order.key);
        let payer = self.pool_of(&order.payer);
        self.hide(|out| {
            out.text(payer);
            out.reference(&order.reference);
        });
        match &order.to {
            Destination::Customer(payee) => self.party(payee),
            Destination::Remittance { firm } => self.name(firm, 0),
            other => self.plain(other),
        }
        match flags & (AS_MOVED | UNCHANGED) {
            0 => self.plain(&amounts),
            UNCHANGED => self.plain(&order.paid),
            _ => {}
        }
        if flags & TERMS != 0 {
            self.plain(&terms);
        }
        self.details(order.details, flags);
    }

    fn trade(&mut self, trade: &Trade, is_in_the_ledger: bool) {
        self.name(&trade.firm, 0);
        self.text(&trade.customer);
        self.money(trade.gives, is_in_the_ledger);
        self.money(trade.gets, is_in_the_ledger);
        self.plain(&trade.quote);
    }

    fn credit(&mut self, credit: &Credit, is_in_the_ledger: bool, tie: Option<Id>) {
        let usual = match (credit.source, credit.request) {
            (Source::Remittance { senders_id }, None) => Some(senders_id),
            _ => None,
        };
        let flags = details_flags(credit.details, tie) | flag(UNUSUAL, usual.is_none());
        self.name(&credit.firm, flags);
        match usual {
            Some(senders_id) => self.plain(&senders_id),
            None => self.plain(&(credit.source, credit.request)),
        }
        let payee = self.pool_of(&credit.customer);
        self.hide(|out| out.text(payee));
        self.money(credit.money, is_in_the_ledger);
        self.details(credit.details, flags);
    }
}

impl Decoder<'_> {
    pub fn deal<'s>(
        &mut self,
        head: u8,
        steps: &mut impl Iterator<Item = Placed<'s>>,
    ) -> Option<Deal> {
        if head & !(DEAL | ORDER | TRADE | CREDIT | TRANSFER | DEADLINE) != 0 {
            return None;
        }
        let step = self.when(head & TRANSFER, |_| steps.next())?;
        let mut deal = Deal {
            route: step.map_or(Some(Route::WithinFirm), route_of)?,
            decided_ms: self.decided_ms,
            deadline_ms: self.when(head & DEADLINE, Decoder::plain)?,
            order: self.when(head & ORDER, |it| it.order(moved(step)))?,
            trade: self.when(head & TRADE, |it| it.trade(is_in_the_ledger(head)))?,
            credit: None,
        };
        let tie = deal.tie();
        deal.credit = self.when(head & CREDIT, |it| it.credit(is_in_the_ledger(head), tie))?;
        Some(deal)
    }

    fn order(&mut self, moved: Option<(Money, Money)>) -> Option<Order> {
        let (flags, key, payer) = (self.plain::<u8>()?, self.key()?, self.party()?);
        let reference = self.reference(flags & REFERENCE)?;
        let to = match flags & (TO_CUSTOMER | TO_FIRM) {
            0 => self.plain()?,
            TO_CUSTOMER => Destination::Customer(self.party()?),
            TO_FIRM => Destination::Remittance {
                firm: self.name()?.0,
            },
            _ => return None,
        };
        let (paid, received) = match flags & (AS_MOVED | UNCHANGED) {
            0 => self.plain()?,
            UNCHANGED => self.plain().map(|paid| (paid, paid))?,
            _ => moved?,
        };
        let terms = self.when(flags & TERMS, Decoder::plain)?;
        let (fee, quote, purpose) = terms.unwrap_or_default();
        Some(Order {
            details: self.details(flags, Some(key.id))?,
            key,
            payer,
            paid,
            to,
            received,
            fee,
            quote,
            reference,
            purpose,
        })
    }

    fn trade(&mut self, is_in_the_ledger: bool) -> Option<Trade> {
        Some(Trade {
            firm: self.name()?.0,
            customer: self.text()?,
            gives: self.money(is_in_the_ledger)?,
            gets: self.money(is_in_the_ledger)?,
            quote: self.plain()?,
        })
    }

    fn credit(&mut self, is_in_the_ledger: bool, tie: Option<Id>) -> Option<Credit> {
        let (firm, flags) = self.name()?;
        let usual = |senders_id| (Source::Remittance { senders_id }, None);
        let (source, request) = match flags & UNUSUAL {
            0 => usual(self.plain()?),
            _ => self.plain()?,
        };
        Some(Credit {
            firm,
            source,
            request,
            customer: self.party()?,
            money: self.money(is_in_the_ledger)?,
            details: self.details(flags, tie)?,
        })
    }
}
