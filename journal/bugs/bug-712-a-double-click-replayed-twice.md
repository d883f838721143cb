# Bug 712: a double click replayed a webhook twice

**Who found it.** An independent test of the back office.

**How it showed.** On a slow link, a double click on *This one* sometimes delivered the webhook twice more.

**The cause.** Both requests were carried out, and a delivery could fall between them.

**The fix.** The form names its row and when that was taken. If the row has been asked for since, nothing is done, and the page says so.

**The cost.** None.

**The test.** `tests/gateway/webhooks.test.js`, "are replayed once by a form that is sent twice", which failed before.
