# Bug 1378: sound books of 0.2.0 were refused

**Found by** an independent test of upgrades. The fix of [bug 1123](bug-1123-half-an-old-backup-passed-for-whole.md) brought it in, and no release had it.

**How it showed.** A firm on PostgreSQL turned `[compliance]` on by a reload, and upgraded before its next request. The gateway waited for good, since "the table audit is empty".

**The cause.** The check took rules for a sign of an audit log. But 0.2.0 writes no entry for the reload that brings them, and none at an idle copy.

**The fix.** The sign is now an order that a person has decided, and whose request this database has. Both requests are logged.
The `audit_mark_file` would be no sign: it is ahead of any backup, also of one whose log was rightly empty.

**What it costs.** A missing audit log goes unnoticed at a firm with no such order, which is part of bug 1123.

**The test** is in `tests/gateway/half_restored.test.js`, names this bug, and failed before the fix.
