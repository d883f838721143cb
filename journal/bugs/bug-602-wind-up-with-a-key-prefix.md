# Bug 602: `wind-up` paid nobody at a firm with a key prefix

**Who found it.** An independent test of a gateway's operation.

**How it showed.** Every payment got `stale_key`.

**The cause.** The command's own keys lacked the prefix.

**The fix.** They begin with it.

**What it costs.** Nothing.

**The test** is "a firm with a key prefix is wound up" in `tests/releases/checked.test.js`.
