# Bug 1062: a twin put an erased number back

**Found by** an independent test of [the spare copy](the-spare-copy.md). No release had the copy.

**How it showed.** A twin was down at an erasure. After a restore, it put its audit entries with the customer's number back.

**The cause.** Only the other twin's entries said whose number it was.

**The fix.** Each copy has the whole chain up to its own last entry (bug 1068). So the twin that erased puts those entries back, redacted. If its copy is lost too, the fault can still show.

**The test** is in `tests/gateway/details_outlast_a_restore.test.js`, and names this bug.
