# Bug 1462: a change of reserve let a remittance be claimed as a redemption

**Who found it.** An independent test left it as a lead, and a developer reproduced it.

**How it showed.** A customer was paid 60 while it was not the reserve. It became the reserve again, and a restore lost the remittance's details. The partner claimed it as a redemption, and the issuer took that in, to be paid by bank.

**The cause.** The mend of [bug 335](bug-335-a-fee-became-a-redemption.md) marked the remittances that were *not* redemptions. So any gap in the marking made one. By the code, a partner could also call a remittance to any customer a redemption, and claim it if that customer ever became the reserve.

**The fix.** The issuer marks the redemptions, each before it authorizes it, and takes in no remittance that lacks its mark. The mark covers the transfer, its details and its bank reference. A redemption that is offered to another payee than the reserve is declined.
The earlier marks, and the rule for books of release 0.2.0, are deleted.

**The cost.** A redemption takes one more ledger, and other remittances to the reserve one fewer. A mark is a refusal in the account's log, since records have no room for a new kind. `/v1/refusals` leaves it out.

**The test.** "a customer who later becomes the reserve" in `tests/gateway/treasury_owns_its_parts.test.js`, which failed before.
