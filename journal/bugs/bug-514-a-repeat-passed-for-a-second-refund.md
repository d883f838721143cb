# Bug 514: a repeat passed for a second refund

**Who found it.** An independent test of the back office.

**How it showed.** After Back, a second refund of the same amount and reason said "The refund is confirmed", and paid nothing.

**The cause.** The cached page had the used key, and the answer to a repeat was the first refund's page.

**The fix.** [A form's key follows from what it orders](../the-keys-of-forms.md). A repeat says that nothing more was ordered, and has a button for another.

**The cost.** A second like order takes one more click.

**The test.** `tests/compliance/forms_pay_once.test.js`, in Chromium with its back/forward cache on and off. It failed before.
