//! How much of a firm's batches a leader lists [early](super::punctuality).
//!
//! A firm that sends more than its share in each slot waits for the furthest voters' word, which takes longer than two slots. So the
//! share grows with what ledgers usually take from the firm. A burst earns none of that.
//!
//! But whatever a liar keeps from the voters, they must all fetch from one leader. Each of them then cuts the firm back to the base
//! share, for its own turns. So a liar cannot try the same on one leader after another.

use std::collections::BTreeMap;

use trellis_ledger::{Batch, Ledger, PublicKey};

use super::limits::{
    BASE_SHARE_BYTES, LATE_FIRM_LEDGERS, MOST_SHARE_BYTES, SHARE_GAIN, SHARE_LEDGERS,
};
use super::pool::weight;
use crate::basics::backoff::Penalties;
use crate::context::View;

/// A firm goes by the key of its first validator.
#[derive(Default)]
pub(super) struct Shares {
    /// The bytes that have lately come overdue. They are halved at each ledger.
    overdue: BTreeMap<PublicKey, u64>,
    penalties: Penalties,
}

fn lanes_of_firm(view: &View, lane: &PublicKey) -> Vec<PublicKey> {
    let roster = view.roster();
    let firm = roster.validator(lane).map(|it| roster.firm(it));
    Vec::from_iter(firm.iter().flat_map(|it| it.validators()).map(|it| it.key))
}

impl Shares {
    /// That of the firm which has the `lane`.
    pub fn of(&self, view: &View, lane: &PublicKey) -> u64 {
        let lanes = lanes_of_firm(view, lane);
        if (self.penalties.ends_after(view.tip())).any(|(firm, _)| lanes.contains(firm)) {
            return BASE_SHARE_BYTES;
        }
        let taken = |ledger: &Ledger| -> u64 {
            let batches = ledger.batches.iter();
            let own = batches.filter(|it| lanes.contains(&it.lane()));
            own.map(weight).sum()
        };
        let ledgers = view.chain.last_ledgers().map(taken);
        let mut recent = Vec::from_iter(ledgers.chain(std::iter::repeat(0)).take(SHARE_LEDGERS));
        recent.sort_unstable();
        (SHARE_GAIN * recent[SHARE_LEDGERS / 2]).clamp(BASE_SHARE_BYTES, MOST_SHARE_BYTES)
    }

    /// For a batch that a third party has had to bring, or that came only after we had asked for it.
    pub fn on_overdue(&mut self, view: &View, batch: &Batch) {
        let Some(&firm) = lanes_of_firm(view, &batch.lane()).first() else {
            return;
        };
        let bytes = self.overdue.entry(firm).or_default();
        *bytes += weight(batch);
        if *bytes > BASE_SHARE_BYTES {
            self.penalties.impose(LATE_FIRM_LEDGERS, firm, view.tip());
        }
    }

    pub fn on_ledger(&mut self) {
        self.overdue.retain(|_, bytes| {
            *bytes /= 2;
            *bytes > 0
        });
    }
}
