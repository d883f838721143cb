# Bug 335: a customer's remittance was claimed as a redemption

**Found by** an independent test of suspected faults.

**How it showed.** A partner's customer paid 600 to the reserve. The partner then claimed that as its redemption, for the issuer to pay by bank.

**Cause.** The issuer took any remittance from that partner to its reserve.

**Fix.** A redemption has the detail `treasury_order`, which only a gateway adds. Before an issuer authorizes any other remittance to its reserve, it records a refusal under the id that its redemption would have. Reading the detail at the claim was our first plan, but a restore of both firms loses it, and would strand honest redemptions. A credit's record has no room for a mark. While the details are at hand, the claim's bank reference must also be theirs.

**Cost.** Another remittance to a reserve takes one more ledger, and shows in `/v1/refusals`.

**Remittances that 0.2.0 took** have no such refusal. So details that are at hand must have `treasury_order`. For details that are gone, the issuer records one more refusal before it authorizes a reserve's first redemption, and takes in only credits from later ledgers.
An honest redemption that 0.2.0 paid and did not take in looks just like a fee. It now gets the problem `declined`, until the issuer refunds it.

**Test.** `tests/gateway/treasury_owns_its_parts.test.js`: "a customer's remittance to the reserve cannot be claimed as a redemption, even once its details are lost". `tests/releases/treasury.test.js` does the same on books that 0.2.0 wrote.

**Since then** the issuer marks the redemptions, and not the other remittances: see [bug 1462](bug-1462-a-change-of-reserve-made-a-fee-a-redemption.md).
