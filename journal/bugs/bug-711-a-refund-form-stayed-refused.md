# Bug 711: a refund form stayed refused after Back

**Who found it.** An independent test of the back office.

**How it showed.** After Back, a refund of another amount got `key_reused` at every press.

**The cause.** The cached page had the used key, and the form that came back kept it.

**The fix.** [A form's key follows from what it orders](../the-keys-of-forms.md). Another amount has another key.

**The cost.** None.

**The test.** `tests/compliance/forms_pay_once.test.js`, in Chromium with its back/forward cache on and off. It failed before.
