# Bug 1130: unknown numbers waited without end while details were lost

**Found by** reading the journal.

**How it showed.** While any customer had lost its details, each unknown number got `try_later`.

**The cause.** The number could be that customer's. A `PUT` with `null`, or an erasure, already ended that, but nothing said so.

**The fix.** The [spare copy](../the-spare-copy.md) keeps most restores from losing any. For the others, the error and the guide say it, and a customer who has lost only its name holds up no number. The wait stays until the firm acts, since a final answer could be wrong. A lying node that delays refusals (bug 180) is not touched.

**What it costs.** Nothing.

**The test** is "stay lost as far as a PUT does not give them, until the firm says that there are none", in `tests/gateway/lost_or_erased.test.js`.
