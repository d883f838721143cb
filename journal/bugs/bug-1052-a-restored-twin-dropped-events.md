# Bug 1052: after a restore, a twin with no webhook dropped the other's events

**Found by** an independent test of webhooks.

**How it showed.** The database was emptied, and the twin with no `[webhook]` started first. Five events that waited were never sent.

**The cause.** The list of senders of bug 326 was lost with the database.

**The fix.** The [spare copy](../the-spare-copy.md) keeps that list. Nothing is passed over before the books have caught up, and a delivery mark for events of the last 7 days that the books have not come to also shows a sender.

**What it costs.** Books that are rebuilt within 7 days of removing the last webhook queue the events since.

A sender with no mark in the log writes one as it starts, also before the firm's first event. That takes one more append. Otherwise it was unknown to a twin with another folder until 10 s after that event.

**The tests** are the two that name this bug and the next, in `tests/gateway/webhooks.test.js`.
