# Bug 732: a snapshot crossed a restart that was not given

**Who found it.** An independent test of the ledger's rules and trust edits.

**How it showed.** After an unproved restart, the firms returned to their first map. A node without the restart's file took a snapshot across it, and served.

**The cause.** That of [bug 626](bug-626-a-snapshot-skips-the-proofs-of-changes.md): a restart is checked where its change is followed, and no change was.

**The fix.** The same. The node now waits, or stops and names the restart.

**What it costs, and what is left.** Nothing more.

**The test.** `tests/operating/a-snapshot-hides-no-change.test.js` shows that changes which lead back to the same map are followed.
