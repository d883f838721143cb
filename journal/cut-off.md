# A node that is cut off, and does not know

## The problem

Killing the busiest firm cost the p99 nothing, since its clients' connections break and they go elsewhere at once. We then cut it off from its peers instead, and
left its clients connected. The p99 was 8 s. The node went on taking payments, and each client waited out its own 5 s before it tried another.
A node did turn new payments away once a slot was 2 s overdue, but that is up to 5 s after the cut, and it said nothing to those who were already waiting.
One that hears but is not heard never found out at all: its ledgers kept coming.

`peak-faults.toml` has no partition, and our one real partition was of a quiet region in a long phase, so neither had shown this.

## Options

| | finds out after | |
| --- | --- | --- |
| Wait for the slot to be overdue, but less long | up to 3.7 s | On paper only. By then the next ledger is missed, and it does not find an unheard node |
| Notice that nobody has spoken | | On paper only. Between slots, and on a quiet network, silence is usual |
| Ping everyone who is trusted, all the time | 0.7 s | On paper only. Twice a second, that is half as many messages again |
| Ping one at a time, and call the roll when one is silent | about 1.2 s | **Built**: `replica/src/liveness/`. Four pings a second, and only while payments are pending |

A false alarm has clients send three seconds of traffic twice, which a network that is short of processors cannot afford. So the silent must be a blocking set, and over two
thirds of those asked; patience follows the measured round trip; and a node that is rationing, or whose own turn came late, judges nobody.

A sparse network may work by relays alone, with every node failing its roll call. So a node that thinks itself cut off cuts one empty batch a slot, and takes payments
again if a ledger carries it. A time limit was the other idea, but then a node that really is cut off would strand another 5 s of clients each time that it ran out.

The first version dropped the payments that it had put off. An existing test of expiry failed, rightly: a client that was told `pending`, and did not wait, would have lost its payment
where it used to be carried once the cut healed. Now clients are told, and the payments stay. A new test then showed that a watcher blamed its validators for the cut, and refused
payments for six ledgers after it.

The [outside check](outside-check.md) found three more, all mended in `68f7fc3`. A `stalled` reply could name the very ledger that had just confirmed its payment. A watcher with no
validator in sight forgot what it had promised to keep. And with quick ledgers a watcher took up to 4.9 s to say anything. We put that down to two things, and mended both: the late answers
that end one cut were taken for a slow network, and its validators' batches were taken for a way around though they could not hear it.

Repeating that check found the first of these again with `overloaded`, and a node that needed 5.5 s just after a slow start; patience now has a ceiling. And one simulated seed
in 100,000 (62048992) had a node that got through only by a relay, and whose own turns were often late. Each late turn made it forget that, so it sent its clients away again and again.

## Results

`meridian.toml` on one machine at 6,000 a second, 3 million wallets, phases of 18 to 20 s with a cut of 12 to 15 s. p99 in seconds.

| | before (`296278b`), two runs | after |
| --- | --- | --- |
| Europe cut off | 8.17, 7.87 | 4.30 |
| The busiest firm cut off | 8.23, 7.99 | 4.47 |
| Three top-tier firms unheard | 8.10, 8.89 | 4.16 |
| The busiest firm frozen for 10 s | 8.71, 8.16 | 8.38 |
| Four top-tier firms lose a fifth of their messages | 4.88, 6.50 | 6.67 |

Only the nodes that were cut off said so. `workloads/peak-cuts.toml` has the first three; with 30 million wallets at `68f7fc3` they gave 4.23, 4.59 and 3.96 s.

## Not mended

- A frozen node can tell nobody. Only a client can shorten that wait, by sending to a second node before its 5 s are up.
- The lab's `loss` drops whole messages, and a batch that its leader misses waits for the next ledger. TCP would resend it sooner: with 1% of real packets lost between
  eight machines, the p99 was 4.09 s, against 3.86 to 3.90 without.
- A node that gets through by relays does not notice, by pings, a full cut that follows.
- The longest waits got longer, from 10 s to between 12 and 21. A client that draws a cut-off node several times running backs off each time, where it used to shun a silent one.

## One detector (`c9732c0`)

Three tests each said `stalled`: the poll above, a slot 2 s overdue with no slice heard, and a slot 6 s overdue. Only the first released waiting clients. It stood down
in an overload and for a second after any late turn, so a starved node never noticed a cut. It also wanted two thirds silent, and counted only links that were up, so an even
split, or a cut that closed the connections, released nobody.

Now only a failed poll makes a node stalled: Raft's check quorum, begun by a silent probe as in SWIM, or by an overdue slot. It fails if a blocking set is silent, or if no ledger
has come for long although they answer. Its timeouts run on a clock in which no gap between turns counts for more than 400 ms, so nothing has to be suspended. Where a third still
answer, they get twice the time. The first version failed an existing scenario with round trips of 1.8 s, so a poll now outlasts the round trip to the nearest silent peer.

In overloads on two cores it gave one false alarm that we know of, in a run with 3 s ledgers, and none with ledgers back to back.

## Clients drawn to the cut

With Europe cut off from 137 nodes, its clients waited out most of the cut. The nodes were not holding them: on 21 nodes, all ten that were cut off said so within 2 s. The cause that
we could reproduce is in the workloads' rules. A client shuns for 10 s any node that was silent for `retry_s`, which is 1.5 s there, and never one that says "try later". So one slow
moment in the rest of the network gets every healthy node shunned, and leaves those that refuse at once.

| `small.toml`, Europe cut off for 15 s, one run each | p99 |
| --- | --- |
| At 6,000 a second. Europe's part of the tries went from a fifth to nearly half for a second, until its nodes were shunned too | 1.92 s |
| With six more small firms in Europe, 300 a second, and two other firms paused for 1.2 s during the cut | 12.89 s |
| The same with clients that avoid a stalled node | 3.77 s |

The shipped wallet is not drawn in, since it tries its nodes in turn and stays with the one that answered. The lab's clients keep the rules of the format unless told to hedge. Under
those rules the bar is met only if no payment elsewhere takes 1.5 s when the region goes. That this is what happened on 137 nodes fits their figures, but was not traced there.

## The floor, and getting near it

On 137 machines `peak-cuts.toml` gave a p99 of 3.2, 2.5 and 2.1 s, against an aim of 1.5. The workloads' clients never avoid a node that refuses, and wait 0.25 s, 0.5 s, 1 s and so on between tries. We drew 200,000
payments by those rules alone: a cut of 13 s in a phase of 20, 40 ms for a refusal, and 0.52 to 0.8 s for a confirmation.

| p99 and p99.9, if nodes find the cut | at once | after 0.6 s | after 1.3 s | after 0.6 s, and then close their clients' connections |
| --- | --- | --- | --- | --- |
| Europe, with 18% of the traffic | 1.54, 2.65 | 1.59, 2.67 | 1.99, 3.05 | 0.80, 1.84 |
| The busiest firm, with 23% | 1.61, 4.55 | 1.84, 4.59 | 2.42, 4.57 | 1.06, 1.85 |

**So no detector can meet the aim while nodes answer "try later".** Closing connections would, since those clients then shun the node for 10 s, and ZooKeeper does it. It was not built. It tells a client less, ends its reads too, makes a false alarm
cost 10 s, and gains the shipped wallet nothing.

Two things stood between the nodes and that floor.

- **A node forgot that it was cut off.** The logs of that run show it. Six seconds into the cut, those who were cut off with it relayed statements that they had heard before, and an open slot closed. The node took that for a way around, and took payments for
  four more seconds. That was Europe's 3.2 s, and the p99.9 of 5.6 s in `peak-rebuilds.toml`. Relayed statements now end a cut only once more than a window of ledgers has closed.
- **It waited for a probe, and then for a long poll.** But overlapping slots are a heartbeat. A node now polls when most trusted peers have missed two beats, and gives up after one round trip and a margin if it still hears nothing at all from them. Silence alone is not enough,
  since a slot that is held up silences everyone. A node that hears but is not heard takes as long as before, since a late answer is all that it has to go by, and an overload makes those too.

| p99 and p99.9 in the simulator, one seed | before | after |
| --- | --- | --- |
| `--cut europe` | 1.91, 3.23 | 1.63, 2.74 |
| `--cut m01` | 2.21, 4.44 | 1.76, 4.46 |
| `--cut m02,m05,m12 --one-way` | 1.84, 2.84 | 1.84, 3.08 |

That is the `congestion` example on `meridian.toml`, with `--rate 1500 --load-from-s 8 --fault-from-s 10 --fault-for-s 13 --until-s 28`. On `small.toml`, a near form of the change raised no more alarms than before when calm, in an overload, and in four shortages of processors or bandwidth.
With `--hedging-clients`, real processes on `small.toml` at 1,200 a second had a p99 of 1.03, 1.08 and 0.88 s even before the change, in one run on a busy machine.

A later reader found two faults in this work, each with a test.

- **A watcher on an idle network stayed stalled although relays carried it.** A window of ledgers takes 96 s there, and a watcher has no lane with which to hurry them. A ledger whose close time is after the cut now ends the doubt too, if the node has no payment left waiting.
- **One lying leader could have honest nodes taken for flooders.** It listed 4,500 empty batches and gave them to a few voters, whose answers to the rest then used up their rate limits. In the next 6 s a mean of 30 honest leaders' rounds were skipped, over 48 runs
  on six firms. Fetching now stops short of a peer's last tokens, and the mean is 4. Those seem to come from honest leaders that go on to list the batches, which is the framing that `SECURITY.md` admits. A manifest's ceilings count bytes, so it may list more small batches than a pool would take unasked.
