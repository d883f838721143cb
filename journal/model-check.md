# The exhaustive check of the ballot protocol

`crates/scp/src/balloting/model_check` runs the shipped ballot rules under stateright.

## The model

There are two values and one liar. In one step, one honest node is rebuilt from what it would keep across a restart, and
either leaves its counter, whether or not a timer is due; or follows a leader to any ballot; or runs the rules, with leaders or
without and in any round, on:

- for each honest peer, nothing, or one of that peer's last *window* statements;
- from the liar, nothing, or any sane statement with counters up to *counters* (and infinite ones, if *infinity*);
- either value from nomination, or none; and both bodies, or neither.

Nodes remember nothing that they heard, so loss, reordering, equivocation and a restart at any point are all included.
Nodes time out up to *counters*. They can get further by following others: to the ceiling of 1,000, or to infinity.

Checked in every state:

1. No two nodes externalize different values.
2. Intact nodes never accept commit for different values.
3. Intact nodes can finish: with the liar silent and nomination agreed on either value, exchanging statements and letting
   timers fire makes all of them externalize. That is tried without rounds, and in rounds whose leaders say nothing.
4. Every statement is sane, sorts after its sender's last, and does not contradict it.
5. A round with an honest leader decides. All enter the next round or the one after, each in turn leads it with either value, and
   the liar completes any one ballot for any one node at any of the round's first five message delays. A leader that has confirmed nothing
   while others are locked is the exception in [`safety.md`](../docs/safety.md): its round need only end with every node having confirmed something.

Each value must also be decided by everyone in some state.

## What was covered

The table is from before the early commit vote, which has [its own runs](four-delays.md#the-model-check).
Every run in the table went through its whole state space and found nothing. Most times are from a busy machine.
Only the rows in CI have been run since [leader rotation](leader-rotation.md), and together they take 30 to 50 s.

| Graph | Counters | Window | Infinity | States | Time | In CI |
| --- | --- | --- | --- | --- | --- | --- |
| Three of four | 1 | 2 | no | 10,949 | under 50 s | yes |
| | 1 | 1 | yes | 6,355 | under 50 s | yes |
| | 1 | 4 | no | 1,316,523 | 21 s | |
| | 1 | 2 | yes | 1,164,329 | 58 s | |
| | 2 | 1 | no | 59,697 | 66 s | |
| Lopsided pair: one node forms a quorum with the liar | 2 | 1 | no | 2,739 | under 50 s | yes |
| | 1 | all | yes | 129,787 | 1 s | |
| | 2 | 3 | no | 723,909 | 5 s | |
| | 2 | 2 | yes | 198,330 | 16 s | |
| | 3 | 1 | no | 25,293 | 93 s | |
| Befouled pair: three of three (claims 1 and 4 only) | 1 | 2 | no | 26,678 | under 50 s | yes |
| | 1 | 1 | yes | 27,105 | 16 s | |
| | 2 | 1 | no | 35,399 | 24 s | |
| | 1 | all | no | 26,620,550 | 96 s | |

To repeat a row: `SCP_MODEL=2,1,false cargo test --release -p trellis-scp --lib three_of_four_withstand -- --nocapture`.
A window of 99 means all. Where the honest nodes are interchangeable, states that differ only in who is who count once.

**Not covered:** nomination, the requests that keep rounds in step, more than one lie within claim 5's round, a third value, a second liar, nested quorum sets, holding one body but not the other, and
anything beyond the bounds above. Three of four with 2 counters and a window of 2 did not finish in ten minutes. The
random networks in `crates/scp/tests/network` sample all of those.

## Can it see a fault?

The control, two of three, has quorums that share only the liar. It must fork, and does. The rules were also broken by
hand, one at a time:

| Change | Result |
| --- | --- |
| Externalize on a blocking set | Fork, in 3 steps |
| A new counter ignores the ballot confirmed as prepared | Claims 2 and 3 fail |
| Confirm as prepared on a blocking set | Claim 3 fails |
| Drop the high counter when a lower rival is confirmed (a real bug, once) | Claim 4 fails |
| A CONFIRM votes only from its commit counter up, as published | Claim 3 fails, but only with infinity |
| Cast commit votes for a round that we have left | Claim 5 fails |
| The leader never waits | Claim 5 fails |
| A value confirmed as prepared outranks the leader's, as it once did | Claim 5 fails |
| Follow a leader in spite of a lock | Claim 2 fails |
| Vote to commit below our own ballot | **Not seen** in CI's runs without infinity, nor on three of four with 2 counters |
| Never withdraw a commit vote | **Not seen** in CI's runs without infinity; the run with 2 counters was cut short |

The last two probably need a third counter to do harm. Scenario tests catch both.

One alarm was the model's own fault: its recovery let only 100 ms pass, so the ceiling on counters never rose, and a node
at counter 1,000 could not time out. Its exchanges are now a second apart.
