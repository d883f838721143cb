# Bug 47: a thin link filled with copies (mended in part)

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

## Still open

- On a busy network the node gains, but was not level within the check's bound. We think that the live votes of seven validators alone are more than 400 kbit/s, so that it
  falls back each time that it accepts them again. That was not measured. In the simulator, at 18 ledgers a second, a validator stayed 25 to 583 ledgers behind for
  150 s. `a_node_on_a_thin_link_gets_level_with_a_busy_network_and_stays_there` is expected to fail.
- Each header travels twice. In seed 37101585 a validator closes 71 ledgers a second, which then need 454 kbit/s. A request for bodies alone would bring that to 293, but is a
  new message. `a_watcher_on_a_thin_link_gains_on_a_lone_validator_that_nearly_fills_it` is expected to fail.
