# Bug 738: an archive could not prove its last ledger

**Who found it.** An independent test of Trellis with proxies, databases and other services.

**How it showed.** A node with four seals on its last ledger was stopped 2 s after it. Its archive gave no receipt for that ledger.

**The cause.** Seals became durable only with the next ledger, which in an idle network comes 8 s later. A stop dropped them.

**The fix.** A node syncs its seals when it stops, and when no ledger has followed for 0.7 s. At a stop it also archives any seals that the bundle of its last ledger lacks.

**What it costs, and what is left.** One more sync for each ledger of an idle network. Seals that have not arrived by the stop are not waited for.

**The test.** `tests/operating/an-archive-says-what-it-lacks.test.js`.
