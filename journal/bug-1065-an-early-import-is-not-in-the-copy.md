# Bug 1065: an import before the first start is not in the copy (open)

**Found by** an independent test of [the spare copy](the-spare-copy.md). No release had the copy.

**How it showed.** A firm imported customers before its gateway had ever run, and a restore lost their names.

**The cause.** Only a gateway makes the copy.

**The fix.** None. A command cannot tell a gateway's folder from one on an administrator's machine, where nothing would erase from a copy. And one that root made would keep the gateway from starting. The firm still has the file that it imported.

**The test** is in `tests/gateway/details_outlast_a_restore.test.js`, and is expected to fail.
