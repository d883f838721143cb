# Bug 90: a new least amount stopped a firm's refusals and changes

**How it showed.** The guide said to give the beacon a cent, and the guide's own motion against junk sets a least amount of five. After that
motion, every `PUT` and every final refusal got `try_later`, until someone paid the beacon more. It came with the fix of
[bug 24](bug-24-a-restored-image-pays-again.md), and was never released.

**The cause.** A beacon with any money had to mark each decision, but the ledger no longer took its payment.

**The fix.** Money under the least amount counts as none, so the firm goes on as one without a beacon. Such books leave no marks. So after a
boot the ledger speaks for the books only if the money that the beacon had *in those books* is still enough once they have caught up. Money
that came later does not count, since decisions before it may have no mark. The guide now says a dollar.

**The test.** The last of `tests/gateway/beacons.test.js` failed before and passes now.

**What it cost.** One small query for each refusal and change, with a beacon.

**A least amount that is raised and lowered again** after the image was made leaves the decisions between the two motions without a mark. That has since been mended with bug 24: any change of the rules that a
gateway posts while it waits for the beacon raises an alarm. The test is "speaks for no books if a least amount has come and gone meanwhile". A frozen beacon is not treated as one without money, since a thaw would make that gap common: its
firm's answers wait until it is thawed, or is given another asset.
