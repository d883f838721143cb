# Bug 308: a redemption in a stall was hidden, and paid twice

**Who found it.** An independent test of the back office.

**How it showed.** The page said "There are no such orders". The order was placed again after the stall, and both paid.

**The cause.** The list has only posted orders, and the form had a new key at each showing.

**The fix.** [A form's key follows from what it orders](../the-keys-of-forms.md). The page also lists orders that are on their way to the ledger.

**The cost.** A second like order takes one more click.

**The test.** `tests/compliance/forms_pay_once.test.js`, which failed before.
