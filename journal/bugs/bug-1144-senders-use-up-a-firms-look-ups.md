# Bug 1144: senders can use up their firm's look-ups

**Who found it.** A reading of the documents and the journal.

**How it showed.** One caller of `/v1/firms/{firm}/payees/{payee}` used up the allowance at a partner, and so did ten senders together.

**The cause.** That route named no sender, and each sender may take half of what is left.

**The fix.** The route takes `from`, as the directory's does. The rest is open: enough senders use up any allowance that has a bound, and without a bound a partner could try every number. Payees with a token can still be paid.

**The cost.** Both firms must have upgraded.

**The test.** Two in `tests/gateway/allowances.test.js`, of which the second is expected to fail.
