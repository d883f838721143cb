# Bug 24: a gateway that was restored from an image paid as if nothing were lost

**How it showed.** `tests/gateway/images.test.js`: a key paid twice, a key that had been answered with `unpaid` paid, and a blocked customer
paid away a held credit.

**The cause.** Every sign of a restore was on the machine's own disks, so an image put them back with the books. And the one mark that there
was counted ledgers, while a refusal or a block changes no ledger.

**The fix.** The books count their decisions, and a gateway pays only once something outside its disks has spoken for them
(`crates/gateway/src/watch.rs`). That is a witness in the machine's memory, a running twin's witness, the ledger, or else an operator. For
the ledger, the customer `trellis.beacon` pays itself after each decision that the ledger cannot show, and the decision's answer waits for
that. After a boot, such a gateway waits until every payment of lost books must have shown. A posting that raises an alarm now also holds
the credits after that spend.

**Tests.** The three of `images.test.js` failed before, and pass unchanged. They restore files without a boot, so the witness catches them.
`reboots.test.js` also takes the witness away, for each of the three losses, with a beacon and without.
`books_that_have_lost_only_a_refusal_do_not_pay` covers a restore within one ledger.

**What it cost.** A gateway with no beacon and no running twin raises an alarm after each start of its machine or container, and needs
`resume`. With a beacon it answers `try_later` for half of `max_lifetime_ms` and 5 s instead, which is 80 s by default. With a beacon,
`unpaid`, `expired` and each `PUT` wait a ledger or two, and get `try_later` while no ledgers close. Without one they cost one more commit,
which concurrent requests share. The costs were not measured under load. Migration 0071.

**Designs that were set aside.** A beacon alone needs money before a new gateway can answer anything, and left to choice it would be one
more step that nothing checks. Marks made with customers' outputs would move blocked and held money. A mark kept by the nodes needs a
majority of them for each answer.

**What is left.**

- A snapshot that includes the machine's memory brings the witness back. Without a beacon nothing outside the machine differs, so no fix is
  possible, and `reboots.test.js` has that case as expected to fail. With one, it is found once the books have caught up, which a process
  that never stopped may be 30 s short of.
- Books from before any gateway ran on them are taken as new, and so are empty books on a new machine.
- A twin speaks only for what it has seen, so one that was stopped before the backup vouches wrongly.
- Webhooks and `import` do not wait for the beacon. Its payment follows them within a second or so.
- After `resume`, forgotten keys are still the back end's to withhold. Nothing on the ledger says which key a payment had.
