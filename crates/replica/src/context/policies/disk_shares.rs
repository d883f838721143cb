//! How fast each firm can fill our disk: by its ceiling each second, however quickly ledgers close.
//!
//! A batch goes into the log when it arrives, whether or not a ledger ever takes it. So no rule of the ledger could set
//! this bound, and each node keeps its own accounts. They never make a proposal invalid. A firm that has overdrawn one
//! must wait, as if its link were slow, and time alone pays the debt off.
//!
//! Any steady rate fills a disk in the end. So a firm that has taken most of ours gets only a trickle, and the rest is left to the others.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;

use crate::context::View;
use crate::context::limits::{
    FILLING_DIVISOR, FILLING_LEAST_S, FILLING_RATIO, HANDOFF_CREDIT_MS, OWN_RATE_PERCENT,
    SHARE_CREDIT_MS,
};

/// The ways in which a firm can have us store something. Each has its own account, so that what others can cause in one
/// does not hold up the firm in another.
#[derive(Clone, Copy)]
pub(crate) enum Share {
    /// The batches of its lanes.
    Lanes,
    /// Its leaders' proposals, and the batches that those bring in beyond their authors' shares.
    Proposals,
    /// The payments that it hands to our lane. It can do the same at every validator, so each allows it only a part.
    Handoffs,
}

#[derive(Default)]
pub(crate) struct DiskShares {
    /// By the firm's name, which no edit changes.
    firms: BTreeMap<String, Accounts>,
    /// `None` if the driver does not say, as when pruning gives the room back.
    pub free_bytes: Option<u64>,
}

#[derive(Default)]
struct Accounts {
    /// When each will be paid off, in nanoseconds of the steady clock.
    paid_ns: [u64; 3],
    /// In all three together, since our start.
    stored_bytes: u64,
    is_filling: bool,
}

const NS_PER_MS: u64 = 1_000_000;

fn firm_of<'a>(view: &'a View, node: &PublicKey) -> Option<&'a String> {
    let roster = view.roster();
    Some(&roster.map().firms[roster.firm_index(roster.id(node)?)].name)
}

/// In bytes a second. Our own firm keeps a little below what its peers allow it, so that a delay leaves no lasting debt.
fn rate(view: &View, share: Share, node: &PublicKey) -> u64 {
    let whole = view.ceiling_of(node);
    match share {
        Share::Lanes if firm_of(view, node) == firm_of(view, &view.key) => {
            whole * OWN_RATE_PERCENT / 100
        }
        Share::Lanes | Share::Proposals => whole,
        Share::Handoffs => whole / view.roster().validators().len() as u64,
    }
}

fn duration_ns(bytes: u64, rate: u64) -> u64 {
    bytes.saturating_mul(1_000 * NS_PER_MS) / rate.max(1)
}

impl DiskShares {
    pub fn charge(&mut self, view: &View, share: Share, node: &PublicKey, bytes: usize) {
        let Some(firm) = firm_of(view, node) else {
            return;
        };
        if !self.firms.contains_key(firm) {
            let map = view.roster().map();
            self.firms.retain(|firm, _| map.firm(firm).is_some());
            self.firms.insert(firm.clone(), Accounts::default());
        }
        let accounts = self.firms.get_mut(firm).expect("it was just added");
        accounts.stored_bytes += bytes as u64;
        let is_filling = (self.free_bytes)
            .is_some_and(|it| accounts.stored_bytes / FILLING_RATIO > it)
            && accounts.stored_bytes > FILLING_LEAST_S * view.ceiling_of(node)
            && Some(firm) != firm_of(view, &view.key);
        if !std::mem::replace(&mut accounts.is_filling, is_filling) && is_filling {
            tracing::warn!(
                firm,
                "this firm has nearly filled the disk, and is slowed until there is more room"
            );
        }
        let rate = rate(view, share, node) / if is_filling { FILLING_DIVISOR } else { 1 };
        let paid_ns = &mut accounts.paid_ns[share as usize];
        *paid_ns = (*paid_ns).max(view.now.steady_ms.saturating_mul(NS_PER_MS));
        *paid_ns = paid_ns.saturating_add(duration_ns(bytes as u64, rate));
    }

    fn paid_ns(&self, view: &View, share: Share, node: &PublicKey) -> u64 {
        let accounts = firm_of(view, node).and_then(|firm| self.firms.get(firm));
        accounts.map_or(0, |it| it.paid_ns[share as usize])
    }

    /// From when the firm of `node` has not overdrawn this account.
    pub fn in_credit_ms(&self, view: &View, share: Share, node: &PublicKey) -> u64 {
        let credit_ms = match share {
            Share::Lanes | Share::Proposals => SHARE_CREDIT_MS,
            Share::Handoffs => HANDOFF_CREDIT_MS,
        };
        (self.paid_ns(view, share, node).div_ceil(NS_PER_MS)).saturating_sub(credit_ms)
    }

    /// A key that is in no firm has no share.
    pub fn has_credit(&self, view: &View, share: Share, node: &PublicKey) -> bool {
        firm_of(view, node).is_some() && self.in_credit_ms(view, share, node) <= view.now.steady_ms
    }

    /// From when our own lane may send `bytes`. It leaves half of our firm's credit for batches that arrive bunched.
    pub fn may_send_ms(&self, view: &View, bytes: u64) -> u64 {
        let own_ns = duration_ns(bytes, rate(view, Share::Lanes, &view.key));
        let paid_ns = self.paid_ns(view, Share::Lanes, &view.key);
        (paid_ns.saturating_add(own_ns).div_ceil(NS_PER_MS)).saturating_sub(SHARE_CREDIT_MS / 2)
    }

    /// How many bytes our own lane may send now.
    pub fn own_room(&self, view: &View) -> u64 {
        let paid_ms = self.paid_ns(view, Share::Lanes, &view.key) / NS_PER_MS;
        let owed_ms = paid_ms.saturating_sub(view.now.steady_ms);
        (SHARE_CREDIT_MS / 2).saturating_sub(owed_ms) * rate(view, Share::Lanes, &view.key) / 1_000
    }
}
