# Tests that failed by chance

Found by running `scripts/test` from a fresh clone, and its suites over and over, at load averages of 50 to 400 on 32 cores. None was
a fault of a node. Each was traced to its cause before anything was changed.

| test | how often | cause | now |
| --- | --- | --- | --- |
| `a_stranger_cannot_pile_up_replies_by_never_reading_them` | 5 of 300 | Ports were chosen by listening on them. A process that another test was starting kept a copy of the listener, which took the first connection and reset it | Ports are bound without listening: 0 of 300 |
| The API's fuzzer | 2 seeds of 24 | It took 413, for more than 4,096 payments, for an acceptance | It has this API's own list of refusals: 0 of 32. Its seed is fixed, and `OPENAPI_SEED` sets another |
| `a_minority_stalls_while_the_rest_go_on` | 1 of 3, in one series | A ledger was agreed 20 ms before the cut. One firm of the minority passed its seals to the other 2.3 s later, which the test took for progress | It asks when the newest ledger served was *proposed*, as promise 5 does |
| `many_pages_of_dust_can_be_spent_to_the_last_unit` | once, at a load average of 85 | It was shown the balance from before its payment. It pays through one node and reads at once from another, which may lag. That cause is inferred, since the run kept no logs | It waits until the reply reflects the confirming ledger, and then demands the same balance |
| `drawn_runs_keep_every_promise_and_reach_every_rare_path` | about every other change of the protocol, by its rate | It wanted nine runs in ten to show progress, and 1,784 of 2,000 do | See below |

Lowering that last floor to four fifths stopped the flips, but would have let the share of idle runs double unseen. Of the 216 runs that
show no progress, 177 draw trust edits or start without an intact quorum, and the other 39 all draw faults that can cost a node its
memory. So the test now demands progress of *every* run that has none of these excuses, of nine in ten of those with neither of the
first two (97% show it), and an intact quorum in 19 plans of 20 (97.5% have one). The rarest path shows in 37 runs of 2,000, so 240
seeds would miss it after one change in ninety. It ran 480 until a liar was drawn for that path, and runs 240 again.

## Changes to fault tests, checked by someone who made none of them

| Change | Verdict |
| --- | --- |
| `19847d7`: votes that are 32 slots behind a journal's newest are not looked for | Right. That is just what a journal keeps, and no window is longer |
| `adc62d0`: a statement that an old disk signs again counts as remembered | Right, and stricter: the node is then held to it |
| `deb2322`: a probe's expiry goes by the asked node's ledger | Right. The same node must confirm within the same time, and no wallet uses a whole lifetime from a ledger that its node lacks |
| `8082cd3`: clients' expiries go by ledger time where that is ahead | Right. By the true clock, every payment after a leap would expire at once and test nothing |
| `4ab56d0`: the outside check's list of what it leaves out | No check changed. It narrowed a promise of `docs/api.md` to fit a defect of the partition detector |
| `efc8eba`: a disaster excuses a run from showing progress | Right. It loses disks, as the other excuses do. The simulator still works out for each run whether progress is due, and the floors are unchanged |
| `1cc87c3`: liars may block in 8% of draws, not 12% | Kept. Of 4,000 plans, 4.4% now start with no intact quorum, against 2.5% when the floor of 5% was set. At 12% it would be 4.9%, and the floor would fail by chance |
| `1cc87c3`: liars are stopped 30 s into a run that needs an override | Not a weakening, since such runs were excused before. It does leave a gap, which `docs/safety.md` names: while a liar keeps the network going, those nodes stay silent |
| `f4a3e83`: the model check no longer recovered slots whose leaders say nothing | **Weakened, and restored.** It holds in every state |
| `55637be`: an equivocator has 20 more ledgers in which to be caught | Right: without them it is caught in 26 runs of 30, and with them in all. The test now runs 12 seeds, not 2 |
| `a0763e3`: the limit on messages leaves out the liars' own, and grows with a run's length | Right: per ledger it is what it was when it was set. In the 3% of runs that are long it is up to four times looser than the day before |
| `8fbdf10`: a failed forwarder is judged by the longest wait of all other nodes' clients | Right, and stricter for those. The node that gets no batches at all is not judged |
| `ef770e2`: two oracles learn of a firm's newer set, and of an expulsion during the healing | Right. The first is the documented rule and still needs a whole quorum; the second starts the demands over |
| `2b0dfcf`: calm plans stay at version 2 | It keeps each scenario's seed, but it left the campaign with no run of version 3. Drawn runs now draw their version. Most named scenarios still run on 2 alone |
| `010e1c4`: the unit tests of admission were rewritten with it | As strict but in one point: shares add up to the whole only once they have settled. No scenario changed |

## Three scenarios that hold for their own seed only

Pinging every 200 ms instead of 250 gave every run another course, and three scenarios failed. The detector did not need that change, so it was dropped, and they were left as they are. With 250 ms and eight other seeds,
`a_lane_reaches_a_leader_that_it_has_no_link_with_…` failed four times, `a_leader_that_sends_one_firm_a_false_outline_…` four times, and `ledgers_keep_taking_payments_over_links_that_are_too_thin_…` twice. That build had the
changes to handoffs and flooders, and not the poll on missed heartbeats. The causes were not looked into.

## On a machine at a load of 80

One run of all the tests beside other work failed four. Two were defects that a user could meet.

| Test | Cause | Now |
| --- | --- | --- |
| `a_payer_that_is_killed_at_any_moment_…` | The kill fell while the wallet's database was first being made. What was left could be neither opened nor made again, so the wallet never paid | The database is made aside, and moved into place |
| `a firm moves its customers to a wrapped seed…` | Probably two gateways that logged in to SoftHSM at once: the log was not kept. Three programs that do so in a loop failed 20 times in 450 | Looking for the token again still failed 4 times in 3,000, at the login itself. Programs now take turns, and none of 8,000 failed |
| `with_empty_disks_…` and `with_old_disks_…` | Ledgers came at two a second. So the two firms that had lost their disks were probably still behind their fence when two more went down, 7 s later, and the network waited until those were back. No promise broke | Unchanged, and they can fail so again |

## Two firms that come back without their disks

`with_old_disks_and_know_that_they_forgot` and `with_empty_disks_and_know_that_they_forgot` failed in a run of all the tests that shared its 32 cores with 32 simulators. Before any fault, the median payment
took about 1.5 s there. A node with amnesia votes again only above its fence, which is up to twelve ledgers on. In the log that we read, it was ten short of that at about the time that the test killed two more firms, so the network stalled, as it must.
No promise broke. Both passed when the step ran without the simulators. The tests were not changed, and still need a machine that closes those ledgers within seven seconds.

## Ports that two steps shared

A network of `tests/operating` once found another network's node at one of its addresses. Those tests had fixed ports from 29,000 on, and the lab, whose tests
run beside them, draws its own from 23,040 to 32,000. They now begin at 17,000. The gateway's tests begin at 19,000, so that forty of their blocks fit below the lab's.
Two of the operating tests had also been given blocks that others had. No assertion changed.

Forty blocks were not enough. A file kept each block until its process ended, and one run of CI reached port 23,202. Now a block is released with its site, and a range has an end: a test waits there for a free block, and fails after two minutes.
The operating tests claim their blocks in the same way, so nobody chooses a number. `tests/gateway/ports.test.js` holds the rule.

## A file that hangs

One run of the operating tests hung for 109 minutes. Each file now has 20. Node's `--test-timeout` alone was not enough, as a file that hangs on purpose showed. The runner reports the timeout, but waits on for any process that has inherited the file's
pipe, as devnets had. And Playwright catches the signal by which the runner ends a file. Devnets now have pipes of their own, and browsers leave that signal alone.

## Two programs that paid from one key

`new books know of a freeze from before they began` failed on a slower machine, and in 2 of 6 runs on a busy one. The gateway had no part in it. The tests of that file share a network and run
side by side. Their deposits took turns, but this test's freeze did not, so the mint's wallet rightly refused it while a deposit was under way: "another program is paying from …".
Now every command of the tests' wallet that pays waits for the last one of the same key. A deposit that fails also no longer fails all later ones. No test changed.

## Failures that were waiting to happen

None of these was seen to fail a test.

| Cause | What it would have done | Now |
| --- | --- | --- |
| Each PostgreSQL server was killed at the end of its test. It left about 1 MB in `/dev/shm`, and a System V segment. | Linux allows 4,096 such segments, and one machine had gathered 636 in a few hours. A container's `/dev/shm` has 64 MB. Once either is full, no server starts. | A server is told to quit. Gateways keep their witnesses in the test's folder, and the test with a false clock removes what its library leaves. |
| A site hands out ports from a block of 100, and did not stop at its end. | A file with a few more firms would have used the next block, and failed only when another file had claimed it. | That is an error in every run. |
| Three tests read one day's books or limits. | They would have failed across midnight (UTC). | Like the tutorial's, they first wait for the next day if this one has under two minutes left. |

## Found by pausing nodes at random

The JavaScript tests ran in loops on six busy cores. In half of the loops, each node and gateway was also stopped about every three seconds, for 50 to 500 ms.

| Test | How often | Cause | Now |
| --- | --- | --- | --- |
| The SDK's `a sender that dies holds up a desk's only output briefly…` | 1 of 12 | One node confirmed a payment, and the balance was read at once from another, which was a ledger behind. The API allows that. The SDK turns to a second node after as little as 100 ms, so many of its tests and of the wallets' could fail so. | They wait until the nodes have the newest ledger of any, and then read the balance once. |
| `on a phone, staff find a payment…` | 1 of 4, and in the one run with a late stylesheet | It measured a page whose stylesheet had not arrived, and so found that it scrolls sideways. | A page is measured and read once it has loaded. It passes with a stylesheet that is 700 ms late. |

## The gateway's tests on a slow disk

CI failed `a quote that cannot be used does not win`: the dearer honest desk had won. We ran the gateway's tests with a library that delays each sync by 60 to 170 ms.
A desk whose last ledger is over a second old waits for a new one before it quotes (bug 312). Asked by name after a second of rest, it took 56 to 87 ms, and 1.7 to 2.8 s with slow syncs.
A comparison gives desks 1 s and then takes the first answer, so the dearer desk won 4 of 8. The case that failed in CI comes right after a test that lets the network rest for just that second.

A user could meet that too: it is [bug 1420](../bugs/bug-1420-a-slow-ledger-cost-the-best-price.md). A comparison still ends after 5 s, so the test was also staged anew.

| Test | Shown by | Cause | Now |
| --- | --- | --- | --- |
| Three of `best_quote` | Syncs of 60 to 170 ms | As above | Each honest desk is first asked by name, and a front hands that very quote in to the comparison at once. No ledger or sync of a desk's is left within the comparison |
| `a quote holds when the rate moves…` | The same, on both databases | Its quotes lasted 12 s, and had to outlast a change of rate and a remittance | They last 28 s. From 30 s on, the file would no longer reach the rule that shortens the least life of a quote |
| `nor does a link that hangs spend a key…` | Syncs of 150 to 300 ms | Its transfer lasts 8 s, and is cancelled when half of what is left has gone. If the initiation and the cancellation each take 2.7 s, it lapses first, and `expired` is the right answer. With a lifetime above the 10 s of silence, the test would no longer reach that rule | The step `timed` |
| `it pays within 5 s of a promotion…`, `twins pay through PgBouncer…` | Syncs of 60 to 170 ms, on a busy machine | Ledgers took longer than their limits | The step `timed` |
| `a copy that has waited out another's transfer…` | The same | It got `try_later`, which is what a gateway says once 3 s without a ledger look like a stall | The step `timed` |
| Webhooks `that a back end takes slowly each come once…` | The same | 64 of 301 came twice, as they may if a lease of 2.5 s is not renewed in time. That cause is inferred | The step `timed` |
| The tutorial | The same | It has 120 s in all | The step `timed` |
| `lies_cost_little`, `decisions`, `directory`, `the_right_payee`, `partners_in_the_present` | Reading | Each needs ledgers or commits within a limit of 1 to 10 s, which its first lines name | The step `timed` |
| All of `lost_and_replaced_keys` | A fresh checkout | It imported a helper of the wallets' tests, and with it `sdk/dist`, which only other lanes build. Three steps also rebuilt that folder while others read it | The helper has a file of its own, and the SDK is built once |
| Any, with "the devnet ended before it had started" | Dozens of files at once | A block of ports counted as free if its first port was, so every later file chose the same spoilt block | A block in which anything listens is passed over |
| Four that count a partner's allowance | Reading | The count begins anew at midnight | They wait for the next day if this one is nearly over |

### Timed tests run alone

At first those files ran under `eatmydata`, which skips every sync. An independent reader [judged that looser](fault-tests-changed.md): a promise such as the 5 s of a failover no longer included the disk.
Skipping syncs only where a probe finds the disk slow would miss bursts. So the eleven files keep their syncs, and run in the step `timed`, two at a time, before the lanes open. No limit or assertion changed.

We ran them on four cores of a machine with a load average of 40 to 85. The step took 300 s there.

| Added to each sync | Runs | Result | A failover, of its 5 s |
| --- | --- | --- | --- |
| Nothing | 3 | All pass | 0.4 to 1.8 s |
| 2 to 8 ms | 1 | All pass | 0.6 and 2.0 s |
| 5 to 40 ms, and 150 to 400 ms for one in fifty | 1 | All pass | 1.1 and 2.3 s |
| 40 to 80 ms | 1, of seven files | `lies_cost_little` fails: a payment took 1.7 s of its 1 s, and no round ended within 0.6 s. So it has the least margin | |

Webhooks that come twice on a slow disk break no promise: [they may](../../docs/gateway/webhooks.md#delivery), under one id. Their test demands more than that.

### A campaign that gave up waiting until "north has nothing pending"

It did so in 2 of 2 runs on four very busy cores. North's webhooks had timed out for nine minutes. About 400 were left, after 10 to 20 attempts each, and their pauses had grown to the documented ten minutes.
The test waits five. The gateway was right, and the test's receiver was too slow. It shared its event loop with the campaign, and Node accepts one connection in each turn of that loop: we measured 127 turns for 128 connections.
A gateway gives up after 10 s and connects anew, so once turns take 80 ms, the queue never ends. The receiver now takes its connections in a thread of its own. No limit changed, and 2 of 2 runs on the same cores passed.

### What is left

With a load average of 600, or a disk that hangs, ledgers stop for over 10 s, and any test's first `PUT` can get `try_later`. We added no retries for that.

Two failures were seen once each, at a load average above 100, and their gateways' logs were not kept.

| Test | What it said | What we found |
| --- | --- | --- |
| `Back and Save does not end…` | "the database is unavailable" | With 50 to 250 ms added to each sync, another test of that file got this reply to a `PUT`. Its twins share one SQLite file, and the request had waited 6 s for the database. `try_later` is the documented answer, and the test does not retry |
| `faults.test.js` | 20 or more reviews "left open", which "await the gateway" | **No cause.** Pauses between attempts end at 60 s, and the test waits 120 s, so those alone do not explain it. On two cores with 2 to 8 ms added to each sync, the queue was empty by the campaign's end. Two harsher runs failed earlier, in the harness: on one core it starved, and with 5 to 40 ms a sync its PostgreSQL was down or recovering for over two minutes |

`campaign.js --spare 1` keeps the spare copies through restores. Its first run found [bug 1421](../bugs/bug-1421-an-expired-remittance-got-its-payees-name.md).

## A restart with one survivor in place of two

`a-wallet-goes-by-the-present-chain` once saw both wallets pay twice from a backup. It plans its restart just after it has started the two survivors, and `recover plan` counts only firms that the node is linked with.
We staged a plan with one survivor, and the same three tests failed in the same way. That is what is left of bug 1364, which has its own test. The run that failed kept no plan, so the cause is inferred.
The harness now plans again until the plan names all the survivors that the test asked for. No assertion changed. Nobody independent has read this change.

## A sponsor's 33rd account

`details_outlast_a_restore` failed in every full run. Each of its tests opens an account, a sponsor may have 32, and the file had grown to 33 tests. It is now two files, each with its own network.
A gateway that never gets ready now shows the end of its log, which had named the cause.

## The lab's fault tests starved each other

Two of them failed in a run in which their 270 nodes started in the same second as the tests of five other lanes. In both, no ledger closed in the first 4 s, before any fault, and the checker found no violation.
We blamed the other lanes, and had the step `lab` run alone. That guess was wrong, or at best half right: the step failed again in CI, whose log had lost the names of the tests.

So we ran the fault tests in a loop, beside a probe that timed a sync ten times a second. Other work used about a quarter of the 32 cores, and eight more networks ran during most of the first six runs.

| Networks at once | Processors in use | A validator's mean sync | The median payment, before any fault | Runs of all 18 tests |
| --- | --- | --- | --- | --- |
| 18 | 85 to 95% | 12 to 65 ms | 2.7 to 15 s | 2 of 8 failed, one test and six. In the worse one, the probe's sync took up to 2.8 s |
| 4 | Up to about 50% | 0.7 to 1.0 ms, but in the test of slow disks | 0.58 to 0.63 s | 3 of 3 passed |

The times are from one run of each. The tests starved each other, and most allow only 4 to 6 s between two faults. The checker found no violation in any run.
The step now runs one test for each eight cores, which adds about four minutes. No test's limits, timing, workload or seed changed.

## Too few remittances among restores

With six lanes open and other work beside them, the processors were 80 to 93% busy for seven minutes. The campaign with restores then confirmed 958 of 1,066 remittances, where it needs 960. They last 10 s there, and 183 orders had expired. Nothing else was wrong.
On a machine that was about half busy, it confirmed 1,045 and 1,062. It now runs in the step `timed`, which takes one file at a time. The other steps share four lanes in place of six, and the gateway's lane runs four files at once in place of five.
No assertion changed.

The test of a wallet under a million outputs moved there too. It allows 29 requests and takes 28, and the wallet sends its payment to another node after 1 s and after 2 s. So one slow ledger could fail it.

An independent reader confirmed that the moves of the lab and the campaign drop no test and change no limit. The verdict is model-labelled. What is lost is chance load: those failures are avoided and not mended, and
races that need a starved machine are less likely to show. Waits on a full machine remain [bug 1230](../bugs/bug-1230-full-machines-had-no-slack.md).
