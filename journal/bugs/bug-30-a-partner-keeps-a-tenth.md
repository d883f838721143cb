# Bug 30: a partner kept a tenth of a refund

**How it showed.** `a_partner_that_keeps_a_tenth_has_not_refunded_the_remittance` said "90 of 100 is the refund".

**The cause.** The sender's firm took any amount within 10% of what the sender had paid, on the partner's word.

**The fix.** For less than the sender paid, that firm asks its own `default_desk` what the payee's money buys today, and takes no less. The
partner can always return exactly what the payee got.

**Tests.** That test failed before and passes now. The older test of the bounds took 90 and 110, and now takes 99 and 110 where the desk
gives 99. `holds.test.js` refunds through a real desk.

**What it cost.** One quote for each such refund. A firm with no `default_desk`, or whose desk is cheaper than the partner's, declines it.
