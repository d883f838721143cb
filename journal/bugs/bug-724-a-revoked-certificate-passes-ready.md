# Bug 724: a revoked certificate passed `/ready`

**Who found it.** An independent test of faults that readers of the code had suspected.

**How it showed.** A firm replaced its admin key. All its remittances stopped, while `/ready` passed.

**The cause.** `/ready` looked only at the certificate's expiry.

**The fix.** It makes the check that partners make. A firm that was expelled stays ready, since it must still pay its customers out.

**The cost.** A load balancer takes such a gateway out until it is certified again, so do that together with the change of key.

**The test.** `tests/gateway/lost_and_replaced_keys.test.js`.
