# Bug 1140: a rebuild dropped a limit that a restart had given up

**Who found it.** A search for other victims of [bug 331](bug-331-a-cancelled-payout-pays-after-a-rebuild.md).

**How it showed.** A customer with a daily limit came back with none, and one who took no remittances took them again. A lost block did come back, also if the customer's creation or seed was lost with it.

**The cause.** `rebuild` recorded only blocks again.

**The fix.** It records limits and a closed `accepts_remittances` too, and creates such a customer again.

**The cost.** None.

**The test.** "a lost limit holds again" in `tests/operating/a-rebuild-loses-nothing-unsaid.test.js`.
