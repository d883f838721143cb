# Bug 115: one firm's burst held up the other firms' payments

**Mended.** Slow start, the first fix, has since given way to [the lane window](../admission-by-the-window.md). The last section has the rest.

**How it showed.** In the last table of [bug 103](bug-103-a-backlog-passes-for-an-overload.md). On simulated machines that confirm about 3,000 payments a second, one firm was sent 18,000 at once, every 3 s.
The other firms' 700 a second then had a p99 of up to 10.4 s, and of 12.6 s after a blackout. That broke L2 and L12. One such burst alone made another firm's payment wait 8 to 10 s.

**The cause.** Admission control and the lane window both act on a queue that has stood for a second. Until then a lane sent all that it had. So six seconds of signature checks got into one ledger, and every later ledger waited for them at every node.

**The fix** is TCP's slow start (`mempool/slow_start.rs`).

- A firm's lanes may together have 6,000 signatures out that their peers may not have checked, and one lane 3,000 at most. To that comes as much as peers have got through in the last second or two, so it doubles in each round trip.
- A payment stops counting only when a slice has applied its ledger. The lane's own ledger would not do, since peers vote before they have checked.
- The rest of a burst waits in its own node, and is not refused. Once it makes payments late, that node counts as overloaded, and has no more pending than four times what it may send at once.
- Meanwhile the lane window stays at half of the first allowance or more. It otherwise closed to four payments, and took 15 s to open.

**The tests** are in `one_firms_burst_holds_up_no_other.rs`. In four firms' cases, the others' worst p99 was 1.7 to 2.7 s, and 2.1 to 4.2 s after a blackout. Those figures are from one seed, and from before the window got its floor. It has not been run on real processes.

**The cost.** On machines that have room, a burst of 18,000 at one node takes 2.1 to 3.7 s, where it took 1.0 s, and none of it is refused. One of 3,000 takes up to 1.3 s, where it took 0.9 s.
A payment that comes to the same node waits behind the burst, or may get `try_later`. On full machines the bursting firm's own payments take up to 11 s, where they took 5 to 10 s. No format changed.

**Attempts that failed.** Tripling in each round trip saved up to 0.8 s where there was room, but made another firm's payment wait 4.8 s where there was none. A first allowance of 2,400 for a firm made the burst take over 5 s on machines that had room.

## An attack on the fix

All of it was in the simulator, on `small.toml`, with one seed.

**It had slowed a node behind a relay.** Its peers do not tell it what they have applied, so it waited a window of ledgers each time. That made its payments late, and closed its lane's window.
On machines with room, 4,000 payments at once took over 6 s and 18,000 over 16 s. Without slow start, 18,000 took under 2 s. Now a node that has heard no slice directly for 4 s goes by its own ledgers.
The 18,000 then take under 4 s in an idle network, and between 4 and 6 s beside 700 a second. On full machines the others' p99 beside one such burst was up to 4.8 s.
`a_burst_at_a_node_behind_a_relay_is_confirmed_in_time` fails without that.

A second reader found no stuck lane in that rule, since it only lets more leave. It takes the silence of a blocking set to turn the wait off, which liars alone cannot bring about.

**What held.** No lane was stuck. A burst drained in a resting network, at a node that nobody trusts, and at a watcher. It drained within 6 s of the end of a partition, of a crash of all other nodes, and of a loss of all batches, each 10 s long and begun in mid-burst.
On links of 3 and 8 Mbit/s, the window's floor did the other firms no harm. By reading, a payment with many signatures leaves whole as soon as there is room for one.

**What it does not help.** On full machines, a burst at a watcher is late before its packer can cut a batch. It then gets no floor, and takes about 28 s, as it does without slow start.

## What slow start left open

Lanes used to keep nothing back where ledgers were a second apart or more. [One pace](../one-pace.md) ended that case.

With [acknowledged batches](../acknowledged-batches.md), and checks that firms take turns at, `…_beside_bursts_at_several_firms_at_once` passed on one build, and takes 5.6 s on the next, where it took 9.

**A firm that ignored the limit still slowed machines that had no room.** `…_beside_the_bursts_of_a_firm_that_ignores_the_limit` failed, with a p99 of 13 s where it had 15.
Its batches are no longer listed unchecked, but checking them takes all the processor time that votes leave, and slots then take seconds. Two things were tried, and not kept:

| | The worst p99 of 3 s |
| --- | --- |
| As it is | 13.1 s |
| A base share of 32 KB in place of 128 KiB | 12.9 s |
| After a slow group, a firm's backlog rests for 2, 4 or 8 times as long | 11.5, 12.3 and 11.3 s |

Why resting gained so little was not traced.

## The end of it

With the window in the place of slow start, bursts at seven firms leave the others at 2.7 s.

Beside the firm that ignores the limit, the cause was the size of a group. Each held 2,000 of the liar's payments and took about 0.65 s, and an honest batch waited for two.

| | The worst p99 of 3 s |
| --- | --- |
| The window alone | 12.4 s |
| A group of a long queue ends with the round | Under 5 s |
| The same, once leaders listed early | 8.2 s |
| And nothing listed early while checks queue | 8.7 s |
| Or a rest of 1 s after that firm's slow group | 8.7 s |
| Both, with a rest only once its batches have waited 1.5 s | 6.9 s |
| **Both, with a rest if its queue would take 2 s** | 4.6 s |

That is one seed, and near the limit of 5 s. Two such firms at once have no test, and only one firm rests at a time.

**The rest at first opened a way to stall all ledgers,** which was found by reading. A liar could get a small batch decided that waited behind megabytes of its own junk, and the rests then made that wait about 26 s.
Nothing took forgotten batches out of the queue either, so it could grow without bound. Now a decided ledger's batches go first, and the pool's sweep drops their checks too. Both have unit tests, and no scenario in the simulator.
