# Bug 536: yesterday's spending refused today's payment

**Who found it.** An independent test of suspected faults of gateways.

**How it showed.** The day's first payment, 1.5 s after midnight, got a final `over_limit`.

**The cause.** The day is that of the last posted ledger, and a resting network had closed none since midnight.

**The fix.** Every refusal waits for [the present](../the-present-and-grounds.md), whose ledger closes after the request came.

**The cost.** One more ledger for each refusal.

**The test.** `every_answer_was_true.rs` draws midnights, and holds each `over_limit` against them. It fails without the rule, though first on a freeze.
