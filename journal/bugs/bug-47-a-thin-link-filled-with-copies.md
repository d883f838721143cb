# Bug 47: a thin link filled with copies

## How it showed

A node behind 400 kbit/s never caught up. On an idle network it lacked 0.8 MB, was sent 3.8 MB in 76 s, and was further behind than at first.

## The cause

Timeouts assumed 4 MiB a second, and a request cannot be cancelled. Each reply that was given up stayed on the link, and made the next one late.
A late reply of ledgers was thrown away if nothing later was being asked for. With one peer only one request was open.

## The mend

The links tell the replica when a reply has been arriving for 250 ms (`Input::HistoryArriving`). They count bytes below TLS, and the simulator's pipes do the same.
`recovery/downlink.rs` then lets the waits for headers, ledgers, repairs and snapshots go on while bytes come. Since a liar can drip its reply, one late request
is still asked of another peer, after 1.5, 6, 24 s and so on, and a timely answer takes that back. Once such a test has been needed, the link counts as thin:
requests name 8 ledgers, a peer may have 8 open, and a node that is far behind sends no reminders while it waits for headers.

## A bug that this mend caused

A liar can fail a test on purpose, and a firm has up to eight nodes. When its dripping nodes were drawn one after another, a node waited 2, 6, 24, 96, 384 and then 1,536 s
for headers, where it had waited 2 s for each before. Now the wait grows beyond 24 s only once the late peers are of more firms than the safety margin, or hold a quorum, or
there is nobody else to ask. Until then each firm counts once. `liars_cannot_pass_for_a_thin_link` showed those waits, and passes.

## The tests

`a_thin_link_still_gets_a_watcher_level` and `slow_replies_are_reported`. Without the links' reports, the node with many peers gets no ledger in a minute.
With eight real processes behind a proxy, one run each:

| Link and load | Lacked | Sent | Outcome |
| --- | --- | --- | --- |
| 400 kbit/s, idle, a validator | 0.34 MB | 0.63 MB | Level in 15 s |
| 400 kbit/s, idle, a watcher | 0.36 MB | 0.88 MB | Level in 21 s |
| 10 Mbit/s, idle | 34 MB | 45 MB | Level in 38 s. Before, 30 MB took 74 s and 93 MB |
| 400 kbit/s, 10 ledgers a second, two runs | 0.2 MB | 2.1 MB | From about 250 behind to 47 and 49, in 45 s |
| 400 kbit/s, 25 ledgers a second, two runs | 0.3 MB | 2.9 and 3.5 MB | From about 350 behind to 49 and 104, in 64 and 75 s |

## What it cost

Each node of one lying firm can hold a request for 6 s by dripping, and each of several firms for 24 s, where each had 1.5. One that keeps dripping keeps requests short, at
192 ledgers in flight. No format changed.

## What failed

Two open requests of 48 ledgers left seed 36539149 about 130 behind for good. Counting only slow replies as progress left a real watcher 1,060 behind at 20 ledgers
a second, since short replies are never slow, and the answers to its reminders took the link from its headers.

## What was left, and its mend

**Each header travelled twice.** In seed 37101585 a lone validator closes about 60 ledgers a second, which took 454 kbit/s of its watcher's 400. A node whose replies have lately been slow now
asks for `Bodies`, which are ledgers without their headers, and for a `HeaderRun`, in which each header has only what differs from its parent. On a thin link a request names 16 ledgers, and a peer may have 14 open.
`a_watcher_on_a_thin_link_gains_on_a_lone_validator_that_nearly_fills_it` failed before, and passes.

**The votes alone were more than the link.** At 18 ledgers a second, a validator behind 400 kbit/s got through the live messages of only 8. So it fell back each time that it got level.
Now, after one such relapse, it *trails* (`recovery/catch_up/trailing.rs`): it goes on declining live messages, and fetches each few ledgers as soon as they are sealed. It asks for their bodies while it waits for the seals,
but only of the headers' sender, whom alone a false header could get blamed. It tells nobody of its tip, so that it gets no turns as a leader. Nothing changes in what proves a ledger.
In four simulated runs of two minutes it was then at most 16 ledgers behind, and mostly 5 to 13. `a_node_on_a_thin_link_gets_level_with_a_busy_network_and_stays_there` failed before, and passes.

**A node that was level when its link got thin never noticed.** Its peers' tips came as late as their votes, so it seemed to keep up, and was 940 ledgers behind after 90 s. Now it also trails if its pings to a blocking set
take 5 s longer than they can, and the ledgers' times show that the network was three windows ahead 5 s ago. In two runs it was 500 behind at worst, and level 50 s after its link got thin.
`a_validator_that_trails_votes_again_once_its_link_is_wide` and `a_validator_that_trails_votes_again_as_soon_as_the_network_needs_it` begin that way, and failed without this.

### What that cost

There are two new requests, each with its reply. A node that trails does not vote. If the network comes to need it, that takes it up to 1.5 s to notice. Once its link is wide again, it votes within about 6 s.

### What failed

- Bodies without headers were not enough for that seed. The node fetches headers and bodies in turn, and the headers alone took half of its time.
- Asking each peer only for its own seal, while trailing, set off lockstep as soon as a blocking set had answered. Its reminders filled the link again, so a node that trails does not enter it.
- One quick probe ended a spell of trailing on a link that was still thin, so it takes three in a row.
- Fetching the bodies only after the seals left the node up to 18 ledgers behind, which is a whole second.

### What an attack on trailing found

- **A node that had only just noticed its backlog could halt the network for 10 s.** It declined live messages for that long, and only a node that already trailed stopped when the network stood still.
  Now both do. `so_does_one_that_has_only_just_noticed_its_backlog` failed before, and passes. Ending that only until the next ledger closed was not enough: it then declined again, and the network stalled for 5.4 s.
- **A busy machine on a wide link stopped voting.** It has a backlog too, so it trailed, and 50 ms of delay then failed every probe, for up to ten minutes. Now a backlog leads to trailing only if some reply was slow to arrive as well.
  `a_validator_that_was_only_short_of_cores_does_not_trail` failed before, with 8 statements in 100 ledgers, and passes. A busy machine that also gets slow replies can still trail for that long, unless the network needs it.
- **A node that was needed waited 1.5 s more after it had caught up with a network that had long stood still.** That made 5.1 s in one run. The wait now counts from when it first heard of that ledger. In six seeds the stall was 2.1 to 4.2 s.
- **With real processes, trailing ended before the backlog had drained,** since no history got through for 3 s. Ledgers that close by that backlog now count as progress. No test in CI shows this.
- **An honest peer could be passed over for 30 s,** if its late answer did not fit a liar's unproved headers. `nobody_is_blamed_for_a_late_answer_that_does_not_fit_anothers_unproved_headers` failed before, and passes.
- **A `HeaderRun` that nobody had asked for was unpacked,** at 2,047 hashes for 100 KB, free of charge and on the thread that votes. It is now dropped first. This was found by reading, and has no test.
  At first that also dropped the headers by which a run grows, which `it_does_so_over_a_thin_link_too` caught.

In the simulator, shortages of bandwidth or cores at all seven validators, or of bandwidth at three, left all of them voting.

## The last two cases, and their mend

### Behind 400 kbit/s, real processes did not get level under load

With 20 payments a second, the ledgers took two fifths of the link, and a watcher and a validator were 348 and 424 ledgers behind when the outside check's time was up. A log of every message showed where the rest of the link went.

- **Relays ignored `FarBehind`.** A node that had just started asked for relays, since its full link made peers seem silent. Votes and seals were then relayed to it whatever it declined, and took a third of the link for over a minute. Now nothing live is relayed to a node that declines it.
- **It declined too late, and not to all.** It waited 2 s, and told only those who seemed far ahead, which a peer does not if its messages are queued. While history is slow, it now tells all at once.
- **Its reminders filled the link.** They were held back only once a request had timed out. Now one slow reply is enough, and a failed poll asks for no relays then either.
- **Requests timed out behind each other.** It had 24 open, which is 7 s of the link, and each quick reply took its patience back. The node now measures the rate of history. Below 1.2 Mbit/s it asks for 0.8 s's worth at a time, and waits at least 6 s while bytes come.
- **It had to fall back once before it trailed.** Now it trails as soon as it is level, if that rate was less than the votes need.

With eight real processes, a watcher and a validator then got level in all eight runs (four seeds), after 39 to 63 s of the 79 to 109 allowed. Before, neither did in the run that was repeated.
Those runs came before the node declined to all, counted quick replies, and noticed a backlog sooner. After that, on overfull cores, the scenario broke off six times before the link was thinned, since it
measured more ledgers than it allows. With that condition taken out, both nodes got level in one more run each, after 52 and 65 s.

`a_validator_gets_level_though_the_ledgers_take_over_a_third_of_400_kbit_s`, `a_watcher_does_so_too` and `so_does_one_whose_links_come_up_one_after_another` stage this in the simulator. The last failed until the node declined to all, and counted quick replies in its rate.
The same staging at 22 ledgers a second had left the old programs 40 to 420 behind after 70 s, in three seeds. The simulator's nodes asked for no relays there, so `nothing_live_is_relayed_to_a_subscriber_that_has_declined_it` tests that alone.

### Any link of 1.2 Mbit/s passed for wide enough

Among 16 validators at 1.6 Mbit/s, a node stopped trailing and fell up to 194 ledgers behind, again and again. Now it works out what the votes need, from the pace, the validators near it and the payments (`recovery/catch_up/probe.rs`).
A probe grows from 16 headers to what that rate brings in 30 ms. A ping goes with it, since a round trip that was measured on a full link made any probe seem quick.
A large probe can fail on a wide link, for TCP's slow start. So at first no more than 3.6 Mbit/s is asked for, and more only after a relapse has shown that to be too little.
`so_does_one_on_a_wider_link_among_more_validators` was expected to fail, and passes. `so_does_one_that_trails_among_more_validators` shows that it votes again.

A backlog is also noticed sooner: after one window of ledgers and not three, and by a pong that is overdue as well as by one that was late.

### What that cost

- A node can trail on a link that would just have carried the votes. With a first setting that asked for a fifth more, one seed of four did so for a minute, on a link with half as much again as the votes need.
- A liar that drips its replies to a node which is catching up can make it trail, until three other peers have answered a probe, or the network needs it. It can also hold that node to three open requests, until other replies have raised the rate.
- Probes over 3.6 Mbit/s were not tried on real TCP over long links. If they fail there, a node that has trailed twice in ten minutes stays out of the votes for ten more, unless the network needs it.
- No format changed.

### What failed

- In one seed, a network that came to need a trailing node stood still for 5.01 s. The last ledgers took long to prove, and the node's 1.5 s of patience began only then. It now also stops once no peer's tip has moved for that long. In four seeds the stall was 3.0 to 4.0 s.
- Asking for fewer bodies at once, by itself, slowed the catching up. The quick replies took all patience back, so that each run of headers came twice.
- A rate that counted only the time of slow replies came out too high, since short replies that follow each other are never slow.

## What remained slow

A node whose link shrinks while it is level must read all that its peers had queued before it noticed. At 400 kbit/s, it was level after 34 s among 7 validators, where it took 50. Among 16, the votes are five times the link:
in two seeds it was up to 1,770 ledgers behind, and gained about 25 a second from the 115th second on. Ending its connections would drop that queue, which [came later](#relays-and-backlogs-and-their-mend).

## What an attack on that mend left open

All of this is from the simulator, with seven busy validators of which one is behind 400 kbit/s. Each case got a test that was expected to fail. The next section has the mends.

| Case | What happened | Promise | Test |
| --- | --- | --- | --- |
| It also reaches only some of its peers directly | With two of six peers, it was 697 and 749 ledgers behind after a minute, and losing ground. With three, it got level in one of four runs. When it was needed after one of the others, no ledger closed in 30 s | A returning node catches up on any link that can carry the ledgers | `a_node_behind_relays_gets_level_on_a_thin_link_too` |
| It is needed 15 s after its link shrank, and the link stays thin | The network stalled for 19 to 23 s, in four seeds | No gap of over 5 s between ledgers | `so_does_one_whose_thin_link_still_holds_that_backlog` |
| Another firm depends on it, and after a minute all come to need it | The stall was over 5 s in six of eleven runs on three graphs, and at most 6.7 s. Where no firm depends on it, one seed of six had a stall of 5.8 s | The same | `so_does_one_on_which_another_firm_depends` |

A node declines live messages only once a blocking set of its own peers is far ahead, which two of six are not. That explains the first case with two peers, and the case with three was not traced.
On a wide link a node behind relays gets level within 5 s, though it is no longer relayed what it declines (`a_node_behind_relays_gets_level_on_a_wide_link`).
The second case has the cause that is described above, so ending the node's connections might mend both.

## Relays and backlogs, and their mend

### A node behind relays

- **Two peers could not convince it.** On a slow link it now also believes all the peers that it has heard in the last 10 s, if they agree (`View::can_believe`). One honest peer that is level prevents that, and if all are liars they can cut it off anyway.
- **With three peers, it did not begin to trail.** Its replay had made it seem short of processor time, and it counted only the votes of linked validators. So it asked for relays, and two of them each sent it everything. A node that hears no slice directly
  now goes by the rate of history even when busy, and counts every near validator.
- **Each reminder cost seconds of its link,** since a relay answers with the seals and statements of a whole window. The seals that would have proved its headers waited behind those. While history needs its link, its first four reminders in a slot now ask for no relays.
  Later ones do, since a liar can keep history slow. A failed poll asks for none while it trails.

### A backlog

A node whose votes are 2.5 s late, by the ledgers' times and by its pings to peers that it can believe, now ends the links on which they queue (`Effect::Relink`). It must also be losing ground, which a node that was only frozen is not, and have processor time to spare.
It does so at most once in 30 s, and declines live messages on each new link at once. Behind relays only the relays' links are backed up, so there the other peers count if they are far ahead.

| At 400 kbit/s, among 7 busy validators | Before | After |
| --- | --- | --- |
| It returns after 15 s, and reaches two peers | 670 to 760 ledgers behind after a minute, in three seeds | Level within 12 s, in six |
| It is then needed | No ledger for 14 s | Stalls of 2.4 to 3.7 s |
| It reaches two peers, and is level when its link shrinks | 730 to 760 behind after a minute | Level within 16 s, in six seeds |
| It is needed 15 s after its link shrank | Stalls of 19 to 23 s | 2.1 to 3.8 s, in 15 runs |
| Its link shrinks, among 16 validators | Level after about three minutes | After 20 s, in one run |
| Its link shrinks, among real processes, with `tc` | Level after 24 s, and 288 behind at worst | After 16 s, and 189, in one run each |

`a_node_behind_relays_gets_level_on_a_thin_link_too` and `so_does_one_whose_thin_link_still_holds_that_backlog` were expected to fail, and pass. `so_does_one_that_reaches_half_of_its_peers_under_load` and
`so_does_one_behind_relays_that_was_level_when_its_link_shrank` stage runs that failed before. `liars_cannot_pass_for_a_thin_link` shows what liars cannot do, and `a_node_that_was_frozen_keeps_its_links` is the control.

### What that cost

Each ended link takes three new handshakes, which the simulator does not charge to the link. That was tried on real links only among seven nodes. A node whose link is too thin for a few seconds stops voting sooner than it did. No format changed.

### What failed

With the old 5 s before it noticed, a node that was needed 15 s after its link shrank still stalled the network for up to 7 s. The 2.5 s were also tried on the firm that depends on a thin one, and changed nothing there.

### What is still open

| Case | What happens | Test, expected to fail |
| --- | --- | --- |
| It is needed 4 to 12 s after its link shrank | The stall was over 5 s in 17 of 30 runs, and at most 9.5 s. It has yet to notice its backlog, or must first prove the last ledgers of a network that stands still. To notice much sooner, it would have to end its links at any passing delay | `so_does_one_that_has_yet_to_notice_its_backlog` |
| Another firm depends on it | The stall was over 5 s in 5 of 15 seeds, and in 4 before, and at most 8 s. The network slows to the pace of its link, so it keeps voting with about 3 s of backlog that does not grow. It must read that first, and then a round may fail | `so_does_one_on_which_another_firm_depends` |

Where it already trailed behind relays, one run of about 50 had a stall of 5.3 s. A node that counts as short of processor time keeps its links, and with them the old backlog. That is the likely reason why it ended none in a real run on shared cores, which was level after 30 s.

### What an attack on that mend found

It found no halt. All runs were in the simulator, each with the mend and with it switched off.

- **A liar that claims a far tip and drips its replies.** Its victim was needed, among seven validators. It had heard only the liar for a while, or had one honest peer, or was cut off one way, or had just returned.
  In 70 runs with a true clock the longest stall was 7.4 s, and without the mend 10 s. But a victim that had heard only the liar for 12 s or more was slower to come back: up to 5.6 s behind one relay, where it took 3.6.
  Where four peers could not reach it, the network closed a sixth fewer ledgers.
- **A clock that is 3 s ahead, on a node whose messages do not reach four peers.** Its unanswered pings pass for a backlog, and it ended links in two of seven runs. In one the network stalled for 8 s, and without the mend for 4.2. The longest stall without it was 6 s.
- **A shortage of bandwidth at all nodes, or at four of ten.** No node ended a link in 21 runs, which came out the same without the mend. So these did not make bug 80 worse.

With only three of ten short, those three ended their links. As many payments closed, but in three of seven runs some were late until 3.8 to 5.7 s after the shortage, and without the mend never beyond 2.7 s.
A node whose only peer is a watcher was considered only by reading.

### A bug that this mend caused

**A node that trailed behind relays refused every payment.** The outside check's `thin_and_relayed` found it. A validator behind 400 kbit/s, without links to two peers that could block it, got level, and then answered `stalled` for 30 s and more.
Before the mend it had confirmed a payment within 3 s.

Its polls fail, so it counts as cut off until it hears a slice through relays, or sees a batch of its own in a ledger. A failed poll used to ask for relays and send an empty batch. The mend left out both while the node declines live messages,
though only the relays load its link. So nothing could end the cut. Now it sends the empty batch, and still asks for no relays.

`a_node_that_trails_behind_relays_confirms_payments_until_it_is_cut_off` failed before, and passes. It also shows that such a node says `stalled` within 3 s when it is really cut off, or only unheard.
With real processes, the node confirmed its first payment 0.3 to 3.3 s after it got level, in six runs. That shows little, since four runs without this change held too, at 0.2 to 2.6 s.
The failures had come on a machine that was about three times as busy. So only the simulator shows that the change is what mends it.

That costs one empty batch for each failed poll. Like any node behind relays, it still refuses payments from its first failed poll until such a batch has got through. In four simulated runs that took 3 to 4 s.
