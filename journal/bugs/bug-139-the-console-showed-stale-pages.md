# Bug 139, in the console: pages that were stale or misleading

**Mended.** Each was found by using the console in Chromium, and has a test in `tests/console.test.js` that failed before.

| What showed | The cause | Now |
| --- | --- | --- |
| A second search for an address gave its old balance | The page was drawn once, and the same address is no change of location | The page is live, and asks again after each ledger |
| A frozen node was a green "voting" for 15.6 s | Nothing changed until the request timed out | After 2 s without an answer, the badge says that the page may be out of date |
| A ledger's hash was an unknown payment | Both are 64 digits, and the API finds no ledger by its hash | The console looks among the last 1,000 ledgers and those that it has shown. Otherwise it says what it has searched |
| A statement was saved whose first day was after its last | No check | It is refused |
| A stall had a rate of payments and a pace of ledgers | Both came from the last ten ledgers, however old | It says that no ledger is closing |

An index of ledgers by hash would find older ones too, but is a new table on every node for one search box.
