# Bug 643: a start while the database was being replaced ended for good

**Found by** an independent test of connectors.

**How it showed.** The gateway exited with 2, after which systemd does not start it again.

**The cause.** A missing database counted as a wrong setting.

**The fix.** The start waits, and logs why.

**What it costs.** A misspelt name shows in the log, and not by an exit.

**The test** is "a start waits for a database that is being made anew", in `tests/gateway/connections.test.js`.
