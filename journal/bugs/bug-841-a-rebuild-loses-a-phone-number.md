# Bug 841: `rebuild` lost a phone number that had never changed

**Who found it.** Two independent tests, of the operators' tools and of the books. The second numbered it 875.

**How it showed.** A customer's name was corrected in a ledger that a restart gave up. After `rebuild` she had no name and no number, and payments to that number got `try_later`.

**The cause.** The database keeps only a customer's last details, and the rebuilt profile named the earlier ones.

**The fix.** `rebuild` records the last details again. Keeping every earlier version would also work, but would keep personal details that the firm has replaced.

**What it costs.** One record for each such customer.

**The test** is "a customer whose name was corrected keeps that name and her phone number" in `tests/operating/a-rebuild-loses-nothing-unsaid.test.js`.
