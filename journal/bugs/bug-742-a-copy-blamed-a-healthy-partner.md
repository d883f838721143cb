# Bug 742: a copy of a remittance blamed a healthy partner

**Found by** an independent test of what clients were told under faults.

**How it showed.** Two copies missed a desk's new price. One paid, and the other got `partner_unavailable` after 0.5 s.

**Cause.** Only the copy that made the offer heard of the price. The other took the cancellation for silence.

**Fix.** A copy whose own plan was never offered tries again, up to six attempts and within the request's 10 s.

**Cost.** None.

**Test.** `tests/gateway/slow_partners.test.js`: "copies of a request that miss a desk's new price together are all paid, once".
