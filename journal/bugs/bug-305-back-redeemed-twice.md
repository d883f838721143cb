# Bug 305: Back and a second press redeemed twice

**Who found it.** An independent test of the back office.

**How it showed.** A treasurer placed a redemption of 1,000, went Back, and pressed again. 2,000 was redeemed, in two orders with one bank reference.

**The cause.** Each showing of the page had a new key, and the browser put the typed values back beside it.

**The fix.** [A form's key follows from what it orders](../the-keys-of-forms.md). The second press lists the first order, and asks before it places another.

**The cost.** A second like order takes one more click.

**The test.** `tests/compliance/forms_pay_once.test.js`, in Chromium with its back/forward cache on and off. It failed before.
