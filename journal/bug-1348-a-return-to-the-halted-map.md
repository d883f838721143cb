# Bug 1348: a return to the halted map confuses both wallets

**Open.** No mend has been tried, and it has no test.

**Who found it.** An independent test of wallets across restarts and restores.

**How it showed.** The firms came back to the very map that a restart had halted. After a second restart of it, the SDK repeated `confirmed` for a payment that was given up. `trellis wallet` renamed the first, real restart to `.void`.

**The cause.** Wallets name a restart by the map that it halted, so two of one map look like one. They should name it by the ledger that enacted it.
