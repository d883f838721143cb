# Bug 1123: half of a backup from 0.2.0 passed for whole books

**Found by** reading the mend of bug 302.

**How it showed.** With the table of holds, reviews, payouts, treasury orders, entries or events still to be loaded, the gateway began to answer. So it did without the answers, at a firm that had made only remittances.

**The cause.** Such a backup has no tallies, and no other table implied those.

**The fix.** Nearly every decision has an event. The check now reads the events, and demands the tables that they tell of.

**What it costs.** The first start after the upgrade reads all events once.

**What is left.** Nothing in such a backup implies the personal details, the audit log or what each token has spent today. Loading one of those late fails with an error, so the operator learns of it.

**The test** is "a gateway that starts while a backup of a release without tallies is loaded…", in `tests/gateway/half_restored.test.js`.
