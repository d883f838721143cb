# Bug 310: a desk with the sender's sponsor took its remittance

**Found by** an independent test of dealings between firms.

**How it showed.** The desk repeated the sender's offer to the payee's firm, with a payee of its own. That payee got the money, and the sender saw `confirmed` with the right name.

**Cause.** An account's address follows from its sponsor, so firms of one sponsor can name each other's. The transfer's id did not cover its payee.

**Fix.** The transfer's reference is a hash of the sender's certified name and its salted announcement. [binding-a-transfer](../binding-a-transfer.md) has the options.

**Cost.** 32 bytes in the ledger for each remittance. Partners must upgrade together.

**Test.** `tests/gateway/the_right_payee.test.js`: "a firm that shares the sender's sponsor cannot offer its transfer first, for a payee of its own".
