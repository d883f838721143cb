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

## The first wasted turns

Advice takes about twenty ledgers to act, and it was given against one validator at a time. So a firm that began to lie wasted a turn for each of its validators, and often several. On real processes one
lying leader of `small.toml` failed in seven of twenty slots, and in one of them it led both the first round and the second.

We tried four changes in the simulator. Each figure is the mean, over seeds, of the other firms' p99 in the ten seconds after the fault begins: 14 seeds on `small.toml` with one top firm at fault, and 8 on
the 42 validators of `make_network.py` with four.

| p99 in ms | one freezes | one equivocates | one withholds | four freeze | four equivocate | four withhold |
| --- | --- | --- | --- | --- | --- | --- |
| As it was | 868 | 1,381 | 1,185 | 1,782 | 1,897 | 2,350 |
| A round that nobody disputes gets four steps, not two | 903 | 1,390 | 1,175 | 1,627 | 1,983 | 2,401 |
| That, and a validator that has just wasted a round is skipped | 903 | 1,229 | 1,085 | 1,627 | 1,936 | 2,197 |
| Only this: advice names the whole firm | | 1,371 | 1,172 | | 1,930 | 2,260 |
| **Advice names the whole firm, and its rounds are skipped meanwhile** | 868 | **1,125** | **1,038** | 1,782 | **1,825** | **1,777** |

The last three rows also kept one firm from leading both of the first two rounds, which by itself gained about 1%. **That was a mistake, and is gone.** It made later rounds depend on the first
leader, about whom nodes can differ. With two or three firms they then differed in every round, and three drawn runs of 110,000 halted for good.

We had expected most from the patient timer, since real runs showed honest rounds timing out just after a firm froze. It gained in one
column of six, so it was left out. Skipping is the rule that already covers a leader that is down, and it lasts three windows. A node that is mistaken withholds its vote from one round, and at most half of the firms can be skipped.

What remains is the first failure of each faulty firm, which nothing foretells. It costs one timeout and a change of round, about 0.6 s, and faulty firms can lead several rounds in a row.

With four top firms adapting their lies, the slowest slot still takes **4.8 s** (seeds 0 to 3: 3.3, 3.1, 4.8 and 2.0 s), so that aim is missed. In seed 2 the first 0.4 s pass while most nodes have yet to
begin the slot. Each lying round then takes two steps and 0.1 s, and the last round 0.7 s. The step grows from 340 to 450 ms meanwhile, since the other slots must do without the liars' votes. Two
shortcuts were left untried, because they would beat this adversary and not a better one. Ending a round on proof that its leader named two values fails against one that names a value to some nodes and nothing to
the rest. Fixing a slot's step when it begins fails against liars who withhold their votes beforehand.

## Near to the furthest, not to the average

Leaders were the firms with the shortest *mean* round trip to the voters. But the 99th percentile belongs to the clients furthest away, in South America, and a leader in Asia or East Africa is 150 ms from them. A
voter's distance is now the longest round trip that firms report of it, once as many reports are dropped as firms may lie. In the simulator (`congestion networks/meridian.toml --rate 1000`, one seed each):

| | p50 s | p99 s | p99.9 s | cores |
| --- | --- | --- | --- | --- |
| The mean | 0.63 | 0.80 | 0.84 | 0.114 |
| The mean of the further half | 0.64 | 0.79 | 0.84 | 0.108 |
| **The longest** | 0.63 | **0.78** | **0.80** | 0.112 |
| The mean, with twice the turns | 0.62 | 0.80 | 0.89 | 0.124 |
| The mean, with lanes cutting 10 ms later | 0.62 | 0.85 | 0.93 | 0.114 |
| The mean, with a third more slots | 0.61 | 0.77 | 0.82 | 0.138 |
