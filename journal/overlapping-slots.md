# Overlapping slots

**The problem.** With one slot at a time and ledgers back to back, p99 was 1.52 s against a goal of 1.0. A slot among seven regions
takes about 0.6 s. A payment that just missed a proposal waited for that slot, and then for its own. No tuning removes that wait.

[A later entry](cheap-slots.md) replaces the brake and the share chosen here, and explains the faults that this one leaves open.

**The floor.** Before building anything we worked out what distance alone allows, from `meridian.toml`'s round trips and quorum sets, with
no processing time. The figures are p50 / p99 in ms. `meridian-mesh.toml` is within 10 ms of each.

| between proposals | 80 | 120 | 160 | 200 |
| --- | --- | --- | --- | --- |
| five message delays, any leader | 675 / 828 | 697 / 863 | 719 / 899 | 742 / 935 |
| [four delays](four-delays.md) | | 579 / 741 | 599 / 776 | |
| four delays, leaders from the three most central regions | | | 574 / 733 | |

Real nodes came out 170 to 230 ms above this at p99. So overlap alone would not do, and all three were built.

## What a value names

A leader cannot know the ledger before its own, so the question is who removes a batch that two slots list.

| Option | |
| --- | --- |
| Each value names the values before it, as in chained protocols | One failed slot voids all those after it, and SCP's slots would no longer be independent. Not built. |
| Each lane is given to one slot in turn | A payment waits for its lane's turn, which is the wait that we set out to remove. Not built. |
| **Apply skips what is stale** | Chosen. Every slot stays a plain instance of SCP. |

A manifest first listed hashes alone. But a node that has swept a stale batch cannot tell that from one that it lacks, and would try to
fetch it for ever. With the lane and number in each entry, staleness needs no batch, and validity can only improve as the tip moves on.
"Above the lane's last number" lost batches whenever two leaders saw them in another order, so each lane keeps a short window of taken numbers.

A change of the trust map drains the window, so only one map is ever in force. That costs one slot's time for each change.
[What else the window broke](what-the-window-broke.md) has its own entry.

## How many slots

The window of 12 is only a bound. The number in flight is set by the pace: a share of the time that recent slots took. On 42 machines in
seven regions, with five delays, for 16 to 24 s each:

| share | in flight | leaders | p50 s | p99 s | CPU µs a payment | bytes over the payments' |
| --- | --- | --- | --- | --- | --- | --- |
| one slot at a time (`c25ccfd`, a machine for each node) | 1 | by trust | 1.11 | 1.52 | 43 | 1.4 |
| 30% | 3.3 | by trust | 0.85 | 1.13 | 42.7 | 1.61 |
| 22% | 4.5 | central | 0.83 | 1.06 | 54.4 | 1.89 |

With 45 validators sharing eight cores, more slots were *slower*: p99 was 1.10 s at 30%, 1.25 at 22%, 1.67 at 15% and 2.15 at 11%. Every
slot costs every node about 760 messages, however few payments it holds. With four delays and 30 million wallets, on the same 42
machines:

| share | leaders | p50 s | p99 s | first ballots | |
| --- | --- | --- | --- | --- | --- |
| 27%, but held back to about 40% by the brake below | central | 0.75 | 1.11 | 99.9% | |
| 29% | central | 0.73, 0.83 | 1.26, 3.10 | 97.7%, 70% | and 2.50 s on the mesh |
| 34% | by trust | 0.73 | 1.01 | 100% | |
| **34%** | **central** | 0.71 | **0.97** | 100% | chosen |

**Why 29% is unsteady is not known.** The tunnel that carried each machine's traffic used three quarters of a core at five slots a second, so seven
may fill it. But the logs of one bad stretch show something else too: second leaders proposed 1.2 s before their slots were due, and a quorum followed.
So a good part of the nodes had begun slots as soon as they opened. Whatever shifts their schedule is still there, and 34% may only make it rare.

**A wrong guess.** We expected a share of the slot's time to be enough of a brake, since full processors lengthen slots. It is far too weak:
distance is most of a slot, so the machine is saturated long before the pace has halved. With 137 nodes on 32 cores, p99 was 5.5 s, and half
of the slots needed a second ballot, which added more load. What does rise at once is the time of one turn, from 0.8 ms to 4 and more. So the
interval is also at least 260 times what a turn takes beyond a healthy 1.5 ms, and timeouts stretch with that figure. A liar has no say in it.
**This is not good enough.** Timed turn about against `74037a5` at a share of 29%, p99 was 5.12, 4.13 and 4.97 s against 3.73, 2.48 and 2.55: on a full machine, overlap
is *worse* than one slot at a time. A harder brake gave 2.3 s once, but cost healthy machines 0.2 s. We think that the pace swings, so it now quickens slowly. Our
one try at measuring that was spoiled by a starved host: 4.9 s, and two runs that did not finish.

That exposed two more faults. Each node bounded the leaders' advice by its *own* load, so nodes believed different intervals and proposed out
of order. And a close time that had been raised past its parent's was taken for the time at which its proposal came, which ratcheted ledger
time a second ahead of the clocks.

## Votes at once, or by a tick

Both are in the code, as `ticks_per_slot`. With 45 validators on eight cores, p99 was 1.66 s with a turn for every arrival, 1.28 s with 32
ticks between proposals, and 1.68 s with 12 (one run each, on different machines, which differ by up to a factor of two). Where cores are free a
tick costs half its length at each of four steps, about 10 ms in all. We kept 24.

## Leaders by trust, or by place

Both are in the code, as `central_firms_percent`. The floor says that central leaders save 40 ms at p99. One run of each gave 0.97 s against 1.01. Also, a
firm whose links turn slow sees its own distance grow, and gives up its first rounds within seconds. With the central region cut off, the
other firms' p99 was 1.4 to 1.9 s, against about 1.5 with leaders by trust. The cut-off firms' own clients waited 7 to 11 s, against under 4 s in that
earlier run. Much else changed in between, and the cause is not known. Only first rounds go by place, or the loss
of one region would waste every round of every open slot.

## Lost batches

With four top firms losing a fifth of their messages, their lanes were soon left out for withholding, and stayed out for ten seconds after. In the next
phase, with the same firms only late, their clients' p99 was 5 s. A missing batch is first asked of the two nearest firms, after 40 ms, and a lane is now blamed only if that did not bring it.
The two phases went from 1.90 and 4.58 s to 1.44 and 2.35, along with the other changes of that time.

## Bytes

Statements weighed as much as the payments. LZ4 on each message, with the sender's key as the dictionary, halves a statement and is done once for
all links. A stream for each link would do better, but costs its processor time 136 times over.
