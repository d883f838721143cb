# Bug 618: an order that could not be signed hung the wallet

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** One order has `asset: "0"`. It is refused, and the next good order hangs.

**The cause.** Nothing gave the reserved outputs back if signing failed.

**The fix.** Signing gives them back when it fails, and an order's asset and amounts are checked before anything is reserved.

**The test.** `tests/wallets/a_reservation_ends_with_its_payment.test.js`, which fails on release 0.2.0.
