# Bug 632: a SIGTERM was lost while the store was reopened

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** A node that got SIGTERM while it reopened a damaged store ran on, and served.

**The cause.** It listened for the signal anew after each opening. In between, for up to 2 s, the signal was caught and nobody heard of it.

**The fix.** One listener lasts as long as the process, and sets a flag that stays set.

**The test.** `tests/operating/a-node-outlasts-its-disk-and-its-role.test.js`.
