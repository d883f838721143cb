# Repair by exchange

**The problem.** A node sends each message once. What was lost was asked for only when a slot was six steps and at least 2 s overdue, by a reminder to every peer. A peer counted as unheard only
after it had ignored one, and two relays were then drawn by lot every 2 s. So a needed firm that lost some links cost payments up to 20 s ([bug 111](bugs/bug-111-slow-ledgers-and-failing-firms.md)).
A subscription held for 20 s, in both directions, at every relay that had been asked. Each flaw of that had got a rule of its own: bugs [95](bugs/bug-95-a-relay-passed-on-no-batches.md),
[112](bugs/bug-112-a-relays-reminders-hid-its-requests.md) and [120](bugs/bug-120-a-paused-leader-buried-in-copies.md), and [the relay budget](relaying-for-liars.md).

**The decision.** A node whose slot or batch is one step late sends a summary to two peers, and gets what it lacks. [The argument for progress](../docs/internals/progress.md#repair-by-exchange) has the rules.

## Old and new

All figures are the simulator's, from the example `broken_links`. "Old" is `7f913fb3` with that example added. Clients pay 20 times a second at every node that is up, and the fault lasts 30 s, so no wait can show as longer.
From the third row on, so many firms are down that each other one is needed. On `small.toml`, with the seeds 100 to 119, none of which was used for tuning:

| Fault | Longest wait in the median run, old | New | In the worst run, old | New | Runs over 5 s, old | New | KB that a node sends in a second, old | New |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| None | 0.7 s | 0.7 s | 0.8 s | 0.8 s | 0 | 0 | 93 | 93 |
| Every sync takes 100 ms | 3.0 s | 3.1 s | 5.0 s | 4.5 s | 1 | 0 | 34 | 35 |
| No link is cut | 0.9 s | 0.9 s | 1.1 s | 1.0 s | 0 | 0 | 53 | 50 |
| A needed node silently loses two links | 5.3 s | 1.7 s | 8.8 s | 2.0 s | 18 | 0 | 61 | 53 |
| It loses all its links but one | 12.5 s | 2.5 s | 20.3 s | 6.1 s | 20 | 2 | 46 | 58 |
| Only a drawn tree of links is sure to be left | 16.8 s | 2.8 s | 29.3 s | 25.5 s | 17 | 6 | 54 | 67 |
| Three nodes lose 5% of the packets sent to them | 3.6 s | 3.3 s | 5.5 s | 5.0 s | 2 | 0 | 38 | 38 |
| Three nodes lose 10% of the packets sent to them | 5.4 s | 4.9 s | 12.3 s | 8.4 s | 15 | 9 | 30 | 33 |
| Three nodes lose 20% of the packets sent to them | 16.4 s | 10.5 s | 27.2 s | 24.2 s | 20 | 20 | 24 | 31 |
| Three nodes lose 40% of the packets sent to them | 28.6 s | 25.3 s | 30.3 s | 28.5 s | 20 | 20 | 16 | 31 |
| Three lose 40% of their messages for good | 30.1 s | 12.5 s | 30.3 s | 27.0 s | 20 | 20 | 12 | 38 |

Two changes came after these runs. Proposals are now passed on over any number of hops, since on one drawn chain slots closed but a payment did not get through in two minutes.
And a node fetches the ledgers that a snapshot let it skip only once it is near the tip: which came first had been left to chance.

On `meridian.toml`, with 130 validators, there is one seed of each, from before the last five changes under "What failed":

| Fault | Longest wait, old | New | Messages that a node sends in a second, old | New |
| --- | --- | --- | --- | --- |
| None | 0.81 s | 0.79 s | 2,183 | 2,192 |
| Every sync takes 100 ms | 3.0 s | 3.2 s | 826 | 836 |
| All firms down that can be spared | 0.98 s | 0.98 s | 1,032 | 1,033 |
| And a needed node has one link left | 4.3 s | 2.5 s | 1,103 | 1,150 |

Nothing was run with 400 validators, or on real processes.

## Options

| Option | Outcome |
| --- | --- |
| A partner answers once, and keeps no state | Not built. Behind a lasting cut, each of a slot's four phases would wait for another round trip, and asking more often than that brings everything twice |
| **A summary stands for 3 s, for the authors that it names as unheard** | Kept. It is a short lease, so some state remains. But it goes one way, only its asker gets and pays for copies, and each author soon has one partner |
| A partner passes the asker's words on to those whom it names | Not built. That is how one liar had every node copy its messages to every other. The partner sends a notice instead, and the other end asks if it has the need |
| No message to all peers at all | Not built. Only its link vouches for a pledge, and most old seals are held only by their signers. So a node that returns to missed slots still asks everyone, by a bare summary |

## What failed

The numbers here are from the seeds 0 to 9, or from the one test that is named.

- **Exchanges a whole step apart.** Loss makes slots slow, slow slots make the step long, and repair came ever later. With the step that links and disks alone explain, the median wait at 40% lost messages fell from 28 to 16 s.
- **Treating a peer outside the map as if its summary were bare.** A node that a restart had left out got no certificates, and stayed at ledger 1.
- **One timer for all exchanges.** A liar's notices could then have put off the one for a late slot for ever. This was found by reading.
- **Quick repair alone did not end bug 111.** Routes were there after 1.3 s, but nodes still said `stalled`, since relayed news counted only after 4 s and a window of ledgers. A carrier's notice now shows that the news is fresh.
  By itself that made `…_looks_for_a_relay` worse, from 5.5 to 8.0 s, as the run took another course and showed the next cause.
- **The step did not allow for the second hop,** so five rounds failed in a row. A node that has no slice without relays now doubles its step. That slot then took 2.9 s and not 5.6.
- **Letting a summary lapse.** Copies went on for seconds after the link was back. A partner that is no longer needed is now told so.
- **A dead node's last words made it seem alive** to a node that had just started, which then disagreed about the stand-in for a leader. Relayed words now count as presence only if they are recent.

Exchanges also let firms without a restart's file decide the survivors' slots, without being able to read their bodies. A node with amnesia then advised an override for a closed ledger. It now says that it cannot prove that ledger.

New timing made one seed of `two_lying_leaders_…_within_two_seconds` take 2.5 s. Two liars had led three rounds in a row, since a slot's first leader has a second turn. That is [bug 162](bugs/bug-162-two-liars-lead-three-rounds.md), which is open.

## What went

| Mechanism | Constants |
| --- | --- |
| Reminders to every peer, `Waiting` and `WantCertificates`, and the six steps of patience | `RELAYS_ASKED` |
| Subscriptions in both directions, and their renewal | `SUBSCRIPTION_MS` |
| The relay budget, and the limit for each author | `RELAY_COPIES_PER_SECOND`, `RELAY_BURST_MS`, `MAX_RELAYED_PER_SLOT` |
| Held-back copies | `RELAY_WAIT_MS`, `MAX_RELAY_WAIT_MS` |
| Grants of repeats, their second count for relays, and the surcharge for asking again | `REPEAT_GAP_MS` |
| Sending every statement to everyone in an overdue slot, or behind a relay | |

The code did not shrink: the exchange has about ten constants of its own, and more lines than what it replaces.

## What is left

- **Bug 111, with one slot at a time.** A needed firm with a single link makes each slot take 1.1 s, and a failed round or two can then pass 5 s. That test is still expected to fail. The one with overlapping slots passes.
- **Chains.** Each hop is found by rotation, and the step allows for only two. The oracle's bound grows with the path for that reason.
- **Packet loss ([bug 148](bugs/bug-148-sudden-delay.md)).** The simulator now models TCP's doubling timeout, though not its congestion window. Every path into a lossy node is lossy, so no routing ends this.
- **Bugs [47](bugs/bug-47-a-thin-link-filled-with-copies.md) and [83](bugs/bug-83-a-cut-was-found-late.md)** are as they were, and their tests are still expected to fail. They and packet loss are now [stated requirements](../docs/operating/machines.md#what-a-validator-cannot-do-without).
- **Copies count toward the asker's rate limit** at its partner, so a node with one link among 130 busy validators may get too few to vote in time.
- **Evidence is rarer.** It needs both of a liar's stories at one node, and fewer copies now travel.
