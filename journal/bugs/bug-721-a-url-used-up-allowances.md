# Bug 721: whoever held a partner's URL could use up the sender's allowances

**Found by** an independent test of suspected faults.

**How it showed.** Two messages that were posted again 200 times used up the day's look-ups, and one payee's wrong names.

**Cause.** Nothing noticed a message that had come before.

**Fix.** A gateway remembers each encrypted message while it is fresh, and answers a copy with `try_later`. A sender signs each of its own repeats anew. A wrong name counts only once.

**Cost.** About 16 bytes of memory for each such message, for up to 4 minutes. Each twin takes a message once, and a sender's own repeats during an outage of 4 s still count.

**Test.** `tests/gateway/slow_partners.test.js`: "a message that is posted again uses up none of its sender's look-ups".
