# Bug 609: a restored row was never screened

**Who found it.** An independent test of payouts.

**How it showed.** Rows waited for the screening service during a restore. After the same request again, they stayed `held` for ever.

**The cause.** The review's request was lost too, and only sending the row puts that back. No lane sends a held row.

**The fix.** The same request again, and a `resume`, send each held row once more.

**The cost.** If the gateway dies just then, the request must be sent once more.

**The test.** `tests/gateway/stuck_payouts.test.js`, which failed before.
