# Bug 402: a twin without the seed was ready, and gave out retired addresses

**Who found it.** An independent test of a gateway's operation.

**How it showed.** A twin that lacked the newest seed's file often passed `/ready`. New customers got addresses under the first seed there.

**The cause.** Its stop was cleared whenever the other twin saved a ledger, and `seed_in_force` gave 0 for a key that it did not know.

**The fix.** An unknown key is an error, both for readiness and for a new customer.

**What it costs.** Nothing.

**The test** is "a twin that lacks the seed in force is never ready" in `tests/gateway/seed_changes.test.js`.
