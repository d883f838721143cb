# Bug 417: a refund was screened without its sender

**Found by** an independent test of suspected faults.

**How it showed.** After a restore, the screening service saw no sender, and allowed money that it would have refused.

**The cause.** The check for lost details covered only the kind `remittance_received`.

**The fix.** Any credit whose details are gone is held for a person, unless the partner gives them back within 15 s.

**What it costs.** Nothing.

**The test** is "keep a refund from being screened without its sender", in `tests/gateway/lost_or_erased.test.js`.
