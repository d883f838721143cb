# Bug 1042: a reload paid a refund that had been refused

**Who found it.** An independent test of the back office.

**How it showed.** A refund's page said that it waited for a review. An officer refused it, the clerk reloaded the page, and it was paid.

**The cause.** [A form gets the next key](../the-keys-of-forms.md) once the like orders before it have ended unpaid, and a reload posts the form again.

**The fix.** If a review has refused the last like refund, the page says so, and only its button has the next key.

**The cost.** One more click to order a refused refund anew.

**The test.** "reloading the page of a refund that waited" in `tests/compliance/forms_pay_once.test.js`.
