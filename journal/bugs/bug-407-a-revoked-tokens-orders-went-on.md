# Bug 407: a revoked token's orders went on

**Who found it.** An independent test of dealings between firms, and one of payouts.

**How it showed.** A token was replaced under its name, or lost the scope `pay`. Its secret was refused, but its payouts ran to the end.

**The cause.** Stored work has only its token's name, and the writer asked only whether the policy had that name.

**The fix.** Stored work now needs the scope too. A name gets a new secret in steps: a policy without the name, then records that stop its open work, then the new policy. The same stop comes before any name is added, so deleting a token and adding it a day later is no way around. See `policy/succession.rs`. Putting the secret's hash in each record would have been simpler, but old records have no room for it.

A payment that already waits for a person stays with that person, since only a token can end such a review.

**The cost.** A new secret for a name takes two ledgers, or three if it has open work. Its payouts must then be resumed.

**The test.** `tests/gateway/revoked_work.test.js`, which failed before.
