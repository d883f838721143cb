# Bug 404: an erasure missed the webhooks from before the upgrade

**Who found it.** An independent test of a gateway's operation.

**How it showed.** An erased name stayed in the table `webhooks`, and a replay sent it out.

**The cause.** Webhooks from before the upgrade are stored with their bodies, and an erasure never looked there.

**The fix.** An erasure redacts those bodies before it is finished. Deleting them would have lost any that were not yet delivered.

**What it costs.** A scan of that table for the customer's id and for each of its numbers. Erasures that an earlier version finished are not done again, but those webhooks are dropped 30 days after their delivery.

**The test** is "an erasure reaches the webhooks from before the upgrade" in `tests/releases/checked.test.js`.
