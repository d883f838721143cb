//! What partners have sent of each asset today. An asset is counted from when terms first name it, so a firm without terms
//! keeps no such rows.

use super::Posting;
use crate::records::{Deal, Dealing};
use crate::rows::Taking;

impl Posting<'_> {
    pub(super) fn begin_takings(&mut self, dealing: &Dealing) {
        for asset in dealing.assets() {
            let new = || Taking::new(None, asset, self.now_ms);
            self.tables.takings.get_or_put(&(None, asset), new);
        }
    }

    /// `change` gets each row that the deal counts toward, and its amount.
    pub(super) fn change_takings(&mut self, deal: &Deal, change: impl Fn(&mut Taking, i128)) {
        let Some((firm, money)) = deal.taken() else {
            return;
        };
        let takings = &mut self.tables.takings;
        // Close times rise, so a deal that was decided since then has been counted from its beginning.
        let since_ms = takings.get(&(None, money.asset)).map(|it| it.since_ms);
        let Some(since_ms) = since_ms.filter(|it| *it <= deal.decided_ms) else {
            return;
        };
        for partner in [None, Some(firm.clone())] {
            let new = || Taking::new(partner.clone(), money.asset, since_ms);
            let row = takings.get_or_put(&(partner.clone(), money.asset), new);
            change(row, money.amount.into());
        }
    }
}
