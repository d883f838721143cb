# Bug 424: a slip in the settings logged their secrets

**Who found it.** An independent test of the connectors.

**How it showed.** After a reload with a misspelt line, the log had the webhook's secret, the database's password or the node's token.

**The cause.** The TOML parser's message quotes the line, and any value of the wrong type.

**The fix.** The message has only the line's number and what was expected. A refused URL is shown without its password or query.

**What it costs.** The operator must look the line up.

**The test** is "a reload refuses a renamed token, and logs no secret of a line that has a slip" in `tests/gateway/policy_has_one_owner.test.js`.
