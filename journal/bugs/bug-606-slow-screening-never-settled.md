# Bug 606: an exchange with slow screening never settled

**Found by** an independent test of dealings between firms.

**How it showed.** The payee's firm screened for 7 of its 10 s, and every try got `partner_unavailable`.

**Cause.** The desk's authorization lapsed after 5 s, before the other was given.

**Fix.** A sender remembers for 10 minutes that a partner was slow, and then asks the other party only once that one has answered. A longer authorization would let any partner tie up a desk for twice as long. Renewing one would change posting, which takes each transfer once.

**Cost.** The first try still fails. Exchanges with a slow partner take one more round trip.

**Test.** `tests/gateway/slow_partners.test.js`: "an exchange is paid although the payee's firm screens for longer than the desk's authorization lasts".
