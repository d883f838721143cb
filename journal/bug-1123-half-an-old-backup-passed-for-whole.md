# Bug 1123: half of a backup from 0.2.0 passed for whole books

**Found by** reading the mend of bug 302.

**How it showed.** With the table of holds, reviews, payouts, treasury orders, entries or events still to be loaded, the gateway began to answer. So it did without the answers, at a firm that had made only remittances.

**The cause.** Such a backup has no tallies, and no other table implied those.

**The fix.** Nearly every decision has an event. The check now reads the events, and demands the tables that they tell of.

**What it costs.** The first start after the upgrade reads all events once.

**Three more tables.** A profile that names details implies the table of those, unless they are noted as lost. A payment to somebody else implies the tokens' spending. On PostgreSQL, rules of compliance imply the audit log once a gateway has served.

The last sign is wrong for a database whose gateway has neither started nor taken a request since those rules came, as at an idle copy. Such books need `rebuild`, or one more start of 0.2.0.

**What has no fix.** If no other row implies a table, as with partners' allowances, the books are the same as whole ones in which it is empty. Loading it late fails with an error, so the operator learns of it.

**The tests** are "a gateway that starts while a backup of a release without tallies is loaded…" and the next, in `tests/gateway/half_restored.test.js`.
