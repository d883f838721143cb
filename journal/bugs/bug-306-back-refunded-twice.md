# Bug 306: Back and a second press refunded twice

**Who found it.** An independent test of the back office.

**How it showed.** A clerk refunded 30 of 100, went Back, and pressed again. 60 was refunded.

**The cause.** The page was fetched anew with a new key, and the browser put the typed values back beside it.

**The fix.** [A form's key follows from what it orders](../the-keys-of-forms.md).

**The cost.** A second like order takes one more click.

**The test.** `tests/compliance/forms_pay_once.test.js`, in Chromium with its back/forward cache on and off. It failed before.
