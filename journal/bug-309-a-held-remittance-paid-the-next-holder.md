# Bug 309: a held remittance paid a number's next holder

**Found by** an independent test of dealings between firms.

**How it showed.** A number changed hands while a remittance to it waited for an approver. The new holder was paid, at a partner and within the firm.

**Cause.** A review remembers its payee only for a plain payment. No partner may hear of an order before its verdict, so a remittance's payee was first looked up afterwards.

**Fix.** The offer says when the order was held, or when its payout was ordered if that needed an approver. A contact's details now say when they were written, and the payee's firm declines if that is later. A plain payment gets the same check if its payee's id is made of the number. We did not use the ledger of the profile's last change, since an unchanged `PUT` and a change of seed both move that. Demanding a token or a beneficiary would have refused orders that work today.

**Cost.** A corrected name also declines such an order. Changes that an earlier release wrote have no time, and pass. Each remittance to a number takes one more read.

**Test.** `tests/gateway/the_right_payee.test.js`: "a held remittance is declined if its number changes hands meanwhile, and only then", and the next, for payouts.

**After a restore.** The [spare copy](the-spare-copy.md) keeps the time. If that is lost too, the firm sends the details again. Counting that as a change of hands declined an approved payout's rows wrongly in the campaign of restores, and giving it no time paid new holders.
So such details get the time of the ledger that recorded the lost ones, or the present one if the books have seen the number given up since (bug 1003). Their hash says that they were sent again, so a second restore does not take them for a change.

A lost contact's hash also says if it had no number, so a customer's first number counts as new.

**What has no fix.** With the copy lost, a new holder who had another number is still paid if both holders' details were lost and the number moves only as they are sent again, or if two such restores fall into one hold. The books, the ledger and the request are then the same as if it had always had this one. Only a trace of the number in the ledger could show that, and no erasure would reach it.
The tests are in `tests/gateway/details_outlast_a_restore.test.js`, and the one for this case is expected to fail.
