# Bug 619: a silent desk hung the sender's wallet

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** A desk never replies to `offer`. The sender's other payments still hang two lifetimes after the draft's expiry.

**The cause.** Nothing bounded the wait for the offer.

**The fix.** The wait ends after half a payment's lifetime, which is when the draft expires. Nothing is signed by then.

**The test.** `tests/wallets/a_reservation_ends_with_its_payment.test.js`, which fails on release 0.2.0.
