# Bug 849: a mark that could not be opened hid a cut audit log

**Found by** an independent test of the operator's tools.

**How it showed.** `audit_mark_file` was in a folder that did not exist. After a restore, the check said "intact".

**The cause.** Any error passed for "no mark yet".

**The fix.** The folder is made. A gateway that still cannot write the file does not start, and a check that cannot read it reports that.

**What it costs.** Nothing.

**The test** is "an audit mark in a folder that does not exist yet still shows a restore", in `tests/gateway/half_restored.test.js`.
