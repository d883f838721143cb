# Bug 612: a row that a partner turned away was sent for ever

**Who found it.** An independent test of payouts.

**How it showed.** The payee's firm had struck the sender, or found the originator too long. The payout stayed `running`, with `partner_unavailable`.

**The cause.** Every error that is not final meant "send it again". The originator's size was checked without the account number that the gateway adds.

**The fix.** A new payout's originator is checked as it will be sent. A payout pauses once all rows that are left have had, for 20 s, an error that cannot pass by itself, and its `delays` says which. No row fails, since a partner's word is unsigned when it turns a request away.

**The cost.** Such a payout must be resumed. Its `pause_cause` is `requested`, since that record cannot grow. The same goes for a desk that turns the sender away, which the first mend missed (bug 1054).

**The test.** `tests/gateway/stuck_payouts.test.js`, which failed before.
