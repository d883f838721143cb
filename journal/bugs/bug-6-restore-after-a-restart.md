# Bug 6: a network that had been restarted could not be rebuilt from its archives

**How it showed.** `trellis archive restore` gave back only the ledgers before the halt, and exited with 0. The override that the nodes then advised undid every later payment.

**The cause.** The restore was not given the installed restarts, so it judged the survivors' seals by the map that had halted.

**The fix.** It judges seals through `Follower`, like other readers, with the restarts that are installed beside `node.toml`. At a restart that is not installed it restores what came before,
names the restart, and exits with an error, so that nobody takes the shorter history for the whole.

**The tests.** "rebuild a network that has been restarted" in `tests/operating/an-archive-stands-alone-after-a-restart.test.js`, and the second test of `an-archive-proves-what-its-node-missed.test.js`.

**The cost.** None.
