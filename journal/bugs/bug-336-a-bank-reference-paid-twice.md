# Bug 336: one bank reference in two spellings paid twice

**Found by** an independent test of suspected faults.

**How it showed.** Fundings with `North-41` and `NORTH-41` were both paid for one bank transfer.

**Cause.** The issuer's id for a funding followed from the reference as it was written.

**Fix.** It follows from the reference's letters and digits, in capitals. Before it takes in a new order, the issuer also compares that partner's earlier fundings, whose ids may follow from another spelling.

**Cost.** `N-1-23` and `N-12-3` are now one reference. Each new funding reads that partner's earlier ones.

**Fundings that 0.2.0 took in** may be open in two spellings at once. Completing one now gets `already_paid` if another has paid. The others' versions are premises of that step, so two clerks at once cannot both succeed.

**Test.** `tests/gateway/treasury_owns_its_parts.test.js`: "one bank reference pays once, however it is spelt". `tests/releases/treasury.test.js` completes three at once, on books that 0.2.0 wrote.
