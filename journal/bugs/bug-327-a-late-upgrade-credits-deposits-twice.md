# Bug 327: a late upgrade hung, and then credited deposits twice

**Who found it.** An independent test of a gateway's operation.

**How it showed.** An old gateway ran on while a firm with an account paid a wallet. Its upgrade then waited for ever, after the old program could no longer run. After `--newest-books` and `import --sweep`, deposits of 600 showed as 610 to 660.

**The cause.** The old program does not see the outputs of transfers, and numbers a ledger's other outputs backward from the ledger's count. So its table had wrong numbers, and the upgrade believed that table.

**The fix.** The upgrade reads again every ledger that the old gateway posted since the network's first account was opened, and takes those ledgers' outputs from the ledgers (`upgrade/rereading.rs`). It also drops an `unknown_spend` that the customer's key never signed, which the old program entered when a wrong number's true owner spent it. See [the options](../tools-check-before-they-destroy.md).

**What it costs.** A node must still have those ledgers. A base that an earlier version has written with wrong numbers stays as it is.

**The test** is "what an old gateway misread beside other firms' accounts is credited once" in `tests/releases/checked.test.js`.
