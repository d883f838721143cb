//! How much each token has in transfers that are still open. No row has that, so it is added up from the transfers in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_ledger::AssetId;

use crate::books::Books;
use crate::records::Share;
use crate::rows::Link;
use crate::values::Text;

/// By token and asset.
type Sums = BTreeMap<(Text, AssetId), i128>;

/// Adding up reads every transfer in memory, so it is done at most once for a ledger.
#[derive(Clone, Default)]
pub struct OpenOrders {
    ledger: Option<Link>,
    sums: Option<Arc<Sums>>,
}

impl OpenOrders {
    /// `None` if memory lacks some open transfers, as it does after a start until those have ended.
    pub fn sum(&mut self, books: &Books, spender: &(Text, AssetId)) -> Option<i128> {
        if self.ledger.replace(books.head.last) != Some(books.head.last) {
            self.sums = add_up(books).map(Arc::new);
        }
        Some(self.sums.as_ref()?.get(spender).copied().unwrap_or(0))
    }
}

fn add_up(Books { head, tables }: &Books) -> Option<Sums> {
    let open = tables.transfers.find_in_memory(|it| it.open.is_some());
    let mut orders = open.filter_map(|it| it.open.as_ref()?.deal.order.as_ref());
    let mut sums = Sums::new();
    for _ in 0..head.open.get(&Share::Orders).copied().unwrap_or(0) {
        let order = orders.next()?;
        let sum = sums.entry((order.key.token.clone(), order.paid.asset));
        *sum.or_default() += i128::from(order.paid.amount);
    }
    Some(sums)
}
