# Bug 1420: a slow ledger cost the best price

**Found by** CI, where a test of the best quote failed by chance.

**How it showed.** A quote gave 1,000 KES, though another honest desk offered 1,080. With syncs of 60 to 170 ms, the dearer desk won 4 comparisons of 8.

**Cause.** The fix of bug 312 made a desk wait for a ledger before it quotes, unless it has one from the last second. The asker still gave desks 1 s, which was meant for round trips, and then took the first answer.

**Fix.** If a desk has not answered after that second, the asker waits for a ledger itself, and then as long again. So the wait follows the network's pace. It still ends after 5 s.

**Cost.** A silent desk holds each comparison up for two ledgers' time more, and the asker then sends an empty append. A desk that needs over 5 s, or whose own books are much slower than the asker's, still loses.

**Test.** `tests/gateway/a_slow_ledger_costs_no_price.test.js`, which failed before the fix.
