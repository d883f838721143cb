# Bug 604: `rebuild` failed for good if the account's opening was given up

**Who found it.** An independent test of a gateway's operation.

**How it showed.** It emptied the books, listed nothing, and said to run `rebuild`.

**The cause.** It began again from the old opening's ledger, and only new books opened an account.

**The fix.** It asks the network for the opening, and opens the account again if there is none. If an upgrade's base was given up, it changes nothing, and says to restore the backup from before the upgrade.

**What it costs.** Nothing.

**The test** is "an account whose opening was given up is opened again" in `tests/operating/a-rebuild-loses-nothing-unsaid.test.js`. A lost base has no test.
