# Bug 1205: a search of the wrong ledger denied a payment

**Who found it.** An independent test of a node operator's tools.

**How it showed.** `archive receipt` with a wrong `--ledger` said that the archive had no ledger with the payment.

**The cause.** One message served a search of one ledger and a search of all.

**The fix.** Each says what was searched.

**What it costs, and what is left.** Nothing.

**The test.** `tests/operating/an-archive-says-what-it-lacks.test.js`.
