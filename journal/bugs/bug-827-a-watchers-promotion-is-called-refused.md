# Bug 827: a healthy watcher's promotion was called refused

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** `trust propose` said "Refused … absent: north-w1", and the edit came into force within 20 s.

**The cause.** A watcher counted as present only within one ledger of the tip, where a validator had two windows.

**The fix.** One rule holds for both.

**The test.** It is a race, and has no test of its own. `tests/operating/a-node-outlasts-its-disk-and-its-role.test.js` promotes a watcher.
