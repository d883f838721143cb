# Bug 117: a flood decided whether a payment of several outputs was a remittance

**How it showed.** By reading. A partner that paid its announcement in two outputs got a `remittance.received` on a quiet network, and a `deposit.received` behind a flood of dust. Restored books post other runs of ledgers,
so they could tell the same payment as the other kind. The amount and the id were right. No gateway makes such a payment, so it took a partner with a program of its own.

**The cause.** A payment that gives customers several outputs may have to wait as a bulk deposit, and those are credited without a look at the announcements.

**The fix.** A credit counts as a remittance only if its payment has at most one output for anyone but its signers. That is what a gateway pays, and such a payment never waits. Letting no announced payment wait was set aside,
since each announcement would then let a partner put 255 outputs before the customers' own payments.

**The test.** `a_flood_does_not_decide_whether_a_payment_of_two_outputs_is_a_remittance` fails without the fix.

**What it cost.** Such a payment is now always a deposit.

**An attack on that,** by reading, found no honest payment that the rule refuses. In this version and in 0.1.0, a remittance or a refund has one output for its payee. Its change goes to the payer, and a desk's price and change to the desk, and both sign.
