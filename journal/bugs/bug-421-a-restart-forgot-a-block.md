# Bug 421: a restart forgot a waiting block

**Who found it.** An independent test of suspected faults of gateways.

**How it showed.** A block got `try_later` in a stall, and the gateway was restarted. The customer then paid all that she had.

**The cause.** The block was only in the memory of one process. Its twin never had it either.

**The fix.** A block is written to the table `owed_blocks` before the writer is asked, and each turn of any twin reads that table in the statement that reads the appends in flight. A posted block keeps its row without a body. So a gateway that remembers a block can tell one that its twin has posted from one that a restore has lost, and puts only the second back.

On SQLite the table is in the `-flights` file, since a turn must not wait for a save. That file is not synced at each commit, so a loss of power in the seconds after a block can still lose it.

**The cost.** One more transaction for each block, and a small row that stays.

**The test.** `tests/gateway/waiting_blocks.test.js`, which failed before on both kinds of database.
