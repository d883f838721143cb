# Bug 1048: a payee's receipt for a remittance within the firm proved nothing

**Who found it.** An independent test of clients and the back office.

**How it showed.** The receipt on a refunded customer's entry was valid, and named no amount or payee.

**The cause.** Such a remittance is only a record of an append. The payee's entry has no payment's id, by which that record was found.

**The fix.** The entry's reference is a hash of the record's place, so the gateway finds the place by trying each.

**The cost.** At most one hash for each byte of the append.

**The test.** `tests/gateway/membership.test.js`.
