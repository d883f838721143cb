# Bug 1703: a copy with a slow clock says `not_found` for a new hold

**Found by** an independent check of clients' requests against the promises. Release 0.2.0 has it too.

**How it showed.** A copy on another database had a clock that was 3 s slow, and its nodes were out of reach for 1.5 s. A hold was made at the other gateway, and its capture at the copy got `not_found` at once. The key stays unused and no money moves, but a back end gives such a request up. By reading, refunds, payments of requests, verdicts and payouts' actions can get the same answer.

**The cause** is that of [bug 1702](bug-1702-a-slow-copy-quoted-a-withdrawn-price.md). `Books::await_the_present` takes a ledger for new if its close time is past the gateway's own clock.

**The fix.** The wait is now for an append of the gateway's own, which needs no clock. That had been out of reach while the books lay below the writer, and the engine has both. A copy whose appends a busier gateway keeps out says `try_later` in place of `not_found`.

**The test** is in `tests/gateway/wrong_clocks.test.js`, where it had been expected to fail.
