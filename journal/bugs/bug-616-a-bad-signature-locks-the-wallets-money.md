# Bug 616: a bad signature locked a wallet

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** One payment is signed after the seed's Buffer was wiped. With the right seed, after a restart and `resume`, the wallet still cannot
pay.

**The cause.** A recorded payment kept its inputs until a node gave a final answer, and this one never got any.

**The fix.** If a node refuses a payment or calls it `unknown`, the wallet asks that node for its time and then for the inputs. One that is unspent
after the expiry means `expired`.

**The test.** `tests/wallets/a_reservation_ends_with_its_payment.test.js`, which fails on release 0.2.0.
