# Twice what it can take

All runs are `small.toml` with `overload.toml`, on a 32-core machine that others were using hard. Its load average is given for each.
None broke a promise.

## The problem

With the nodes kept to three cores and offered 40,000 a second (load 30 to 80), the network confirmed 8,260. Ledgers came 10 s apart,
and a validator received 496 bytes for each payment of 209. Nodes took on two ledgers' worth or more, so waits passed the clients' 5 s of
patience, clients sent the same payments elsewhere, and ledgers filled with copies. Nothing told a node that it was short of processor.

A client also shuns a silent node for 10 s. So one payment that waits for a second ledger empties a whole lane for three.

## Rations

`replica/src/admission/`. In a rush, the nodes together take on 95% of one ledger, counting the one being
agreed. Each works out its part from what the last ledger took from every lane, so nothing new is sent. Where decided ledgers need over a
second to finish, they divide less, and work their way back up. At first a rush was any ledger that was half full; see below.

Tried, with ledgers of 8 MiB, which hold 13,400 a second, and 25,000 offered:

| | a second | load | |
|---|---|---|---|
| Each may claim whatever nobody used (`2f66f5e`) | 12,405 | 35 to 55 | All claim it at once. Ledgers overflowed, and one that followed held 11,887 of 40,000. |
| Parts that add up to the whole (`b954380`) | 8,932 | 55 to 135 | Ledgers fell as low as 3,940. The guess: shunned lanes left their parts unused, and the rest could grow by only a quarter. |
| And what is unused is shared out again, 0.9 s before the proposal | 8,811 | 40 to 130 | Slots took 1 to 3 s on that machine. |
| And an eighth is held back when the rush begins (`8c1bb8f`) | 12,773 | 55 to 85 | Nine ledgers in a row held 38,124 to 38,551. |

The machine's load differs so much that the rates do not rank these. The last was kept because it alone cannot hand out more than a ledger
while things are steady. With ledgers of 4 MiB, the record shows each of nine firms that asked getting 2,070 to 2,353 places in one
ledger, though the busiest asked ten times as often as the least.

## First results

| limit | best rate | offered | confirmed | p99 afterwards | median validator | load | |
|---|---|---|---|---|---|---|---|
| ledgers of 8 MiB | 12,700 | 25,500 | 12,773 | 3.62 s | 229 MB | 55 to 85 | passes |
| four cores for all 15 nodes | 21,000 | 41,800 | 18,200 | 3.68 s | 274 MB | 55 to 85 | 87%, where 90% is asked; 5.04 s before the rush |
| ledgers of 32 MiB, before the eighth was held back | 51,000 | 100,000 | 43,999 | 4.39 s | 494 MB | 100 to 120 | 86%; the load was 5 s late |
| ledgers of 32 MiB | 51,000 | 102,000 | 30,472 | 25.9 s | 522 MB | 90 to 120 | fails; the load was 29 s late |
| ledgers of 32 MiB, at `e067a1e`, alone on the machine | 51,000 | 102,000 | 49,601 | 3.64 s | 517 MB | its own | passes; the load was 2 s late |

The best rate under a ceiling is 95% of it. On four cores it is the last step of 3,000 at which nothing was refused. At full size the load
itself needs over 12 cores, and when it falls behind, its clients take every node for silent.

"Afterwards" begins 40 s after the rush. Refused clients keep trying, so the overload lasts until their backlog is gone, some 28 s.

## What was wrong with that

Workloads can now expect `min_fair_share` and `max_refused`, and `--cores` keeps the load off the nodes' cores. With all 15 nodes on two
cores, and the machine's load at 40 to 75, the rations above failed both at once.

**Firms starved.** Three got 0.09 to 0.15 of a fair share. One payment that waits 5 s makes every client shun its node for 10, and the lane's
part then dwindles. So in a rush, a client that has waited 4.4 s hears "try later", which is true, and is no silence. The first run with that,
at 4.6 s, raised the least share to 0.82. The wrong guess was that some nodes lagged by whole ledgers. Their logs showed none over 3 s behind: the
late answers were to payments that a copy had got through. But the guess left something useful. A ledger counts as finished when three quarters
of the validators have closed it, so nodes agree on the pace, and a quick machine learns that the network is slow.

**Stalls brought refusals.** `stalls.toml` pauses one validator, one firm, and then all nodes. At 9,600 a second, 33,610 of 482,641 payments
were refused, with a p99 of 5.90 s and a longest wait of 16 s. Now it takes one of these to begin rationing (`gauges.rs`):

- arrivals run 0.9 s ahead of a ceiling, after making up for what a stall held back;
- arrivals are half as many again as usual, and checks fall 1.2 s behind or a ledger needs 1.8 s to finish;
- five ledgers in a row need that long, and it is not getting better.

The same run then refused none, with 5.55 s and 7.5 s. At 11,300 a second, with four busy loops on the two cores for 3 s as well, it refused no
first try, with 6.99 s and 8.4 s. It did refuse 7,108 retries, though no node rationed; most likely at the API's queue, half of which is kept for
first tries. Looser tests failed: a surge of a third, or checks 0.6 s behind, took a brisk start for a rush. In one such run two nodes rationed alone
to its end, since their own refusals kept the rush up. So it now ends once less than a ration is being refused.

**New payments queued behind the backlog.** The backlog is as large as the rush was long, and 88% of the capacity is free for it, so no network
can be rid of it in 10 s: it takes some 25. But it need not hold up anyone else. Clients say which payments they have sent before (`retried`),
and those get the room that first tries leave. The load's timers are unchanged. The price is that a payment refused once waits out the rush, and that
clients which do not say so gain by it. A payment's expiry would tell its age with no help, but would punish whoever asks for a short life.

**The flood of retries takes the processors.** It reaches 100,000 a second beside 12,000 confirmed. In a rush the API's thread now naps 12 ms
when it runs dry, and refused payments are not copied. The naps took it from 34% of the two cores to 28%, in one run each. Holding refusals back, to slow
retries down, was not built: on paper it spares a third of them, and draws out the backlog.

## Results at that point

Fresh seeds, 1.5 million wallets. "From 10 s" is the p99 of payments due 10 to 25 s after the rush, while the backlog is still being
offered. Every payment of every run was confirmed, the last within 62 s.

| limit | offered | confirmed | of the best | least fair share | from 10 s | from 25 s | median validator | load | |
|---|---|---|---|---|---|---|---|---|---|
| ledgers of 8 MiB, seed 201 | 25,500 | 12,933 | 102% | 0.98 | 3.73 s | 3.62 s | 222 MB | 84 | passes |
| 202 | 25,500 | 12,779 | 101% | 0.97 | 3.73 s | 3.63 s | 215 MB | 51 | passes |
| 203 | 25,500 | 12,833 | 101% | 0.97 | 3.79 s | 3.62 s | 217 MB | 122 | passes |
| two cores, seed 101 | 28,050 | 10,639 | 76% | 0.79 | 4.32 s | 3.73 s | 189 MB | 46 | fails: the rate, and 5.16 s before the rush |
| 102 | 28,050 | 12,381 | 88% | 0.75 | 4.70 s | 3.60 s | 197 MB | 35 | fails: the rate |
| 103 | 28,050 | 11,312 | 81% | 0.61 | 4.85 s | 3.72 s | 193 MB | 33 | fails: the rate, and two firms' shares |

With the default 32 MiB, alone on the machine at `caf0d2d`, 102,000 a second offered gave 51,663 and 53,213 confirmed, least shares of 0.95 and 0.96,
3.96 and 3.77 s from 10 s, and 505 and 501 MB. Both passed. The load itself was up to 5.7 s late in the rush.

The best rate is 12,700 under that ceiling. On two cores it is taken as 14,000: the highest step of 1,000 with no refusal and a p99 within 5 s, in
the best of several ramps. Another gave 13,000, and the cores' speed varied with the machine's other work. The runs were `--rate 0.25` with
`max_ledger_bytes = 8388608` and `max_firm_bytes = 3145728` in the charter, and `--cores 2 --rate 0.275`, both with `--wallets 0.05`.

## Short of processors

The runs from here on had six cores to themselves, two for the nodes, with another run on six more. The machine is virtual, and the two cores'
speed still varied from minute to minute: the same signature took 14 to 21 µs. Six ramps in steps of 1,000 gave best rates of under 11,000 (twice),
11,000, 12,000, 13,000 and 14,000. So single runs rank nothing that is within a tenth.

The code above, offered 28,050, confirmed 11,104, and one firm got 0.16 of its share. The two cores were never idle. Checks had 40% of them,
the API 29% and the replica 19%, against 44, 20 and 23 in a ramp that was just beyond its best rate. No function of the API had over 2% or so:
with 15 processes on two cores, the cost is cold caches. Refusing before the id is hashed would have spared about 1%, and an answer must name the id.

**Word of a rush** (`alarm.rs`). The starved firm's node had not seen the rush, since the others' rations ended it for that node. It took on what they
refused, kept its clients waiting, and was shunned. In one ramp a node stayed out for over a minute. Now a node says when it begins, and others
join in once a blocking set has. When each proposal is due it also says how much it has refused, and half of that counts as used, so a lane that was
held up once is not taken for idle. First guesses of the pace ran from 3.2 to 7.6 MB in one run; nodes now take the middle of them, and guess a quarter more.

**The pace** (`pace.rs`). Busy processors carry over what they did not get done, so the change in a ledger's finish says how far it was too large.
But the finish is 300 to 500 ms at any size up to the limit, and 1,500 or more a tenth beyond it. So the pace must creep up to that edge.

**Room that went unused** (`allowance/entry.rs`). Middling firms stayed at 0.76, because retries left room for first tries that would come only after
the lane had shut. A slow node also had too little time between finishing one ledger and the next proposal, so it now lets in 60% of its ration early.

Each row adds to the one before. All were offered 26,010, in one or two runs.

| | confirmed | least fair share | p99 from 10 s | |
|---|---|---|---|---|
| Refusals written by hand, and told from the API's thread; word of a rush | 9,086 | 0.67 | 5.06 s | The API still took 30%. |
| Naps of 40 ms, not 12 | 10,618 | 0.53 | 4.52 s | It took 23%, and with 80 ms hardly less. |
| A pace that may rise by a third, aimed at 1.1 s; refusals reported with each ration | 9,820; 10,708 | 0.07; 0.70 | 4.46; 5.13 s | It swung: a ledger of 55,000 took 4.3 s to finish. Each node knew its own refusals first, and rations came to 1.4 times the pace. |
| By an eighth; refusals reported when a proposal is due | 11,858; 11,928 | 0.76; 0.79 | 5.66; 5.10 s | Once the flood ebbed, the pace overshot. |
| A shorter finish once only a backlog is left; no room kept in vain; no early entry | 10,947 | 0.74 | 3.90 s | The first ledgers were a quarter too small. |
| Half let in early | 11,468 | 0.87 | 3.94 s | |
| A common, higher first guess | 11,905; 11,735; 10,748 | 0.73; 0.84; 0.77 | 3.83 to 4.09 s | Each overshot once, to a finish of 1.7 to 1.9 s. |
| It rises only toward 650 ms, not 950; 60% early | 13,438; 13,187 | 0.98; 0.84 | 3.92; 3.88 s | Kept. |
| One aim for rush and backlog alike, beside those two | 13,062; 11,984 | 0.83; 0.89 | 4.09; 3.94 s | Simpler, and a little worse both times. |

The API now takes 22% in a rush, and checks 45%, which is what they get without one.

**Retries that are not marked** (`node/src/api/payments/habits.rs`). Remembering what was refused was not built: a retry goes to a freshly drawn node,
so after eight tries the smallest has seen only a quarter of them. A payment's expiry does tell its age, and compared within one connection it punishes
neither a short life nor a wrong clock. It is used only in a rush, and only where a connection has never said `retried`. The price: a client that
mixes lives on one connection, and never says, has its shorter-lived payments taken for retries.

## Results

Fresh seeds, and every run made since the last change. "Ramp" is the best rate of a ramp that ran beside it, where there was one. The
workload's floor is 90% of half of what is offered. The p99 from 25 s was 3.63 to 3.75 s in all.

| limit | offered | confirmed | of half the offer | ramp | least fair share | from 10 s | median validator | |
|---|---|---|---|---|---|---|---|---|
| two cores, seed 414 | 28,050 | 12,279 | 88% | 12,000 | 0.92 | 4.17 s | 185 MB | fails: the rate |
| 415 | 28,050 | 13,900 | 99% | | 0.97 | 3.83 s | 203 MB | fails: 5.12 s before the rush |
| 416 | 28,050 | 15,096 | 108% | | 0.89 | 3.81 s | 195 MB | passes |
| 402 | 26,010 | 12,526 | 96% | under 11,000 | 0.82 | 3.93 s | 169 MB | passes |
| 403 | 26,010 | 11,662 | 89.7% | under 11,000 | 0.96 | 3.96 s | 175 MB | fails: the rate |
| 410 | 26,010 | 14,285 | 110% | | 0.86 | 3.98 s | 187 MB | fails: 5.18 s before the rush |
| 410, the earlier code, beside it | 26,010 | 12,775 | 98% | | 0.53 | 4.41 s | 192 MB | fails: five firms' shares |
| two cores, unmarked retries, 411 | 26,010 | 14,716 | 113% | | 0.80 | 3.82 s | 185 MB | passes |
| 412 | 26,010 | 14,320 | 110% | | 0.82 | 3.86 s | 173 MB | passes |
| 418 | 26,010 | 14,507 | 112% | | 0.97 | 3.79 s | 190 MB | passes |
| ledgers of 8 MiB, 406 | 25,500 | 12,891 | 101% | | 0.97 | 3.81 s | 198 MB | passes |
| 407 | 25,500 | 12,846 | 101% | | 0.98 | 3.81 s | 202 MB | passes |
| 417 | 25,500 | 12,866 | 101% | | 0.97 | 3.81 s | 206 MB | passes |
| ledgers of 16 MiB, on 12 cores, 421 | 51,000 | 25,766 | 101% | | 0.96 | 3.81 s | 325 MB | passes |

The two-core runs were `--cores 2` with `--rate 0.275` or `0.255`, and `--unmarked-retries` where it says so. On two cores `stalls.toml` refused nothing, once at 8,200 a second
and twice at 9,600, with p99s of 5.62, 5.64 and 6.18 s; the earlier code, beside it, had 6.24, 5.68 and 5.80. A minute of `peak.toml` refused nothing, with
3.75 s, and 3.94 s on two cores.

With the default 32 MiB, alone on the machine at `68f7fc3`, 102,000 a second offered gave 52,110 with retries marked and 51,596 without. The least shares were 0.95 and 0.96,
the p99 from 10 s was 3.93 and 3.88 s, and the median validator held 488 and 495 MB. Both passed. The load itself was up to 4.1 s late.

## Costs

Refusing used to look an id up in every ledger of the last 160 s. A confirmed payment has spent inputs, so now one bit says that it is new.
What remains on the API's thread is flat: copying 11%, the id's hash 10%, JSON about 10%.

A node that gets over 2,000 payments a second waits 4 ms to check their signatures together. At 4,000 a second, side by side, its API's thread
took 45.6 µs a payment against 52.0. Quieter nodes do not wait, since they would find no company.

## The broken connections

A reply that comes over 5 s after its request was given up counts, in the client's HTTP/2, as the node's error, and the 1,024th ends the
connection with every request on it. `late_replies_to_abandoned_requests_do_not_break_the_connection` showed that, and the client no longer
counts them. It fits the first run, whose load was 57 s late. But it is not proved to be what happened there: three runs of the old code,
starved in different ways, broke no connection.

## Open

- Short of processors, the pace still overshoots now and then. Clients of that ledger then hear "try later" after 4.4 s, and the next is small.
- An overload that creeps up is noticed late, since it takes five dragging ledgers. In several ramps, ledgers came to take many seconds, and in the worst
  the rate fell to a quarter. Some firms then got next to nothing.
- A rush is noticed after a second or so. Short of processors, its first ledger is slow, also for the payments from just before it: their p99 was 4.3 to 5.2 s.
- Clearing fresh huge pages took 6 to 16% of the two cores. It was not looked into.
- A shortage of processors within seconds of a steep rise in traffic is taken for a rush, for 15 s at least.
- While ledgers are rationed, a watcher gets half of what a validator of its firm does, or less.
- No expectation bounds memory. A node remembers every id for 160 s, so minutes on end at 51,000 a second would take some 300 MB more than the first runs did.

This admission has since been replaced: see [`one-rule-for-overload.md`](one-rule-for-overload.md).
