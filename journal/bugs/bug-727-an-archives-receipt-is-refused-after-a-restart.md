# Bugs 727 and 1026: an archive made its receipts for an old trust map

**Who found it.** Two independent tests of a node operator's tools.

**How it showed.** A wallet that had crossed a restart refused the receipt for an older payment, if a survivor had been down at the time. A firm that was admitted after a payment got no receipt at all.

**The cause.** `archive receipt` stopped at the first map under which the seals counted. Wallets count them under the newest.

**The fix.** It first tries the newest map that it can follow, with up to 10,000 later headers. Only then does it make do with an earlier one.

**The cost.** It reads the whole archive if the map has ever changed.

**The test.** `tests/operating/an-archive-stands-alone-after-a-restart.test.js`.
