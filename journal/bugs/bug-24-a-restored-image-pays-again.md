# Bug 24: a gateway that was restored from an image paid as if nothing were lost

**Ended** by [the switch to accounts](../the-switch-to-accounts.md). The rest of this entry is about the gateway before that.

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

## Forgotten keys after `resume`

Those mends left four ways for a forgotten key to be decided again: one that was refused or expired since the backup, and one that had paid and came with
another amount or payer, or for a customer whom the books lacked, or that had paid under 0.1.0.

**The cause** of all four is that books took every unknown key for a new one.

**The fix.** The key must show that it is new (`books/key_prefix.rs`). Books that resume from doubt draw a random prefix, and decide an unknown key only if it begins
with that. No lost books can have answered such a key. Any other gets `stale_key`, which is not `unpaid`. A key whose prefix is newer than the books' own raises an alarm.

**Tests.** The four tests of those cases in `what_a_backup_lacks_is_noticed.rs` were expected to fail, and now pass with their bodies unchanged. Three more there,
one in `reboots.test.js` and one in `hidden_pasts.test.js` cover a second restore, `--nothing-lost`, and a prefix of later books.

**What it cost.** After a restore a back end pays nothing until its new keys have the prefix. An order that was under way gets no final answer unless its signature is recognised,
so the firm must look in the payer's history. The same goes for an alarm that lost nothing, unless the operator adds `--nothing-lost`, and always after a thief's spend. Migration 0100.

**Set aside.** A header that names the restore would be added to every retry by the back end's HTTP client, and so show nothing about the key. A filter of keys in a file is lost with
the machine, and one on the ledger lets a customer without money make the firm fill ledgers.

## A snapshot whose clock goes on

This attempt has been replaced by [withholding](#withholding-each-decision), and `tip.rs` is gone. Its two tests pass unchanged.

**The attempt.** A gateway with a beacon and a local database asks its nodes for the newest ledger before each batch that has a key, and waits until the books are as far as one of them (`tip.rs`).
By then they have met the lost books' payments. `keeps books from deciding a key before they have the ledgers that a node has`, in `beacons.test.js`, stages what such a gateway sees. No real snapshot was taken.

**What it cost.** For those gateways, a round trip to a node for each batch, and the wait for a ledger that the node has and the books lack. While no node answers, new keys get `try_later` at once and not after 30 s.
This was not measured under load.

**It mends only part.** A node that lies or lags defeats it, and so does a snapshot that is taken between the question and the batch. Waiting for the highest answer would let one liar stop the firm.
Nor does any ledger show a payment that the lost books signed and the network has yet to apply.

**An attack on that** noted that the node which answers first is the one on the same machine, and so in the same snapshot. The books must now be as far as half of the nodes. With three or more, one that lies or lags can
neither hide a ledger nor hold anything up. `does so although one of three nodes is as far behind as they are` failed before and passes now. The cost is that such a gateway takes no new key while more than half of its nodes
are down, and that a batch waits for the slowest of the quicker half.

## A twin that joined after the backup

If no gateway was running when it joined, an operator had to `resume`, which now draws a prefix. Earlier books decide none of the twin's keys, and stop at the first that they meet.

**An attempt that failed** counted each request for a witness as a decision. That let restored books catch up with the count in an absent twin's witness, and `a twin that was stopped does not speak…` failed. It was undone.
But it showed that any `PUT` or expiry at the waiting twin did the same. A gateway that is unsure now counts nothing, and such answers wait, for up to 10 s. It counts once when it has been spoken for.
`nor does what it is asked meanwhile make up for the decisions that were lost` failed before and passes now.

## An attack on the prefix and its neighbours

Each test was seen to fail without its mend, unless it says otherwise.

| What broke | Mend | Test |
| --- | --- | --- |
| The back office made the keys of its refunds without the prefix. So after one `resume`, even that of an upgrade, its button never worked again | The form has the prefix | `the back office's form for a refund works under a key prefix` |
| Any alarm ended a gateway's wait for an absent twin, since each used to lead to a full `resume`. The new one about `gateway.toml` does not, so a twin with an older file and restored books became ready with no prefix | Only an alarm about a restore ends the wait, and only clearing such a one strikes the twins | `nor does resume after the alarm about its older gateway.toml…`, `clearing_the_alarm_about_an_older_file_…` |
| `import` and `rotate` counted decisions on restored books, which so caught up with an absent twin's witness | Their counts are *unwitnessed*, and left out of the comparison with a witness, until a gateway that is sure has taken them on | `nor does an operator's import there`, `an_operators_commands_do_not_make_up_…` |
| Under that alarm a block or an expiry was answered without the beacon's mark, so an image could lose it unnoticed | They get `try_later` until `resume`, although they are in force | `answers_wait_for_the_beacon_…`, which was not run without the mend |
| `--nothing-lost` was accepted against an alarm that 0.1.0 had raised, since that version kept no doubts | The migration marks such books as having lost something | `an_alarm_of_version_0_1_0_shows_a_loss_…`, which was not run without the mend |

They cost migration 0102, and one more write after each such command.

**A second reading** of these mends and of the check by half of the nodes, in which nothing was run, found no wrong answer. On whole books the count less its unwitnessed part never falls, so it raises no false alarm.
Only an alarm about a restore ends a wait or strikes the twins, and a wait under any other still ends by the beacon or after 60 s. It found one more cost: if too many nodes hang, and do not refuse,
each batch with a key waits its 5 s, and the beacon's marks and the sweeps wait in the same queue.

## Withholding each decision

**The cause** of what the check of the tip missed is that it came *before* the decision. A snapshot can be taken between any check and what follows it.

**The fix** (`books/withheld.rs`). With a beacon, a new key's payment or refusal is committed as before, but listed as *withheld*. The beacon's next mark carries a digest of all that is listed.
Once the books have posted the ledger that applied this mark, and have met no spend that they did not make, the payment is sent or the refusal is told. One mark serves for all that wait.
That covers payments, remittances, refunds, freezes and the desk's trades, on any database. Sweeps have no key and change no balance, so they go at once.

**Why it is sound.** Say two copies of the books each release a decision. Each has posted every ledger up to its own mark. So the copy whose mark is later has met the other's, and raised no alarm, which means
that it signed the same payment. Their digests are then equal, and so are their decisions. No clock, random number or honest node comes into it. [An attack](#an-attack-on-withholding) found where it does not apply.

The plan had been to wait for *any* payment that was signed afterwards. That is not enough, in three ways:

| What would go wrong | Mend |
| --- | --- |
| Two copies with the same clock sign the same mark, so the snapshot takes the lost books' ledger for its own. A random number would be in the snapshot too | The digest |
| The snapshot's mark spends another output of the beacon, and is applied after the lost books' | Nothing is released while the books are in doubt |
| The snapshot's own decision is told later: its refusal once the alarm stands, or its payment as `expired`, although the lost books paid that key | A withheld payment does not expire. Under an alarm such a key gets `paused`. `resume` makes it void when it draws a prefix, and it then gets `stale_key` |

The first half of the last row was a wrong answer of the earlier code too. Books in doubt wait for no mark, so a snapshot that had found itself out answered `unpaid` for a key that had paid.

**Tests.** `a_young_snapshot_…` passes. `snapshots_decide_no_key_again.rs` copies running books and holds their clock still. It has a request that was under way, a payment that is in no ledger yet,
each row above, and drawn runs of two copies side by side. All ten tests fail if nothing is withheld. Without the digest three do, without the check for doubt one, and without making void one.
`tests/gateway/snapshots.test.js` runs a second gateway on a copy of the books, behind a node that hides ledgers, and its three tests failed before. No hypervisor's snapshot was taken.
The campaign of random kills also ran by hand with beacons, and a check that leaves their marks out: 1,200 remittances with holds and freezes, and as many with two restores. No rule was broken. In the first 31 expired, against 28 before.

**What it cost.** `load.js --beacon` ran at 1,000 payments a second for 8 s, with 10,000 customers on PostgreSQL, old and new in turn. All of it shared four cores of a busy machine. No payment failed, and the highest rate was not sought.

| p50 / p99, ms | First | Second | Third | Cores of the database |
| --- | --- | --- | --- | --- |
| Before | 199 / 298 | 168 / 271 | 147 / 228 | 0.59 to 0.72 |
| After | 425 / 691 | 315 / 477 | 286 / 409 | 0.91 to 0.95 |

- A payment takes two or three ledgers, and one through a desk with a beacon up to five. Where a ledger takes a second, that one can miss 5 s. This was not measured between regions.
- A customer's outputs are in use for as long, and the wait counts against a payment's lifetime and a desk's lease.
- An issuer who freezes all of the beacon's money stops all of the firm's payments, until the beacon is paid another asset.
- A reply can take 4 s whatever its `wait_ms`, and is `try_later` where it was `pending` while no ledgers close.
- A mark has 24 more bytes, and each batch with a key one more query, also without a beacon. Migration 0120.

Batches no longer wait for half of the nodes, nor for 5 s when those hang.

## An attack on withholding

The tests are in `snapshots_decide_no_key_again.rs`, and each was seen to fail without its mend.

| What broke | Mend | Test |
| --- | --- | --- |
| While a payment from the beacon was pending, the firm had no beacon. All that was withheld went out, and blocks were answered unmarked | Only that payment goes without a mark. The others wait for its change, or until the money has left | `a_payment_from_the_beacon_releases_no_other_key` |
| A gateway learns a rulebook before it posts the ledgers that lead to it. So a new least amount released all that a snapshot withheld before it had met the lost books' marks, even if the firm had topped its beacon up in time | A least amount takes the beacon away only once the books have posted a ledger under that rulebook | `a_least_amount_releases_nothing_before_…` |
| Any issuer could pay the beacon, which then marked with that asset too. A mark that its freeze overtook would have held up the firm's payments until it expired | A beacon that has an asset which cannot be frozen uses no other | `an_issuers_gift_to_the_beacon_…`, which shows the choice and not the stall |
| A snapshot took the mark of a lost customer for its own, if it signed one in the same millisecond | The digest covers the count of decisions | `a_snapshot_does_not_take_the_mark_of_a_lost_customer_…` |

They cost two more columns in migration 0120, and one more query for each mark. While a payment from the beacon holds all its outputs, no other key is answered. Books of an earlier version take an asset that was added after the genesis for freezable until the rules next change.

**What held, by reading.** The digest has each key's request and its payment's id or its refusal's code. Only the outbox sends a signature, and nothing is sent before its release is committed, so no payment that these books sent becomes void.
Lists show a withheld payment as `pending`, and an announcement to a partner lapses. `review.refused` does go out from books in doubt, but the guide leaves a payment's outcome to the request that is sent again.
A twin releases what a dead twin has marked, and two marks that are under way each release only keys that were in their digest.

**What held in a run,** by hand and with the mends. Twins on PostgreSQL were killed 11 times under 2,415 keys, while the beacon was paid away in parts and then wholly. Each key got a final answer, none expired, the payee had the exact sum,
and nothing stayed withheld or held. `snapshots.test.js` passed 11 times of 11, of which three shared one core with 18 busy loops.

**What it does not cover.** A beacon whose money has left, or is under the least amount, is no beacon, and the next part applies. Four cases remained with a beacon, each with a test that was expected to fail. [The last three were taken up later](#the-other-three-cases).

- **A credit that the snapshot allows** before it has met the lost books' mark. Its `review.allowed` went out at once, although they may have refused and refunded it. [That is mended](#withholding-an-allowed-credit), and its test passes.
  What the snapshot tells partners of a customer is still not withheld.
- **A key that pays away the beacon's last output.** No mark can be made meanwhile. The two copies' payments conflict, so only one is applied, but the other copy calls the key `expired`. Forbidding such payments would leave a firm no way to end its beacon.
- **A change of seed since the snapshot.** The argument above takes it that each copy knows the other's marks for the beacon's. If nodes keep the sweeps back and somebody pays the beacon's new address, the lost books mark under a key that the snapshot lacks.
  Marking only at the oldest address would let a stranger's dust there hold up the firm, so that was not built.
- **Two copies that have made as many changes, but different ones,** and sign a mark in the same millisecond. The count was the attempt, and does not tell them apart. A running hash of all changes would, at the price of a row that each must lock.

## Withholding an allowed credit

**The fix** (`books/verdicts.rs`). With a beacon, the transaction that allows a credit lists its `review.allowed` among the withheld decisions. So the verdict is in the next mark's digest, and the event leaves the queue
only once that mark has been applied and the books are in no doubt. It is released by the same rules as a key, so also by a twin, or when the beacon's money is gone. If it becomes void at `resume`, the event is deleted,
the credit's outputs are stopped again, and the review is held with `found_again`. Allowing it once more sends the event under the same id.

**Tests.** `a_young_snapshot_does_not_allow_a_credit_that_was_refused_since` passes with its body unchanged. Three more beside it cover a mark from before the verdict, a beacon without money, and `resume`. All four fail if nothing is withheld.

**What it cost.** With a beacon, that webhook comes a ledger or two and up to 1.5 s later, and the beacon marks after each round of verdicts. It waits for as long as the beacon is frozen or any alarm stands.
A full `resume` on whole books sends the verdicts of the last moments back to a person. Without a beacon there is one more query for each round that allows a credit, and one more condition on the queue of webhooks. None of this was measured.

**What it does not cover.** The API and the back office show the review as `allowed` at once, so only the webhook is safe to pay out on, and a firm without a webhook gains nothing. A snapshot's `review.refused` can still go out for a credit that the lost books allowed.
If a sweep has moved the credit's money before the verdict becomes void, the review is held but that money is not stopped.

## The other three cases

Their tests in `snapshots_decide_no_key_again.rs` now pass with their assertions, and each fails without its mend.

| Case | Mend | Cost |
| --- | --- | --- |
| A change of seed | A mark's reference is encrypted under the *first* seed, with a pad that fits only its inputs. So books know a mark at any address, and no stranger can copy one. One that spends no output of theirs raises an alarm, and `resume` insists on the missing seed | A hash for each payment whose reference has 56 bytes |
| As many changes, but different ones | The digest covers a running hash of the changes to customers and rates, and of the verdicts of people and on credits. Their order counts. Blocks and limits were in the fingerprint already | One more statement for each such change, on one row that stays locked until its commit, also without a beacon |
| The beacon's last output | A payment that went without a mark is withheld again when its time is up, and its outputs are freed. It expires after the next mark, which spends what the lost books' payment would. Books in doubt make it void when they resume | Such a key expires two ledgers later. One more statement for each posting |

None of the costs was measured. Migration 0122. In the first test the snapshot now decides its key before it reads the lost books' mark, since afterwards it decides nothing.

**The third is mended only in part.** It rests on a conflict between the two copies' payments. If the beacon has been paid since the snapshot, the lost books may have marked with that deposit, and nothing conflicts.
The snapshot then sends a key that takes all the outputs that it knows the beacon to have, whatever the lost books said of it. `a_snapshot_that_lacks_a_deposit_to_the_beacon_…` is expected to fail.
A whole mend would mark first, and sign the payment afterwards with the mark's output. But a decision is a signed payment throughout the books, so that was not built.

## The attack on those mends

A reader who wrote none of them found nothing to undo. Two gaps that were known got tests that are expected to fail: `a_snapshot_does_not_show_a_credit_as_allowed_…` and `a_snapshot_does_not_refuse_a_credit_…`.
What a snapshot tells partners has no test, nor has the sweep of a credit whose verdict becomes void.

- **A stranger's false alarm.** A copied reference decrypts only with the same inputs, which only the beacon can spend, and a guess must hit 64 bits. `a_stranger_who_copies_a_marks_reference_…` fails once the pad leaves out the inputs' numbers.
- **An applied payment that is called unpaid,** by reading. A posting takes what it has confirmed out of the outbox before it withholds any payment again. Freeing a payment's outputs twice frees none that another holds.
- **A wait without end,** by reading. A verdict, or a payment that is withheld again, asks for a mark like any key, and is released if the beacon's money goes. Both do wait for as long as the beacon is frozen.
- **A deadlock on the running hash's row,** by reading. Verdicts take it last, under the lock for signing. On PostgreSQL a change of customers or rates is no transaction, so it holds nothing else meanwhile.
  A crash just before that statement therefore leaves a change out of the hash, but that change has not been answered.
  In one short run by hand, twins on PostgreSQL took 195 changes of customers from 12 clients while 30 credits were screened. Every `review.allowed` came, with no error, alarm or deadlock.

## What is left, and why

A gateway acts on its own bytes, its clock and what it receives. Where two histories agree in all three, it does the same in both. Each case below is such a pair, and has a test that is expected to fail.

- **No beacon, and a snapshot with memory** (`reboots.test.js`). In history A the machine is saved, answers key K with `unpaid`, and is put back. In history B it is only saved and put back. A refusal moves no money,
  and without a beacon the gateway signs nothing for it, so the ledger is the same. Then a deposit comes, and K. B must pay it and A must not.
- **No beacon, and empty books on a new machine** (`predecessors.test.js`). A is the same, and B is a firm's very first start.
- **No beacon, and a twin that joined while this gateway was down** (`hidden_pasts.test.js`). B is a plain restart of a lone gateway. The test demands an alarm at the start, which B must not have.
  The twin's keys are now safe, unless the operator gave `--nothing-lost`. Its blocks are lost until one of its keys comes.

They end only if something outside the machine changes before each refusal or block is answered, and that is the beacon. So the one way left is to give no such answer without a funded beacon.
But `images.test.js`, which first showed this bug, demands `unpaid: true` and an answered block from a gateway that has none, in its controls too.

Two ideas would change the back end's requests instead, since the back end is outside the machine too. Neither was built, because neither can mend these cases.

- **The back end echoes the highest count of decisions that it has been told.** The first copy of K is sent before K is refused, so it carries the count that the snapshot or the backup has, or none for new books.
  Let that copy be delayed, in a proxy or in the snapshot's own memory, while a retry gets `unpaid`. It then reaches the restored books with the same bytes in A as in B. An echo makes the three tests pass
  only if their back end happens to speak first with a later count. What would be sound is that the back end takes the beacon's place, and confirms each decision before it is sent. Then no single request would ever pay,
  which `images.test.js` and every back end demand.
- **New books draw a key prefix.** A snapshot or a backup has the same prefix as the lost books, so this does nothing for the first case or the third. For the second it would keep old keys from being decided.
  But a very first start is the same history, and there `images.test.js` demands `unpaid` or `confirmed` for the plain key `once`, which is the very key that the successor must not decide.
  Left to the operator's choice, it exists already: `trellis gateway restored` and `resume` draw a prefix.
