# Bug 1062: a twin put an erased number back

**Found by** an independent test of [the spare copy](../the-spare-copy.md). No release had the copy.

**How it showed.** A twin was down at an erasure. After a restore, it put its audit entries with the customer's number back.

**The cause.** Only the other twin's entries said whose number it was.

**The fix.** Each copy has the whole chain up to its own last entry (bug 1068). So the twin that erased puts those entries back, redacted. If its copy is lost too, the erasure has ended before the late entries come, and no longer knows the number. So it keeps one byte of each number's hash, and takes from late entries the numbers that fit and that no customer has. Taking out every such number would have damaged the entries of others.

**What it costs.** Among those late entries, one in 256 of the numbers that nobody has is erased too.

**What has no fix.** If all that said whose the number was is lost as well, nothing can know. The same holds for a name in a late note about somebody else.

**The tests** are in `tests/gateway/erasures_outlast_a_restore.test.js`, and name this bug.
