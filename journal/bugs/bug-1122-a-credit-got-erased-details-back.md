# Bug 1122: a credit that was under way at an erasure got its details back

**Found by** reading the mend of bug 411.

**How it showed.** A customer was erased between a remittance's authorization and its settlement. After a restore from before the offer, the gateway fetched the details from the sender's firm.

**The cause.** The restored erasure found neither a row nor an entry for them. The settlement came later, so they passed for new ones.

**The fix.** The books note when each erasure's ledger closed. When a deal that was decided before that ends, its details are noted as erased.

**What it costs.** One short query in each save that ends a transfer.

**The test** is "a credit that was under way at an erasure…", in `tests/gateway/lost_or_erased.test.js`.
