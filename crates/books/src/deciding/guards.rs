//! Debits in an asset that can be frozen, from books that may be behind.
//!
//! With a [guard](Step::Guard), the ledger takes their append only if nobody has been frozen in that asset since the books' last
//! ledger. So they need no witness. But any freeze in the asset, of whomever, voids the guarded appends in flight.

use std::collections::BTreeMap;

use trellis_ledger::AssetId;
use trellis_ledger::accounts::Step;

use super::flight::Flight;

/// Two freezes this close together turn an asset's guards off until this long after the last. Its debits then wait for witnesses,
/// or an issuer that froze someone in every ledger would stop them all.
const CALM_MS: u64 = 5_000;

/// By asset, the close times of the last ledger with a freeze, and of the one before that.
#[derive(Clone, Default)]
pub struct Freezes(BTreeMap<AssetId, (u64, u64)>);

impl Freezes {
    pub fn note(&mut self, asset: AssetId, close_time_ms: u64) {
        let (last, before) = self.0.entry(asset).or_default();
        if close_time_ms > *last {
            (*last, *before) = (close_time_ms, *last);
        }
    }

    /// Whether a guard from the books of that time has a fair chance.
    pub fn is_calm(&self, asset: AssetId, now_ms: u64) -> bool {
        let (last, before) = self.0.get(&asset).copied().unwrap_or_default();
        last <= now_ms && (last - before >= CALM_MS || now_ms - last >= CALM_MS)
    }

    pub fn have_voided(&self, flight: &Flight) -> bool {
        let append = flight.payment.view().append();
        append
            .iter()
            .flat_map(|it| &it.steps)
            .any(|step| match step {
                Step::Guard { asset, since_ms } => {
                    self.0.get(asset).is_some_and(|(last, _)| last > since_ms)
                }
                _ => false,
            })
    }
}
