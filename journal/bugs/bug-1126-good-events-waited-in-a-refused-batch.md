# Bug 1126: good events waited for minutes in a refused batch

**Found by** reading the journal.

**How it showed.** A batch of 500 with one bad event is halved nine times, and the last good event came after 511 s.

**The cause.** The pause doubled with each halving, as it does in an outage.

**The fix.** A halved batch comes again after 1 s, unless the back end asks for longer.

**What it costs.** Nothing.

**What is left.** Rebuilt books send again all events since the 129th that was never taken. The delivery mark is one record that replaces the last, so it can never list them all, and merging its exceptions only moves the repeats. They keep their ids, and none is lost. A higher bound would only move the case, and make each mark larger. Marks that add to each other would be a new kind of record, which an older twin cannot read. Neither was built.

**The test** is in `tests/gateway/webhooks.test.js`, and names this bug. The next one, for what is left, is expected to fail.
