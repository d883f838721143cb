# Bug 330: keys that an image had forgotten paid after the upgrade

**Who found it.** It was a known issue. An independent test of a gateway's operation reproduced it.

**How it showed.** An old gateway with no funded beacon was put back from an image, and upgraded with no doubt. A key that had got `unpaid: true` then paid, and a confirmed key paid twice.

**The cause.** The old program told an image by a witness in the machine's memory, and asked an operator if it had neither that nor a beacon. The upgrade read only the marks on the disk, which an image puts back too.

**The fix.** The upgrade judges as the old program did. A witness that has seen later books is a sign of loss, which brings a key prefix. With no witness and no funded beacon, the books are in doubt. The operator must then say whether they are the newest (`--newest-books`) or went back (`--restored-books`, which brings a prefix).

A prefix for every firm without a beacon would need no such word. But it cannot be undone, and every such firm would have to change its back end, though few were restored.

**What it costs.** A firm with no beacon whose machine has started since its old gateway stopped needs one more command. If its operator says `--newest-books` of an image, nothing on the machine or the ledger can contradict that, and a forgotten key can still pay.

**The test** is "books from an image of their machine are in doubt" in `tests/releases/checked.test.js`. The set-up of `upgrade.test.js` now gives its saved books a witness.
