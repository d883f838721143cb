# Bug 328: a late upgrade lost the payments from upgraded firms

**Who found it.** An independent test of a gateway's operation.

**How it showed.** An upgraded firm paid a customer's address at a firm whose old gateway still ran. The payment was confirmed, but was not credited before or after the upgrade, and had no webhook.

**The cause.** An account pays by a transfer, whose outputs the old program does not see. The upgrade began after the old books' last ledger.

**The fix.** That of [bug 327](bug-327-a-late-upgrade-credits-deposits-twice.md). Each credit in those ledgers that the old books lack gets its entry, its review and its webhook.

**What it costs.** Nothing more.

**The test** is "what an old gateway misread beside other firms' accounts is credited once" in `tests/releases/checked.test.js`.
