# Bug 525: an erasure was shown as a loss in a restore

**Found by** an independent test of the back office.

**How it showed.** A review said "lost in a restore", and a payout said that its rows could come back.

**The cause.** Nothing told the two apart.

**The fix.** Erased hashes are noted. A review says that its text was erased, and a payout has `details_erased`. See [lost and erased details](../lost-and-erased-details.md).

**What it costs.** One more field.

**The test** is "are not written back by a repeated request", in `tests/gateway/lost_or_erased.test.js`.
