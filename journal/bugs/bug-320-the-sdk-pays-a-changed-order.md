# Bug 320: the SDK paid an order that its caller had since changed

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** A caller reuses one order object for several `pay` calls at once. Salaries of 10, 20 and 30 become 0, 0 and 90. Each key then
answers `confirmed` for its true order.

**The cause.** `pay` took the order's fingerprint at the call, and read the order again after an `await`.

**The fix.** Each public method turns its orders into `Terms` before it waits, and nothing behind it accepts an `Order`. `draftJoint`, `signJoint` and
`verify` had the same flaw, and copy their arguments too.

**The test.** `tests/wallets/a_wallet_pays_what_it_was_asked_on_its_own_network.test.js`, which fails on release 0.2.0.
