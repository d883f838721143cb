# Bug 307: a refund that waited was hidden, and paid twice

**Who found it.** An independent test of the back office.

**How it showed.** A partial refund was held, or was ordered in a stall. Its payment's page was unchanged, so it was ordered again, and both paid.

**The cause.** The page looked only for posted payments, and had a new key at each showing.

**The fix.** [A form's key follows from what it orders](../the-keys-of-forms.md). The page also lists refunds that wait for a review or are on their way to the ledger, at any twin.

**The cost.** The page reads all open reviews and the appends in flight.

**The test.** `tests/compliance/forms_pay_once.test.js`, which failed before.
