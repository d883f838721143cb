# Bug 333: an upgrade with the wrong database lost the books

**Who found it.** The guide admitted it, and an independent test of suspected faults reproduced it.

**How it showed.** With one wrong letter in `database`, the new program opened an empty account. The old books were then refused for good, an old key paid again, and so did a blocked customer.

**The cause.** An empty database always meant a new firm.

**The fix.** No empty account is opened from a folder that has an old gateway's `last_ledger_file`, or a certificate for an upgrade. A firm that has truly lost its books says so with `upgrade --without-books`, and gets a key prefix.

**What it costs.** Nothing. A new folder that has only the seed shows neither sign, so the slip is still possible there.

**The test** is "a slip in `database` opens no empty account" in `tests/releases/checked.test.js`.
