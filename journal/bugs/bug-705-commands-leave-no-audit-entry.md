# Bug 705: commands left no entry in the audit log

**Who found it.** An independent test of a gateway's operation.

**How it showed.** `rebuild` was never logged. Nor was any command or start with a file from before `[compliance]`.

**The cause.** Whether there was a log went by the file until the policy had been read, which commands never did.

**The fix.** The policy is read when the books are opened, and `rebuild` logs itself when it has ended.

**What it costs.** One query at each start.

**The test** is "commands are in the audit log, even with a file from before [compliance]" in `tests/gateway/policy_has_one_owner.test.js`.
