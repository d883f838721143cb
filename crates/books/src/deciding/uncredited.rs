//! Customers' outputs in the genesis are in no balance until they are swept. An order that may need one waits, where the
//! books alone would refuse it.

use std::collections::BTreeMap;

use trellis_ledger::AssetId;

use crate::books::Books;
use crate::values::Text;

#[derive(Clone, Default)]
pub struct Uncredited {
    /// The serial of the first address that has not been looked for in the genesis yet.
    pub unsearched: Option<u64>,
    /// By customer, asset and number, each with a ledger by which it was spent, once that is known.
    pub outputs: BTreeMap<(Text, AssetId, u64), Option<u64>>,
}

impl Uncredited {
    pub(super) fn may_add(&self, books: &mut Books, customer: &Text, asset: AssetId) -> bool {
        let output = |number| (customer.clone(), asset, number);
        let mut outputs = self.outputs.range(output(0)..=output(u64::MAX));
        outputs.any(|(_, spent)| spent.is_none_or(|by| by > books.head.last.sequence))
            || self.is_unsearched(books, customer)
    }

    fn is_unsearched(&self, books: &mut Books, customer: &Text) -> bool {
        let Some(first) = self.unsearched.filter(|it| *it < books.head.addresses) else {
            return false;
        };
        let tables = &mut books.tables;
        let address = tables.customers.get(customer).map(|it| it.profile.address);
        (address.and_then(|it| tables.addresses.get(&it))).is_some_and(|it| it.serial >= first)
    }
}
