//! The budget for recorded refusals. An order that is held for review counts as one.
//!
//! A refusal costs its payer nothing, and every member of the network stores its record for good. Without a bound, one customer
//! with no money could fill their disks.

use std::collections::BTreeMap;

use crate::values::Text;

pub const REFUSAL_WINDOW_MS: u64 = 10_000;
pub const REFUSALS_PER_PAYER: u32 = 256;
pub const REFUSALS_PER_FIRM: u32 = 8_192;

/// Those of one window, by the ledgers' close times.
#[derive(Clone, Default)]
pub struct Refusals {
    window: u64,
    all: u32,
    by_payer: BTreeMap<Text, u32>,
}

impl Refusals {
    /// Forgets those that no longer count at that time.
    pub fn go_on_to(&mut self, now_ms: u64) {
        let window = now_ms / REFUSAL_WINDOW_MS;
        if window > self.window {
            *self = Refusals {
                window,
                ..Refusals::default()
            };
        }
    }

    /// Beside the `new` ones of the append that is being filled.
    pub fn has_room_for(&self, payer: &Text, new: &Refusals) -> bool {
        let its = |all: &Refusals| all.by_payer.get(payer).copied().unwrap_or(0);
        self.all + new.all < REFUSALS_PER_FIRM && its(self) + its(new) < REFUSALS_PER_PAYER
    }

    pub fn add(&mut self, new: Refusals) {
        self.all += new.all;
        for (payer, count) in new.by_payer {
            *self.by_payer.entry(payer).or_default() += count;
        }
    }

    pub fn count(&mut self, payer: &Text) {
        self.all += 1;
        *self.by_payer.entry(payer.clone()).or_default() += 1;
    }
}
