# Bug 885: a replaced token's treasury order paid

**Who found it.** An independent test of the fix for [bug 407](bug-407-a-revoked-tokens-orders-went-on.md).

**How it showed.** A leaked token completed a funding while its firm was down. The token was replaced under its name. When the firm came back, 7,000 left the reserve.

**The cause.** Only orders that had not begun were stopped. One that was paying was taken to be all but paid, though it may wait for hours.

**The fix.** The key of its payment is refused before the name gets its new secret. If a transfer is open under that key, the change waits for it to end, since a cancellation would free the key.

**The cost.** Such a reload can take as long as a transfer lasts. The old secret is refused from the start.

**The test.** `tests/gateway/revoked_work.test.js`, which failed before.
