# Bug 1004: a command called a database that is down bad input

**Who found it.** An independent test that recorded what clients sent and heard.

**How it showed.** While PostgreSQL was down, `import`, `reconcile`, `audit`, `alarms` and `rotate` exited with 2, so a script did not try again.

**The cause.** The program knew only a node's errors as passing.

**The fix.** It asks a gateway's errors too.

**The cost.** None.

**The test.** "a command whose database is down exits with 1" in `tests/gateway/known_issues.test.js`.
