# Bug 716: an open funding flooded the audit log

**Found by** an independent test of payouts, merchants and the treasury.

**How it showed.** The firm's log got an entry each second for each open funding, about 85,000 a day.

**Cause.** The issuer follows a funding by reading its payment request, and each read was logged as a look-up.

**Fix.** A read of a funding by its own issuer is not logged. Its payment still is.

**Cost.** None.

**Test.** `tests/gateway/treasury_owns_its_parts.test.js`: "an issuer that follows an open funding adds nothing to the firm's audit log".
