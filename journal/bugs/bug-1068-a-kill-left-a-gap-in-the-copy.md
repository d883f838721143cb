# Bug 1068: a kill left a gap in the copy

**Found by** an independent test of [the spare copy](../the-spare-copy.md). No release had the copy.

**How it showed.** After 25 kills and a restore, 4,769 of 5,079 audit entries had new numbers and hashes.

**The cause.** An entry had reached only the database, so none of the later ones fitted the chain.

**The fix.** A gateway already follows the chain from its last entry before it adds one. It now copies what it passes, which with twins costs the room for their entries too.

**The test** is in `tests/gateway/details_outlast_a_restore.test.js`, and names this bug.
