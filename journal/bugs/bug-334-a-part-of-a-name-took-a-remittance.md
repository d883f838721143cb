# Bug 334: a part of a name took another person's remittance

**Found by** an independent test of suspected faults.

**How it showed.** Money for "Maria Elena Lopez" went to a number's holder who was "Maria", or "Elena Lopez". Money for "Lopez" went to any Lopez.

**Cause.** Two names agreed if every word of either was in the other.

**Fix.** They must have the same words. Two words in common would still pay "Elena Lopez". Letting only middle names go would pay "Acme Ltd" for "Acme Holdings Ltd", and "Mohamed Hassan" for "Mohamed Ali Hassan". A setting would have left the loss as the default.

**Cost.** A remittance or a payout's row that lacks a middle name, or has one more, is now `declined`. A sender can give both forms of a beneficiary's name.

**Test.** `tests/gateway/the_right_payee.test.js`: "a beneficiary's name must be the payee's whole name, however it is spelt", and the tests in `names.rs`.
