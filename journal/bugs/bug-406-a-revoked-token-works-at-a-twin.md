# Bug 406: a revoked token worked at a twin

**Who found it.** An independent test of remittances between partners.

**How it showed.** A twin on the same database gets no ledgers for 3 s. The token reads, and takes a phone number. It pays too, if a new token has its
name.

**The cause.** A twin checked tokens against the policy in its own memory, which lagged, and the writer knew a token only by its name.

**The fix.** Each request's token is checked against the policy at the last ledger that any twin has answered from. The writer checks the token's hash
and scope again as it decides ([the design](../the-present-and-grounds.md)).

**The cost.** One more batched read of the database for each request.

**The test.** `tests/gateway/policy_has_one_owner.test.js` for reads, and `only_what_the_policy_backs_can_change_anything` for writes.
