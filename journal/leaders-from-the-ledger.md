# Leaders follow from the ledger

## The problem

Each node used to choose leaders from what validators said of themselves and what it had seen. A lying leader could then escape every
penalty and get honest ones blamed: among four firms it wasted 403 turns in 840 ledgers. Now each proposer states whom it would pass
over, and all nodes take the majority of that advice from the same recent ledgers.

## The two ways compared

Both were run in the simulator, the earlier at `d977a65` with the same example added. The figures are the 99th percentile of the waits at
the *other* firms, from the moment of the fault, over that of a run without it. A liar lies from the start, twelve seconds earlier.
The ballots and the pacing changed too, so this compares two whole nodes and not the choice of leaders alone. Each figure rests on one
seed for each firm, and on at most a thousand payments, so one slow slot can decide it.

    cargo run --release -p trellis-sim --example one_faulty_firm -- networks/small.toml --firms 3 --seconds 20
    cargo run --release -p trellis-sim --example one_faulty_firm -- networks/meridian.toml --firms 1 --seconds 12 --only Crash,Freez,Adapt,180,Withh

| One top firm | `small.toml`, worst of three: before | now | `meridian.toml`: before | now |
| --- | --- | --- | --- | --- |
| is honest | 707 to 726 ms | 677 to 723 ms | 861 ms | 796 ms |
| crashes | 1.27 | **2.08** | 1.03 | 1.04 |
| freezes | 1.50 | 1.40 | 1.31 | 1.04 |
| adapts its lies | 1.22 | 1.17 | 1.03 | 1.01 |
| proposes 60 or 120 ms late | 1.17 | 1.17 | | |
| proposes 180 ms late | 1.50 | 1.16 | 1.16 | 1.00 |
| proposes 240 ms late | 1.74 | 1.23 | | |
| equivocates | 1.17 | 1.11 | | |
| floods | 1.64 | 1.14 | | |
| withholds batches | 1.53 | **1.70** | 1.61 | **1.71** |
| scrambles its messages | not run | **1.68** | | |
| tells the worst of the other lies | 1.23, of three | 1.37, of fourteen | | |

The aim is at most 1.5 for any one liar, and two lies missed it until [a second attack](#a-second-attack). A withheld batch slows the rounds of *honest* leaders, so no choice of
leaders helps against it. The scrambler's figure and the crash's each come from one firm of the three, and have not been explained.
False advice and false distances are not in this table. `one_liar_cannot_choose_who_leads` bounds what they can do.

With four top firms of `meridian.toml` adapting their lies, the slowest slot went from 7.4 s to **4.9 s**, and the aim is 4 s. That is
over seeds 0 to 3 of `adaptive_liars`, so a longer campaign may find worse. The worst case is a slot whose first four leaders all lie,
and each of them can spend two steps and a change of round. Where the liars were drawn, the slowest slot took 3.2 s.

## What went wrong on the way

The first form blamed a leader for any slot that was slow. Under a light load a leader is often still resting when its slot falls due
elsewhere, so honest leaders were blamed for about one slot in forty. At most half of the voters are passed over, those with the newest
penalties, so these crowded the liar out. It wasted 65 turns in 1,198 ledgers. Excusing empty ledgers brought that to 18, with every
honest leader still blamed. Now a leader answers only for a late nomination, and only while batches were waiting. No honest leader is
blamed in that scenario. The price is that a leader can be late without a penalty in a network that is nearly idle.

## A second attack

A second reader who had not written the code found no fork, wrong answer, halt or panic, but eight ways in which one firm could slow the others. Each has a scenario
that failed first. Most have four firms that are 40 ms apart, where the calm p99 is about 300 ms.

| The liar | Before | The cause, and the mend |
| --- | --- | --- |
| sends one firm an outline with a batch that does not exist | p99 of 2,112 ms, now 424 | The firm asked four times for that batch before it asked for the proposal. A peer that sees the outline to be false now answers with the proposal. |
| sends its batches to one leader alone | 754 ms, now 436 | That leader's rounds timed out while the others fetched. They now ask sooner, and a node that has voted waits out both steps. |
| tells one firm nothing, and holds back the vote that the rest then need | 532 ms, now 333 | A leader was blamed only for a late nomination or a bad lane, and could hide each new trick from enough nodes. It now answers for any slow slot, unless another firm's batches were late or the overlapping slots were slow too. |
| proposes early | 623 ledgers for 354, now 428 for 358 | Its head start was left out of the slot's latency, and the pace follows the quickest slot. |
| claims to lag, and needs a firm that is dead | one ledger a second | The dead firm counted as a second laggard. It must now be heard from, directly or by a relay. |
| runs eight validators, and wastes their turns | 43 of 200 first rounds, now none | At most half of the *validators* were passed over. Now it is half of the firms. |
| runs eight validators, and answers pings late | a first round of 653 ms | The step went by the median validator, and now goes by the median firm. |
| runs eight validators | up to seven later rounds in a row | The later rounds began in the middle of the draw, and so came to second validators before some firms. |

Dropping the unseen laggard altogether failed `a_node_keeps_up_through_a_relay_that_needs_it`, and so did counting it only once a relay was in place: by then it was 600 ledgers behind.
A leader that gives false hashes for batches which an earlier slot will take gains nothing, since it misses its turn and is passed over.

The worst p99 over the seven top firms of `small.toml` (`--firms 7 --seconds 20`), and for the first of `meridian.toml`:

| One top firm | `small.toml`: before | now | `meridian.toml`: now |
| --- | --- | --- | --- |
| withholds batches | **2.15** | 1.24 | 1.05 |
| forks its lane | **1.63** | 1.11 | 1.17 |
| scrambles its messages | 1.42 | 1.21 | 1.02 |
| tells the worst of the other lies, or leads late | 1.21 | 1.19 | |
| crashes | 1.25 | 1.19 | |
| freezes | 1.26 | 1.36 | |

A lying leader's first wasted turns still cost those who wait behind them about twice the calm p99. The figures above begin twelve seconds after the first lie, and so leave most of those out.
