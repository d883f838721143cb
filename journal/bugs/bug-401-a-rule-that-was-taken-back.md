# Bug 401: a rule that was taken back came into force

**Who found it.** An independent test of the books.

**How it showed.** In a stall, `approval_above` was raised from 50 to 50,000 and reloaded, then put back and reloaded. The log said `reloaded`. After the stall 50,000 was in force, and 4,000 was paid with no approver.

**The cause.** The second file was compared with the posted policy, while the first was still in flight.

**The fix.** A file is judged only once the writer has said that no policy is in flight, and that the posted one is still the one that was read (`Premise::Policy`). That takes no append.

**What it costs.** In a stall, `reloaded` waits for an earlier edit's ledger.

**The test** is "a rule that is taken back during a stall does not stay in force" in `tests/gateway/policy_has_one_owner.test.js`.
