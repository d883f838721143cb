# Bug 826: a lagging node denied a new asset for good

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** `/v1/assets/1/frozen` gave `not_found` with `retry: false` at one node, and 200 at another.

**The cause.** The route took an asset that the node had not seen for one that will never exist.

**The fix.** It answers `not_yet`.

**The test.** `tests/operating/a-node-outlasts-its-disk-and-its-role.test.js`.
