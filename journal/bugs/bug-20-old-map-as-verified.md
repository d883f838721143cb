# Bug 20: `trust show --genesis` called an old map verified

**How it showed.** A node left out the changes of the map, and the genesis' map passed as that of ledger 70.

**The cause.** The command checked that the map followed from the genesis, and never that the named ledger had left it.

**The fix.** It fetches that ledger's header, compares its `trust_map`, and checks its seals. If the node holds too few on it, it follows
the headers onward to one that has enough, for up to 30 s.

**The test.** `tests/wallets/an_admin_signs_only_what_was_asked.test.js` failed before, and passes now. A new control verifies four ledgers
at an honest node. No test has the node lack seals.

**The cost.** One more request, as a rule.
