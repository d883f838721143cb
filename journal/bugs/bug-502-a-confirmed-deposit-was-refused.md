# Bug 502: a confirmed deposit was refused as insufficient funds

**Who found it.** An independent test of a gateway's books.

**How it showed.** A payment was sent once a wallet had said that the deposit was confirmed. It got a final `insufficient_funds`, and the next read showed the money.

**The cause.** The refusal was decided from books that lacked the deposit's ledger, and a deposit is no append.

**The fix.** Every refusal waits for [the present](../the-present-and-grounds.md).

**The cost.** One more ledger for each refusal.

**The test.** `tests/gateway/the_present.test.js`, which failed before. The random schedules of `every_answer_was_true.rs` fail too without the rule.
