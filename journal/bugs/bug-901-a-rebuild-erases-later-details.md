# Bug 901: a rebuild erased details from after an erasure

**Found by** an independent reading of the fix for bug 1129. No release had this.

**How it showed.** Ann was erased, came back, and remitted to Bob, who was then erased. A rebuild deleted the part that she had kept.

**The cause.** Posting her old erasure again cleared all such parts of hers.

**The fix.** Each part keeps its ledger, and an erasure clears only earlier ones. It costs nothing.

**The test** is "leave the other customer its side of a remittance within the firm", in `tests/gateway/lost_or_erased.test.js`.
