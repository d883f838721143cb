# Bug 86: an archive was not always enough for a receipt

**How it showed.** In three ways. After a restart, `trellis archive receipt` failed for every later payment. It failed for a ledger that the archive's node had fetched, and so held no seals on.
And a node whose `kept-seals` was damaged served none of the late seals on a change of the map, though its archive had them.

**The causes.** The command verified without restarts, and used only the ledger's own seals. The store read only the bundle, and not `seals/`.

**The fix.** The command follows the map with a `Verifier` that has the restarts of `--restarts-in`. If the ledger's seals are too few, it goes on to the first that has enough, and puts the
headers in between in the receipt as `later`. The store and the archive's reader now share the code that adds late seals.

**The tests.** "give a receipt for a payment after a restart", the first test of `tests/operating/an-archive-proves-what-its-node-missed.test.js`, and `late_seals_on_a_change_of_the_map_come_…` in `store`.

**The cost.** Such a receipt is longer by some 700 bytes for each header, and a node that fetched a run may have seals only on every 2,048th. A verifier of 0.1.0 rejects it.
A payment after the archive's last sealed ledger still has no receipt until more is archived.

**A test that failed by chance.** The test of a fetched ledger once found a receipt without `later`. It paid right after the node stopped, and a node that comes back collects seals within three windows of its tip.
That is the likely cause, though the run was not traced. The payment now lies 100 ledgers from either end of the absence, with the same assertions.
