# Bug 1121: webhooks changed after a restore

**Found by** the treasury's test of restores, which was then loosened.

**How it showed.** A `review.*` webhook came again under its id, without its reason and its request.

**The cause.** A body is written anew for each call, and the restore had lost those texts.

**The fix.** The [spare copy](../the-spare-copy.md) puts them back before any webhook is sent.

**What it costs.** Nothing more.

**What is left.** The same happens if the copy is lost too (bug 1120).

**The test** is "a replay that was answered still comes after a restore, with the same words", in `tests/gateway/details_outlast_a_restore.test.js`. It allows no difference at all.
