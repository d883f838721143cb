# Bug 613: a padded draft locked a desk's money

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** A customer with 1 USD pads its draft with key sets. The desk can pay none of its 1,000,000 KES, also after the expiry, a restart
and `resume`.

**The cause.** A recorded payment kept its inputs until a node gave a final answer, and this one never got any. The SDK did not check the length of a
payment's extension.

**The fix.** The SDK neither offers nor signs a payment that is too long. If a node refuses a payment or calls it `unknown`, the wallet asks that node
for its time and then for the inputs. One that is unspent after the expiry means `expired`.

**The test.** `tests/wallets/a_reservation_ends_with_its_payment.test.js`, which fails on release 0.2.0.
