# Bug 329: a sweep after a change of seed credited nobody

**Who found it.** An independent test of a gateway's operation.

**How it showed.** Money waited at a customer's address under the first seed. After a change of seed, `import --sweep` exited with 0, and `_suspense` got the money.

**The cause.** A new customer is recorded only with its address under the seed in force. The command signed under every seed, and posting did not know the earlier signer.

**The fix.** Each address is recorded before it is swept. Only a profile can record one, so one append has a profile with that address and then the present profile again. In two appends, the API would have shown an address under a retired seed in between. Paying the money on to the new address would need no record, but later deposits to the old address would still be lost.

**What it costs.** Two records for each imported customer and earlier seed, and a ledger for each such seed.

**The test** is "an import credits what waits under an earlier seed" in `tests/gateway/seed_changes.test.js`.
