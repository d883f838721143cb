# Bug 1149: reconciliation misses money that was moved with entries to fit

**Who found it.** A reading of the documents and the journal.

**How it showed.** Someone with access to the database changes two customers' encoded balances, the columns beside them and their entries. Reconciliation passes.

**The cause.** It compares the books with themselves and with a node, and a node cannot read what each customer is owed.

**It is open.** Nothing was built for it. Only a replay of the account's whole log gives the true balances, which `trellis audit --view-key` does. It reads every ledger since the opening, so a daily check cannot. A sum of the balances with secret weights, kept at each save, is left to try.

**The test.** "reconciliation finds money that was moved" in `tests/gateway/view_key.test.js`, which is expected to fail.
