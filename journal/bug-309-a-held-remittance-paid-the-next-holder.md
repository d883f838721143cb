# Bug 309: a held remittance paid a number's next holder

**Found by** an independent test of dealings between firms.

**How it showed.** A number changed hands while a remittance to it waited for an approver. The new holder was paid, at a partner and within the firm.

**Cause.** A review remembers its payee only for a plain payment. No partner may hear of an order before its verdict, so a remittance's payee was first looked up afterwards.

**Fix.** The offer says when the order was held, or when its payout was ordered if that needed an approver. A contact's details now say when they were written, and the payee's firm declines if that is later. A plain payment gets the same check if its payee's id is made of the number. We did not use the ledger of the profile's last change, since an unchanged `PUT` and a change of seed both move that. Demanding a token or a beneficiary would have refused orders that work today.

**Cost.** A corrected name also declines such an order. Changes that an earlier release wrote have no time, and pass. Each remittance to a number takes one more read.

**Test.** `tests/gateway/the_right_payee.test.js`: "a held remittance is declined if its number changes hands meanwhile, and only then", and the next, for payouts.

**What is left.** Details that were sent again after a restore first counted as a change of hands. The campaign of restores then saw an approved payout's rows declined wrongly, so such details now have no time. If a number changes hands during a hold, and a restore then loses the new holder's details, that holder is paid. That has no test. A mend to try is to date them by the ledger that recorded the lost ones.
