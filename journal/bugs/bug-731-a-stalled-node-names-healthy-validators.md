# Bug 731: a stalled node named healthy validators

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** In a stall, a watcher or an outer validator said that it was waiting for the leader, or for all voters.

**The cause.** A node that is no voter is not sent the votes of a slot that is stuck, so it lacked everybody's.

**The fix.** Until it has accepted a value, such a node names the voters that are unlinked, far behind or silent for 10 s, if there are any.

**The test.** `tests/operating/a-node-outlasts-its-disk-and-its-role.test.js`.
