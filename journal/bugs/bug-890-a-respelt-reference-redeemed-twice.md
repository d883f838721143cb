# Bug 890: a bank reference that was spelt anew redeemed twice

**Who found it.** An independent test of the fixes to files and forms.

**How it showed.** A redemption `NORTH-41` was typed again as `NORTH 41`, and both paid with no question.

**The cause.** [A form's key](../the-keys-of-forms.md) ignored a reference's case and spaces, but not its punctuation.

**The fix.** It compares references by their letters and digits, as an issuer does.

**The cost.** None.

**The test.** `tests/compliance/forms_pay_once.test.js`.
