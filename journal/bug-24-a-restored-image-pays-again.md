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

**Found in review.** Each of the three tests in `tests/gateway/beacons.test.js` failed before its mend.

- The webhooks `payment.expired`, `review.held` and `review.refused` did not wait for the beacon, and what the screening service said of a
  credit was never marked at all. So an image could lose a refusal that the back end had been told of, and raise no alarm. They now wait like
  answers. A round of webhooks that has one takes a ledger or two longer, or 10 s while the beacon cannot pay. With no beacon it costs a commit.
- [A new least amount stopped a firm's answers](bug-90-a-least-amount-stops-the-beacon.md).
- The audit log said that a change had failed, if its mark was late, although it was in force. The wait is now outside the audit.

**What that left, and its mends.** The tests are in `tests/gateway/predecessors.test.js`, `beacons.test.js` and `what_a_backup_lacks_is_noticed.rs`.

| What went unnoticed | Mend | Cost |
| --- | --- | --- |
| Books of 0.1.0, or from before any gateway ran | Books note in which start of the machine they were made. Only in that one do they need no witness | An upgrade needs `resume` once. So do books that are imported on one machine and first run on another |
| Empty books on a new machine | The beacon's address, and the first 256 customers, are looked up at the nodes. A payment that one has signed and the books did not make raises an alarm (`past.rs`). The signature is checked, so no node can raise a false one | Up to 257 requests to each node, once |
| A twin that was stopped before the backup | The books list the witnesses in use (`books/twins.rs`). One that has been away speaks only together with the others, or after a twin that kept running has | A gateway that starts while a twin that ran beside it is down waits for that twin, or for the beacon. After a minute with neither it raises an alarm |
| `import` | It waits for the beacon before it prints addresses, and counts its decision in a file beside `last_ledger_file` | With a beacon it needs a gateway that is ready |
| A least amount that came and went | Any change of the rules that a gateway posts while it waits for the beacon raises an alarm | Other amendments in that time need an operator too |
| A snapshot with memory, before it has caught up | A thread reads the clock every 0.3 s. A gap of 3 s counts as a start, after which the gateway needs a ledger that closed since | A ledger's time of `try_later` after a freeze, or a step of the clock |
| A key that paid, after `resume` | The key's id salts the nonce of the payment's signature (`salted.rs`). The books keep the signatures of unknown spends, and try each new key against those of its payer and price. It gets `key_reused` | After a restore, one more query for each batch, and two hashes for each such signature. Migration 0080 |

None of these costs was measured. For the last, the key could not go in the reference, which is the customer's, nor in the expiry's low bits,
since a payment is promised its whole lifetime and a few bits would stop innocent keys.

**An attack on those mends** found that new books read only the last 100 entries of an address's history. So a stranger who paid the beacon 100 cents
while the firm was down hid all its payments, and the new books were ready. They now read on past deposits, for up to 30 s at each node.
`a stranger's dust does not hide that the beacon has paid` failed before and passes now. A flood that takes longer than that to read still hides them.

**What is left.** Take two histories that leave the same bytes on the machine and the same ledger, in one of which a key was answered `unpaid`.
A gateway acts alike in both. So it either pays that key, or never again pays without an operator. Each of these has a test that is
expected to fail, in `what_a_backup_lacks_is_noticed.rs` or `hidden_pasts.test.js` unless another place is named.

- A snapshot with the machine's memory and no beacon is such a pair (`reboots.test.js`).
- So are empty books on a new machine with no beacon, against a firm's very first start (`predecessors.test.js`). With customers who have
  paid, the alarm comes only once one of them is created again.
- After `resume`, a key that was refused or expired since the backup may pay (`a_key_that_was_refused_since_the_backup_…`). The beacon shows that
  something was refused, and not what. Only a second store for every refused key would mend it. The ledger could be that store, at three or four keys
  for each payment of the beacon, but then a customer without money could make the firm fill ledgers. That was not built.
- A key is recognised only with its payer and price, so not for a customer whom the books still lack, nor in a request for another amount, nor if
  it paid under 0.1.0. Trying each key against all signatures would cost every later payment two hashes for each payment that was ever lost.
- A snapshot whose clock goes on from the snapshot's time shows no gap. With a beacon it is found once the books have caught up. What it signs until
  then has expired already, unless the snapshot is younger than a payment's lifetime. Closing that takes a question to a node before every batch.
- A twin that joined after the backup is not in its list of witnesses, so without a beacon one that was stopped before then still speaks alone.
