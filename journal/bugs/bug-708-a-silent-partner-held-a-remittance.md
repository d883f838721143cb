# Bug 708: a silent partner held a remittance for 20 s

**Found by** an independent test of dealings between firms.

**How it showed.** With two URLs that hung, or for a second copy of a request, the answer took 19 to 20 s.

**Cause.** The greeting, another copy's transfer and the request's own each got 10 s.

**Fix.** They share 10 s. A greeting or a quote gets 11 s for all URLs, so that a twin can still answer, and a transfer always gets 2 s.

**Cost.** A copy that has waited for another may give a slow partner too little time. It can be sent again.

**Test.** `tests/gateway/slow_partners.test.js`: "a copy that has waited out another's transfer does not wait as long again for its own".
