# Bug 615: a cancelled exchange locked its other inputs

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** A sender cancels an exchange by spending its first input. The exchange never ends. The other 1,000 USD stay reserved, also after a
restart and `resume`.

**The cause.** `watch` looked at the first input only.

**The fix.** It looks at all of them.

**The test.** `tests/wallets/a_reservation_ends_with_its_payment.test.js`, which fails on release 0.2.0.
