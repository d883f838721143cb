# Holds, refunds and the audit log: one gate and one quarantine

**The problem.** We tried the gateway as a licensed firm would. A customer with `accepts_remittances: false` was paid $500 at its address, and paid it out again.
The only check sat on one route, the announcement of a remittance, and money has five ways out and four ways in.

The options below were weighed by argument. Only the chosen ones were built.

## Where payments are checked

| Option | Against it |
| --- | --- |
| In each route, before it makes an order | Every new route must remember. A phone number or a block can change between the check and the signature, and two gateways can both take the last of a limit |
| Ask the screening service inside the signing transaction | One slow answer would stop all payments of the firm, since they share that lock |
| Write every payment as a review first, and let a worker screen it | Three writing transactions for a payment that is allowed at once |
| **A gate in the signing transaction, which can answer "ask this first"** | A screened payment passes the gate twice |

The gate returns the exact question, the intake asks it outside any transaction, and the answer counts only for the same question. The function that records a signed payment takes a value that only the gate can make.

A held payment keeps its request and nothing else. Signed bytes would expire within a minute, and so would a partner's acceptance and a quote. When the review is decided, the gateway sends the request again under its
idempotency key, so the old promise that a key pays once covers this too. That promise fails after a restore, when the gateway's own resending would pay a forgotten key. So `resume` takes that right away from every payment under review.

## Where credits are checked

Nobody can refuse a payment on the ledger. Delaying the entry would make the books differ from the ledger for as long as a review takes, and a suspense account would need a second payment. So the entry is made as always, and the same transaction marks
its outputs. An announced remittance is screened twice, before it is paid and on arrival. Trusting the first answer would have been a second way in.

The screening service used to answer by its status: 2xx allowed. A proxy's welcome page, or a webhook receiver at the wrong URL, would then have allowed everything. Now only an explicit verdict does.

## Refunds

A refund is a remittance, so it has the gate, the desk and the travel rule's record without new code. Three things keep it single. The payee's firm has a unique index. The sender's firm has another, and declines a second announcement.
And since a restore loses the first, and the second firm is the one that would gain, the refund's reference on the ledger ends with the remittance's.

A partner can still announce two refunds and pay both. An index alone would then stop the sender's follower for good, so posting enters the second as a deposit.

## The audit log

Writing each entry in the transaction that makes the change would record outcomes exactly, but every such transaction would have to remember to, and to take the chain's lock. We log requests before they are carried out instead, in one layer before all routes.
The price is one more commit before each change, which requests that arrive together share. An entry says that a change was asked for, and a second one says if it failed; a gateway that dies in between leaves only the first.

A plain hash chain can be rewritten by whoever can write to the table, so ours is keyed from the seed. No chain shows that its end is missing, so the newest hash is also kept in a file.

## What the tests found

The fault test refunds with two keys at once. In its first run, one of 82 pairs had a loser that was not told `already_refunded`. A request can pass the gate, fall behind, and announce its refund only after the other has been paid,
so that the partner declines it. A refusal that is being recorded now looks at the books again.

The quarantine first passed over every customer that had signed the payment. But a customer can remit to itself through a desk, and so buy money that nobody has screened. Now every entry that raises a balance is examined, except the price of the firm's own desk.

After both mends, a longer campaign (`node gateway/campaign.js --remittances 5000 --per-second 50 --customers 200 --seed 2 --holds 1`) met 67 faults, 515 reviews and 346 refunds, and broke no promise.
We then planted three bugs in one build: payments could choose marked outputs, the gate let a held payment through, and restored books did not look for a forgotten refund. Six scenarios failed on each database, and so did the fault test.

## What an attack found

Someone who had not written any of this read it for ways around each promise, and wrote a test for each that failed before its mend.

| Who | What they could do | The mend |
| --- | --- | --- |
| A partner | Pay any amount to the desk's old address within a trade. The whole entry passed for the price, and was not screened | Only exactly the agreed price is passed over |
| A partner | Complete a trade that was leased before the desk was frozen at an old address. Freezes were checked where outputs are chosen, and a lease has chosen already | They are checked beside the gate, for every spend |
| A partner | Announce refunds of guessed ids, and leave no entry in the audit log | The entry is written first |
| Whoever can write to the database | Add a review, whose request the gateway would then send and pay, with no token | A review is worked on only if its keyed id and hash fit its request |
| The same | Remove one gateway's last entries, let its twin write over them, and show the first its anchor for one moment. Both anchors were then in a sound chain | A gateway follows the chain from its anchor before it adds to it |
| The same | Add an entry numbered 0, which the pages showed and the check never read | The check counts all rows |
| Whoever can add a file | Have a gateway that starts move all money to a new seed, with no entry | Adopting a seed is logged, with its key |
| Another site | Make a clerk's browser look up payees at partners, which uses up the firm's allowance there | From another site, a password only opens a page |

It also found that a payer who was named by phone number was not swept first, and so waited for its turn among all customers. It found no way to be refunded twice, and none around the ledger's own rule on freezes.

## What a second attack found

| Who | What they could do | The mend |
| --- | --- | --- |
| A partner, or a customer who had remitted to itself | Have a refused remittance refunded to its own payee, which got it back unmarked | The whole price must leave the payer |
| A partner | Within a trade, pay the desk's old address in the asset that the desk gives. That only lessened a debit, and was not screened | The same rule |
| A partner | Use up a remittance's one refund with a cent, by naming the sender's asset | The sender's firm wants 90% of what was paid |
| A restore | Lose a block, and with it the hold on the credits that it had stopped | Credits that are found again are held, and `resume` asks for `--controls-set` |
| A clerk | Undo a colleague's block, by saving a page that was opened before it | The form carries the controls that it showed |

The first two have one cause: the quarantine looks at entries, and an entry is a net change. We weighed three mends.

| Option | Against it |
| --- | --- |
| A check for each, which we wrote first | The next kind of payment would need a third |
| Quarantine the difference between an entry and what the gate cleared | A credit of no amount has no entry to name its review. And a person's refusal would become a new question, which the screening service might allow |
| **Sign nothing in which a partner names an address, unless the payer's balance falls by the whole price** | A customer cannot remit to itself in one asset, which did nothing anyway |

The rule needs no query, and derives no key while a firm has one seed. The 90% is a judgement and not a measurement. It must leave room for two margins and a change of price, and a refund that misses it can still be made in the payee's asset.

We switched off the rule, the bound, the hold on credits found again and the form's check in one build. Each of their seven tests then failed, and for the reason that it names.

## What a third attack found

It brought six tests for five findings. Each failed before its mend, for the reason that it names.

| Who | What they could do | The mend |
| --- | --- | --- |
| A blocked customer | Be paid during the block, and have the money entered after it, unheld. The books only had to be behind, or the customer could fill the queue of bulk deposits | A block remembers when it ended, and a credit goes by the time of its ledger |
| A clerk | Allow a refused remittance that had already gone back. A back end pays cash on `review.allowed`, so the payee and the sender would both have had it | A refused credit can be allowed only while its outputs are there, and no refund holds them |
| A partner | Announce any sum as the refund of a small remittance through a desk. That skipped the required details, `remittance.proposed` and `accepts_remittances` | The bound of 10% holds in both directions |
| A partner | Announce the price of a trade as a remittance to the desk, and have it refunded, if a gateway that lacked the new seed posted that ledger | The test goes by the payment's outputs, and derives no key |
| A partner | Have a refused remittance refunded to its own payee, through a gateway that lacked two seeds and so did not know the address between them | A gateway signs nothing for a customer whose present seed it lacks, as the guide already said |

For the first we could instead have refused to end a block while the books are behind. That needs no column, but books count as ready up to 30 seconds late, and the queue would have needed a rule of its own.
The chosen mend compares a gateway's clock with a ledger's, so a credit that comes just at the end of a block can fall on either side by as much as they differ.

These were tried by reading the code, and gave no failing test:

- **The ledger's freeze.** A joint address, a second asset in the same payment, a redemption, a payment that was checked before the freeze, and a freeze earlier in the same ledger all meet the same rule. A frozen owner's payment is not rejected for good.
- **A freeze at a gateway.** A sweep, a refund, an earlier lease and a change of seed all stop at it.
- **A second refund by the payee's firm,** with other keys, in one batch, at two gateways, after an expiry, or after a restore.
- **Held outputs** in a sweep, a reservation, a lease or a lying desk's list of inputs.
- **Scopes.** Every route and form that changes anything asks for its own. No token can allow its own payment, or put another request under an allowed key.

## What a fourth attack found

It began with the last two rounds of mends, and with two things about restores that the third attack had left. It brought five tests, each of which failed before its mend.
All of them need a restore to do harm.

| Who | What they could do | The mend |
| --- | --- | --- |
| A clerk | Allow a credit that was held in the backup, and had been refused and refunded since. Both sides would have had the money | No credit is allowed whose outputs are gone and whose refund is in the books or on the ledger |
| The same | Do that before the books had read as far as the refund | Books that are not ready allow no credit |
| The screening service | Allow a credit that was `screening` in the backup, and that a person had refused since | The same rule, and `resume` hands those credits to a person |
| A partner | Announce a second refund to a sender's firm whose restored books had the first as a deposit | A credit counts as the refund if its reference ends with the remittance's and its amount would have been accepted |
| A partner | End a refund's reference with anything, so that the ledger would not remember it | The sender's firm checks that it is the remittance's |

The plainer rule for the first, that a credit is allowed only while its outputs are there, fails on a busy day. Most credits that are found again were allowed and spent long ago, and each could then only be refused.

We had not looked for a forgotten refund at the sender's firm, because anyone can put its reference on a cent and so block the real one. Asking for the amount too makes that cost a whole refund, paid to the sender.
A sender can still pay itself so from outside, and thereby give up its own refund. Asking for the payee's address as well would stop that, but would miss a refund after the payee's firm has changed its seed.

`resume` changed reviews without the lock for signing, against the rule of its module. It takes that lock now. No test showed the race.

These were tried by reading the code, and gave no failing test:

- **The end of a block,** with books that are behind, two blocks in a row, and bulk deposits that still wait at `resume`.
- **A price that comes back.** A lying desk that names the payer's own key as its own is declined. A refund through a desk to the payee's own address arrives in another asset, and meets the quarantine like any deposit.
- **Races between two gateways.** A late answer of the screening service cannot undo a person's decision. A credit that is allowed while its refund is being agreed is refunded from free money. A limit holds across midnight on two clocks.
- **A second refund by the payee's firm,** after a restore in which the first was pending, expired or unknown.
- **A sweep** of held or frozen outputs, also those of a lease or a reservation that has lapsed.
- **Scopes.** Sending a colleague's held request again changes neither who may approve it nor whose limit it counts toward.

## What a fifth attack found

It began with the fourth round's mends, and found nothing that they had broken for an honest firm. It found no way around a freeze, and no second refund.
It brought two tests, each of which failed before its mend. The first is a way around a hold, though it needs a restore and an operator who does not wait.

| Who | What they could do | The mend |
| --- | --- | --- |
| A customer whose credit was held since the backup | Have it entered unheld, if the books were restored on a new machine and resumed at once. "Caught up" meant as far as `last_ledger_file` says, and that file was lost too | The books must also have a recent ledger, by the measure that payments use |
| A blocked desk | Keep unheld the price of a trade that it had signed just before the block. The trade had been screened, and the desk could spend nothing until the block ended | A price is spared only the second screening, and not the hold for a block or an alarm |

For the first we could have asked a node for its newest ledger. But that is one node's word, and on a busy network the books are always a little behind it.
A file whose move to PostgreSQL failed takes no ledger until it resumes, so the new rule alone would have locked it for good. It is excused, and a third test says so.

The one run of `faults_and_restores.test.js` after these mends failed: 662 of 763 remittances went through, where it wants 90%, and 126 expired. It broke no other rule.
Its firms have no `[compliance]` section, so neither mend acts there. Its payments last five seconds and the machine was overloaded, but that cause is only inferred.

These were tried by reading the code, and gave no failing test:

- **The new checks on refunds,** for a remittance within one firm, to its own sender through a desk, or pending in a backup, and for a credit that a rescan finds.
- **A second refund,** with a remittance or refund paid as a bulk deposit, an announcement that is made again after a restore, a trade's price, or a posting between two reads of the signing transaction.
- **Held outputs,** with a refused remittance that a partner has split, a reservation that ends, and a sweep that needs more to reach the least amount.
- **A frozen owner,** with a seed that is adopted during the freeze, a customer who is imported again, and a thaw of only one address.
- **Scopes and limits.** Another spelling of an asset, a misspelt field of the controls, a key that another kind of request holds, and a held request that is sent again by its own token.

## What a sixth attack found

It began with the fifth round's mends, one of which had a hole. It found no way around a freeze, and no second refund.
It brought four tests, each of which failed before its mend. The first three are ways around a hold, and only the first needs no restore.

| Who | What they could do | The mend |
| --- | --- | --- |
| A token that pays | Have a harmless remittance allowed while its partner was down, and then send any payment under the same key. Both questions had one `webhook-id`, so a screening service that tells copies by it allowed the second unseen | The id covers the question |
| A customer whose payment or credit a person had refused since the backup | Have it paid or freed, if the restore left no sign, as a disk image does. The operator could follow every step, and no alarm stood | The first step is `trellis gateway restored`, which raises one |
| A customer whose credit was held since the backup | Have it entered unheld, if the backup was made just after a failed move and restored on a new machine. The alarm about the move excused the books from catching up under all the others | It excuses them only if it is the only one. Otherwise it is cleared alone |
| A payee | Be paid cash twice. A credit that was allowed again after a restore had a new `webhook-id`, and a back end pays on `review.allowed` | That id follows from the credit's place in the ledger |

Every hold after a restore depends on an alarm, and until now only the gateway's own guess could raise it. No further sign would do, since a disk image cannot be told from a gateway that was switched off.
The operator knows, so the operator says it. The test of that mend gained the new step along with the guide.

These were run, and gave no failure:

- **Events in a random order.** `holds_survive_any_order.rs` draws remittances, decisions, payments, refunds, blocks, freezes, seeds and restores, and holds signed payments back. A record outside the books judges each signature.
  With `SEEDS=300` it met 1,485 restores, 1,448 refunds and 6,198 requests for a second. Its first form missed two of four planted bugs. It finds all four since it asks for each refund again after a restore, and mixes payments with refunds in a batch.
  It has one customer, no desk and only SQLite, so it shows nothing of races between two gateways.
- **A thaw within a trade,** for a desk whose key is an issuer's too.

Reading gave nothing for a lying node in a rescan, the frozen list in a snapshot, the ids of reviews, or an amendment of `max_lifetime_ms`, which cannot be made.

## What a seventh attack found

It began with the sixth round's mends, and found no hole in them. It found no way around a freeze. What it did find has one cause: an image of a machine
puts back the files beside the books too, and the steps for a restore did not say so. It brought two tests for the first row, each of which failed before its mend.

| Who | What they could do | The mend |
| --- | --- | --- |
| A partner | Be refunded twice, if the image was from before a change of seed. The books took each sweep for money that had left, and never saw a refund from the new address. Adding the seed's file and rescanning found neither | A rescan finds such a sweep, and so all that was paid from it. The guide asks for every seed's file first |
| The holder of a token that was removed since the image | Pay or decide reviews again, under the rules of that time. This was seen by reading | The guide asks for the newest `gateway.toml` first |

A rescan takes an entry as proof that the books had a payment's outputs. A sweep has one output, so an entry that lowers the balance proves the opposite.
We could instead have refused to resume after an unknown spend that looks like a sweep. But a thief with the old seed can make one, and would then stop the firm for good.

The wait before `resume` was too short where `max_lifetime_ms` is under 30 seconds. The guide now asks for a minute more than `ledger_ms` as well.

The test that gained the step `trellis gateway restored` kept its events and its assertions, and fails if that step does nothing. It no longer asks for safety from an operator who says nothing, which no gateway could give.

These were run once, and gave no failure. Neither is among the tests.

- **Two gateways on one PostgreSQL database,** in 1,500 races between two refunds, a person's decision, a late verdict, a payment, a block, and the ledger that confirms or expires an earlier refund.
  With the lock for signing taken out, the fourth race already reached the unique index on refunds.
- **Events in a random order, with seeds that restored books learn late,** after the mend. Each of 52 such restores was rescanned twice, and the balance was then the ledger's.

Reading gave nothing for the ids of questions and of `review.allowed`, clearing the alarm about a move alone, a desk's own firm as the sender, or the ledger's shortcut for payments that no frozen owner signs.

## What an eighth attack found

It began with the seventh round's mends. It found no way around a hold or a freeze, and no second refund.

It confirmed one fault outside those promises, with a test that failed before its mend. A gateway took a ledger for overdue by the founding charter's `ledger_ms`, but a network that runs one slot at a time
can amend that to any length. Raised by over 30 seconds, it made gateways answer `try_later` between ledgers. The books now keep the value with each rulebook that they learn, so twins and restarts have it too.
`resume` goes by the same measure, so the wait after a restore now counts the longest `ledger_ms` that the charter has had. Books that passed an amendment before this mend learn the value only with the next.
On real nodes and PostgreSQL, a gateway stayed ready after a motion from 1 to 50 seconds.

This was run, and gave no failure:

- **Rescans, judged by the books that were lost.** `rescans_find_the_lost_books.rs` draws credits to any address, decisions, transfers, refunds, seeds, and dust that a sweep must add to.
  The restored books learn of each seed and of a customer at random points while they catch up. They must then have the same outputs, hold all that were held, and refuse each refund again.
  With `SEEDS=250` it met 2,445 held outputs and 753 requests for a second refund. It finds both of two planted bugs, one of which undid the last mend.
  It has no desk and only SQLite, and leaves out the known case of a payment to two addresses of one customer.

Reading gave nothing for a trade, a freeze order or a thief's payment that is shaped like a sweep, bulk deposits that still wait at `resume`, a review that is being worked on at `resume`,
a desk that names the sender's own addresses or outputs, or the ledger's rule for joint addresses and redemptions.

## What is left

- What the rules cost a firm that turns them on has not been measured. A change waits for one more commit, and a screened payment for one more pass through the gate.
- Reviews are worked on in rounds of 128, and a round ends with its slowest question. So one question that gets no answer can keep other credits waiting for ten seconds.
- A restore loses the blocks that were set since the backup. The operator must set them again, from the webhooks, and nothing checks that.
- Credits are held after a restore only while an alarm stands. If the operator leaves out `trellis gateway restored`, those that are entered before a late alarm are only screened again.
- `resume` takes books as caught up when they are 30 seconds behind. That is safe only after the wait that the steps for a restore ask for, which nothing checks.
- Nothing checks that a restored machine has the newest configuration and seeds. Books that resume without a seed, or without the rescan, can still refund twice. Nor does the rescan find the part at the new address
  of a payment that paid two addresses of one customer, or a refund from that part. Only restoring again mends that.
- Books that begin at `start_after_ledger` know of no earlier freeze. The ledger still enforces it, but not at the customer's other addresses.
- After a restore every credit since the backup needs a decision, and the back office makes them one at a time. An alarm with no restore, as for a stolen seed, holds credits too.
- At a firm that does not screen, a credit that was never held gets its first `review.allowed` after a restore. The back end must know by its `cursor` that it has paid that one out.
- A credit that was refused in the backup and allowed since is refused again, and can be refunded. The ledger shows no decision, so only the webhooks can tell.
- The campaign with restores has no firm that screens. Only two scripted scenarios restore books with reviews and refunds.
