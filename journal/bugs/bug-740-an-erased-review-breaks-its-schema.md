# Bug 740: a review with no request broke its schema

**Found by** an independent test of connectors.

**How it showed.** `proposal.subject` was null, and `/openapi.json` said `object`.

**The cause.** The schema left out null.

**The fix.** It has it.

**What it costs.** Generated clients get an optional type.

**The test** is "make no held remittance look like a plain payment, and its review fits its schema", in `tests/gateway/lost_or_erased.test.js`.
