# Bug 1402: an exchange dropped the reference of what it wanted

**Who found it.** A reading of the SDK.

**How it showed.** A sender called `exchange` with an invoice number in `wants`. The payee was paid, and the payment had no reference.

**The cause.** A payment has one reference, which the first leg sets. That leg was made from `gives` alone.

**The fix.** The leg takes the reference of whichever order has one. Two different ones are refused as `malformed` before anything is signed. A key that has a record still gets its answer.

**The test.** `tests/wallets/a_wallet_pays_what_it_was_asked_on_its_own_network.test.js`, which failed before the fix.
