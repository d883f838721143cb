# Bug 717: a statement lacked references from other firms

**Who found it.** An independent test of payouts and merchants.

**How it showed.** The payee's camt.053 had no reference for an invoice or a payout's row that another firm had paid.

**The cause.** `Ustrd` had only a remittance's detail `purpose`.

**The fix.** It also has the paid request's reference, and the detail `reference`.

**The cost.** One more query for a statement.

**The test.** `tests/compliance/pages_say_what_happened.test.js`, which failed before.
