# Bug 1066: a gateway that could not write its copy passed `/ready`

**Found by** an independent test of [the spare copy](../the-spare-copy.md). No release had the copy.

**How it showed.** Each payment got `try_later`, and no balancer moved on to the twin.

**The cause.** Readiness looked only at the database and the nodes.

**The fix.** After a batch has failed, `/ready` fails until a trial write succeeds. One is made each second.

**The test** is in `tests/gateway/details_outlast_a_restore.test.js`, and names this bug.
