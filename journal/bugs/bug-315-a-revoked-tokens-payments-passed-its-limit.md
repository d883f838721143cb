# Bug 315: a revoked token's held payments passed its limit

**Who found it.** An independent test of suspected faults of gateways.

**How it showed.** A token with a limit of 100 sent five payments of 100 while screening was down, and was revoked. When screening came back, the gateway made all five.

**The cause.** An allowed review skipped the check of its token, and a token that is gone has no limit.

**The fix.** The writer checks the token of every order. If the gateway sends an allowed payment again and its token may no longer pay, it records `declined` under the key. If a valid token sends that request first, the payment counts toward that token's limit.

**The cost.** Revoking a token also ends its honest payments that wait for a review. They must be ordered again under new keys.

**The test.** `tests/gateway/revoked_work.test.js`, which failed before.
