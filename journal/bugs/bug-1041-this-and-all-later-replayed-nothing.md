# Bug 1041: "This and all later" replayed nothing

**Found by** an independent test of the back office.

**How it showed.** After "This one", the other button of the same row did nothing.

**The cause.** The mend of bug 712 took any press for a double click once its row had been replayed.

**The fix.** That button counts as repeated only if all webhooks from its row to the time of the page have been replayed.

**What it costs.** Nothing.

**The test** is in `tests/gateway/webhooks.test.js`, and names this bug.
