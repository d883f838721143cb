# Bug 719: a desk's reference was dropped

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** A desk's orders have one reference, and the draft another. The desk signs the sender's reference, with no error.

**The cause.** A payment has one reference, and the sender's leg set it.

**The fix.** `offer` refuses a draft whose reference differs from one that its own orders give.

**The test.** `tests/wallets/a_reservation_ends_with_its_payment.test.js`, which fails on release 0.2.0.
