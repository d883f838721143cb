# Bug 707: a reload failed a new partner's rows

**Who found it.** An independent test of partners and tokens.

**How it showed.** A partner was added by a reload, or at one twin. A payout to it was taken, and all its rows failed with `unknown_firm`.

**The cause.** Links are made at a start, and a missing link got the same final answer as a firm that is no partner.

**The fix.** Only the log says who is no partner. A missing link gives `partner_unavailable`, so the rows wait.

**What it costs.** They wait until that gateway is restarted.

**The test** is "a partner that a reload has added is waited for" in `tests/gateway/policy_has_one_owner.test.js`.
