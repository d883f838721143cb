# Bug 1141: nothing told of an answer that was lost before it was saved

**Who found it.** A reading of the documents and the journal.

**How it showed.** A gateway died before it had saved its last ledgers, and a restart gave just those up. It then ran on as if nothing had been lost.

**The cause.** The saved books fitted the new chain.

**The fix.** A gateway commits the number and time of a ledger before it answers from it. If the chain has no such ledger, the books stop and ask for a rebuild, which names the ledgers. See `books/unkept.rs`.

**The cost.** Such a firm must now run `rebuild`. The lost answers themselves cannot be listed, since nothing has them.

**The test.** "if it had died before it saved any of them" in `tests/operating/a-gateway-gives-no-answer-from-lost-ledgers.test.js`.
