# Bug 513: a restore showed a held remittance as a plain payment

**Found by** an independent test of partners.

**How it showed.** The approver saw the kind `payment`, and no firm. Once allowed and sent again, the money went abroad.

**The cause.** That kind was the default for a request that was gone.

**The fix.** The kind is `unknown`. A person can still allow such a review, as the guide has always said.

**What it costs.** A client may meet a new value of `kind`.

**The test** is "make no held remittance look like a plain payment, and its review fits its schema", in `tests/gateway/lost_or_erased.test.js`.
