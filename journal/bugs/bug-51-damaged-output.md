# Bug 51: one damaged output was never mended

**How it showed.** A node that had left old history alone stopped voting until it had fetched all of it, or made no more snapshots. A node with all
history could no longer serve or archive its snapshots.

**The cause.** The store remembered a *ledger* to wait for, and in a gap it named the first. Snapshots and packing read around the damage, or gave up, but told nobody.

**The fix.** The store remembers the *output*, and tries to make it again whenever ledgers arrive. It stops fetching as soon as it can, and votes again also
if a replayed ledger spends the output. Snapshots and packing note what they meet, so the file is packed anew, or the ledger is
fetched while the node goes on voting. Serving a snapshot falls back on the log, as making one does.

**The tests.** `one_damaged_output_is_soon_mended`.

**The cost.** The marker file is now `wanted-output-N`. A start removes an old `wanted-ledger-N`, and the damage is found again when the output is read.
A gap is still filled from its end, so a very old output costs a long fetch.
