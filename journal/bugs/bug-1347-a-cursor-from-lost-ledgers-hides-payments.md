# Bug 1347: a cursor from a ledger that was given up hides incoming payments

**Who found it.** An independent test of wallets across restarts and restores.

**How it showed.** After an unproved restart, `incoming` passed over a payment in a ledger of the new chain with a lower number than its cursor.

**The cause.** A cursor is a ledger's number and a place in it. It does not say of which chain.

**The fix.** The libraries' cursors also have the ledger's close time. Each poll asks from one place earlier, and so sees at no extra cost whether the node has that very entry. If not, it goes on with the entries that closed later.
Close times rise along a chain, and a restart comes after the ledgers that it gives up. A payment that was given up comes again if the new chain confirms it.

| Other option | Against it |
| --- | --- |
| Go back to the restart at every start | It repeats payments |
| Have nodes name the chain in their cursors | Nodes that are not yet upgraded would refuse those |

**What is left.** A cursor from an earlier library, or straight from a node, has no time. And if the nodes that were left out go on closing ledgers after the restart, a cursor from those hides the new chain's payments up to its time.

**The tests** are in `tests/operating/a-wallet-goes-by-the-present-chain.test.js`, which failed before the fix, and `crates/cli/tests/as_a_user/a_cursor_outlasts_its_ledger.rs`.
