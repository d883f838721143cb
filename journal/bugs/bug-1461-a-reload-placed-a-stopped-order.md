# Bug 1461: a reload placed a treasury order that had been stopped

**Who found it.** An independent test left it as a lead, and a developer reproduced it.

**How it showed.** A page said that a redemption had already been placed. A review refused that order, or a colleague cancelled it. The treasurer reloaded the page, and it was placed anew.

**The cause.** The mend of [bug 1042](bug-1042-a-reload-paid-a-refused-refund.md) covered only refunds.

**The fix.** If the last like order was refused, cancelled or rejected, the page says so, and only its button has the next key.

**The cost.** One more click to place such an order anew.

**The test.** "reloading the page of a redemption" in `tests/compliance/forms_pay_once.test.js`. Both cases failed before.
