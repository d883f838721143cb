# Bug 726: a restore crossed a restart that it was not given

**Who found it.** An independent test of a node operator's tools.

**How it showed.** A restore without `restarts/` succeeded, from a snapshot after a restart. The node could then prove that restart to no wallet.

**The cause.** Restarts were checked only in the ledgers that were replayed.

**The fix.** A restore passes over any snapshot whose state has a restart, enacted or pending, that is not installed. The replay from an earlier one then stops at that restart, and names it.

**What it costs, and what is left.** The second restore, with the restart installed, replays from there.

**The test.** `tests/operating/a-snapshot-hides-no-change.test.js`.
