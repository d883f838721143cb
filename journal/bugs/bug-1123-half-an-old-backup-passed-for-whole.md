# Bug 1123: half of a backup from 0.2.0 passed for whole books

**Found by** reading the mend of bug 302.

**How it showed.** With the table of holds, reviews, payouts, treasury orders, entries or events still to be loaded, the gateway began to answer. So it did without the answers, at a firm that had made only remittances.

**The cause.** Such a backup has no tallies, and no other table implied those.

**The fix.** Nearly every decision has an event. The check now reads the events, and demands the tables that they tell of.

**What it costs.** The first start after the upgrade reads all events once.

**Three more tables.** A profile that names details implies the table of those, unless they are noted as lost. A payment to somebody else implies the tokens' spending. On PostgreSQL, an order that a person has decided implies the audit log.

**What is open.** If no other row implies a table, as with partners' allowances, the books are the same as whole ones in which it is empty, and the gateway goes on. Loading it late fails with an error, so the operator learns of it.

| Way | What stands against it |
| --- | --- |
| Take a likely sign for a sure one | Tried for the audit log. It refused sound books ([bug 1378](bug-1378-sound-books-of-0-2-0-were-refused.md)), and was undone |
| Wait for the operator's word | Not built. No sign tells a loaded backup from books that never moved, so every firm's books would stay shut at the upgrade until it gave that word |

**The tests** are "a gateway that starts while a backup of a release without tallies is loaded…" and the next, in `tests/gateway/half_restored.test.js`. The one for what is open is there too, and is expected to fail.
