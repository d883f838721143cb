# Bug 1060: a rebuild undid limits that were set after the restart

**Who found it.** An independent test of the fix for [bug 1140](bug-1140-a-rebuild-dropped-a-limit.md), which had caused it. The half about phone numbers was older.

**How it showed.** A firm has two databases. After a restart of the network it rebuilds one, and there gives a customer a daily limit of 5 and another a new number. Then it rebuilds the other. The first customer could pay 50, and the new number was gone.

**The cause.** `rebuild` took every difference between the former books and the rebuilt ones for a lost decision, without asking which was newer.

**The fix.** It finds the last ledger that closed no later than the former books' last one, and stores that with the former rows, so that a rebuild which is cut short keeps it. Limits, names and numbers from later ledgers stay. A lost block, or a lost end to remittances, is still added to them.

**A lost append that comes again.** That fix took one of two lost limits for newer if the new chain had accepted its append again, so a limit of 9 stayed in place of the later one of 4. `rebuild` now knows such appends by their ids, of which the books keep the last 512, and before those by their expiry. Only what follows the last of them counts as newer. No test has more than 512.

**The tests.** "a later rebuild of another database undoes no limit" and "a rebuild records the later of two lost limits" in `tests/operating/a-rebuild-loses-nothing-unsaid.test.js`.
