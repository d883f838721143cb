# Bug 722: a struck desk still priced refunds

**Who found it.** An independent test of suspected faults.

**How it showed.** A reload struck the default desk. Its quote still got a fair refund `declined` for good.

**The cause.** That check used the desk's link without asking the policy.

**The fix.** Every use of a link asks the policy. While the default desk is a struck one, such a refund gets `try_later`.

**What it costs.** Those refunds wait for the restart that brings the new `default_desk`.

**The test** is "a desk that a reload has struck declines no refund" in `tests/gateway/policy_has_one_owner.test.js`.
