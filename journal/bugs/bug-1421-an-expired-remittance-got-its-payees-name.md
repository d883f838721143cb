# Bug 1421: an expired remittance got its payee's name

**Found by** a campaign of faults, on a busy machine.

**How it showed.** A `payment.expired` webhook came again after its gateway was killed, with the same id and another body. The first named no beneficiary, and the books had one.

**Cause.** The sender keeps what the payee's firm says of the payee for 10 s after its offer. A transfer can expire sooner, under a short lifetime or at the end of a quote. Replies and webhooks wait for the name only if the remittance was paid.

**Fix.** A remittance that has expired shows no beneficiary, since nobody was paid.

**Cost.** That also hides one which the sender gave itself. `to` still names the payee.

**Test.** `tests/gateway/slow_partners.test.js`: "a remittance that has expired names no payee…", which failed before the fix. It holds the gateway to the rule, and does not stage the race.
