# Bug 1148: a restart forgives a desk that broke its quote

**Who found it.** A reading of the documents and the journal.

**How it showed.** After a restart, such a desk wins once more. That remittance fails, and moves nothing.

**The cause.** Each gateway keeps the penalties in memory, as the guide says.

**It is open.** Nothing was built. A table would mend it. But an honest payee's firm can be passed over with a lying desk for up to a day, and a restart is an operator's only way to end that.

**The test.** "a desk that was passed over is still passed over" in `tests/gateway/best_quote.test.js`, which is expected to fail.
