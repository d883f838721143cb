# Bug 520: a failed form's entry in the audit log had no key

**Who found it.** An independent test of the back office.

**How it showed.** A search for a refund's key found "Asked to refund", and not that it had failed.

**The cause.** The key was taken only from the header `Idempotency-Key`.

**The fix.** A form's entries have its field `key`. One more entry ties that to [the key under which it is paid](../the-keys-of-forms.md).

**The cost.** One more entry for each refund or treasury order from a page.

**The test.** `tests/compliance/office_tells_the_truth.test.js` now demands the key. It had demanded an entry without one.
