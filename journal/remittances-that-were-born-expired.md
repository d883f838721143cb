# Why the campaign with restores failed now and then

`tests/gateway/faults_and_restores.test.js` wants 90% of its remittances to go through, and once got 662 of 763. That was put down to a busy machine.

**The cause.** We listed each remittance that failed, with the time that it had left when it was signed, beside the campaign's faults. Most had
been signed *after* their expiry, by up to 2.5 s, or had ended with `quote_expired` for a quote that the client never saw. A remittance's expiry is fixed when it is
quoted and announced. The campaign freezes a gateway for up to 9 s, and its payments last 5. Every request to that firm went to the frozen gateway, and waited.
When it woke, the sender signed them all, and each key was spent on a final `expired`. How many depended on which gateway the freeze hit.

**The fix.**

- If agreeing a remittance has taken over half of a payment's lifetime, nothing is signed. The answer is `partner_unavailable`, and the same key can be sent again.
- A partner's gateway that leaves a request unanswered for a second loses its place as the first to be tried.

**The test.** `tests/gateway/a_partner_hangs.test.js` got `expired` before, and passes now. The campaign is unchanged. We ran its schedule five times, by turns,
at a load of about 100:

| | Went through, of those that should |
| --- | --- |
| Before | 822 of 835, and 667 of 748, which is under 90% |
| After | 759 of 759, 727 of 731, and 867 of 870 |

**What it cost.** A partner that always takes over half a lifetime to answer can no longer be paid.
