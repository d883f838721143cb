# Bug 886: a funding was declined by its own order

**Found by** an independent test of the fix of [bug 415](bug-415-the-pay-scope-ended-a-funding.md), which caused it. No release had it.

**How it showed.** 19 of 60 completions ended as `awaiting_issuer`, with the problem `declined`.

**Cause.** The guard found the order among the saved rows, which may still have the version before the one that pays. That version has another key.

**Fix.** It takes only the order's id from there, and its version from the books in memory.

**Cost.** One more read for each funding that is paid.

**Test.** `tests/gateway/treasury_owns_its_parts.test.js`: "an order's own payment is never taken for one by hand".
