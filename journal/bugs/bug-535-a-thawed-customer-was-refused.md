# Bug 535: a thawed customer was refused as frozen

**Who found it.** An independent test of suspected faults of gateways.

**How it showed.** With 0.5 s to the node each way, a payment that was sent after a confirmed thaw got a final `frozen`.

**The cause.** That of [bug 502](bug-502-a-confirmed-deposit-was-refused.md).

**The fix.** Every refusal waits for [the present](../the-present-and-grounds.md).

**The cost.** One more ledger for each refusal.

**The test.** `tests/gateway/the_present.test.js`, which failed before. The random schedules of `every_answer_was_true.rs` fail too without the rule.
