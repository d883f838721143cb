# Bug 103: after a blackout, new payments waited behind its backlog

**Mended.** At full size it [passed both runs on a quiet machine](#on-a-quiet-machine), and one of three on a machine that other work had filled.

**How it showed.** All 137 nodes of `meridian.toml` lost power for 25 s at 6,000 payments a second (`workloads/peak-blackout.toml`). The payments that fell due
from 8 to 23 s after the start had a p99 of 27 s, and those of the next 20 s one of 6.3 s. The machine can confirm about 11,500 a second.

**The cause.** Some 200,000 clients tried again within 5 s, and nodes took them all on before any queue could show it. That was a true overload, unlike
[bug 77](bug-77-a-start-passed-for-an-overload.md). A node keeps its own quota for new payments first, but quotas are equal among firms. So the busiest firms refused new payments, while the others filled the ledgers with old ones.

**The fix.** After a stall of over 12 s, retries have a quota of their own, which starts small and grows only while checks keep up (`admission/backlog.rs`).

**The test.** `new_payments_do_not_wait_for_the_backlog_of_a_blackout_on_machines_that_have_little_room`. The p99 of its first ten seconds was 20.4 s without the fix, and 2.0 s with it.

**The cost.** The backlog itself goes a few seconds later, even on machines that have room for it: that test had 18,800 payments waiting after 18 s, where it had 11,400. A node that takes
1,400 retries a second among 130 validators needs about 7 s to get there. No format changed.

**What an attack on the fix found.** Four ways in which the quota kept retries waiting for no good reason. Each has a test in `a_backlog_starves_no_retry.rs`, which failed before.

| What happened | The mend |
| --- | --- |
| The quota grew only in a sample with a refusal. A gateway retries once a second, so for it the quota grew by 15% a second, and did not double. The backlog in the test took 20 s, and now takes at most 10 | It grows for 2.5 s after a refusal |
| To a node whose clock was over 12 s ahead, every ledger looked old. It kept retries at the least quota for good, which is 2 KB a second among 130 validators | The ledger must look old by half of the validators' clocks too |
| A firm that flooded after a stall kept checks waiting, and so everyone's retries at the least quota, until they expired | The quota ends after 10 s of that, and the shares by firm take over |
| Handoffs from other firms counted as retries, and were dropped without a word | They do not count against this quota |

A node that has been away for over 12 s still takes that for a stall, and starts with the small quota. These mends were not run at full size.

**What failed next.** At full size the first form gave 10.5 s and then 17.7 s. A queue shows a second late, so the doubling overshot into a true overload. The quota now grows gently on a
busy node of a heavily loaded network. Doing so on every node failed bug 77's test, whose machines have room. The simulator's test also came to fail beside other mends, for two reasons. The first quota alone was all that its machines had to spare, so the least is now a quarter of it.
And nodes still reported an overload from what they checked before they served, which no longer counts. We tried 16 settings of the quota on that test's one seed. Those that kept checks under 350 ms, or cut by a fifth, left
some of the backlog after 44 s. Two of the eight that counted the early checks had a p99 over 9 s, and none of the others one over 2.5 s.

**What was set aside.** Giving new payments precedence over retries across firms in every overload. Clients say which is which, so a firm's fair share would rest on the word of the other firms' clients.

At `eb416b00`, one run at full size then gave 3.6 and 2.4 s.

**What that left.** The settings fitted the seed that they were chosen on. Of the test's seeds 1 to 18, six failed (2, 7, 13, 15, 17 and 18), with a p99 of 9.2 to 14.3 s in the first ten seconds.

**An attempt that was undone.** In a trace of seed 2, the quotas of nodes with short queues drifted up, the others' queues passed for an overload, and the busiest firms then refused new payments. So we had the quota shrink at every node
during an overload. Five of those six seeds then had a p99 under 2 s, and seed 18 one of 19 s. But some of the backlog still waited after 44 s, which failed the test. And a reader found that a firm which floods could again keep retries
out until they expire, at any node whose own checks keep up.

## The last mend

**The cause.** The quota was there to keep the backlog from becoming an overload, and everything hung on its never failing to. But checks wait up to 500 ms to make a group, so the quota's target of 450 ms lay within the noise,
and an overload begins at 1 s. In traces of three failing seeds, every new payment that was refused was refused by its firm's share, nearly all at the busiest firm, while queues were mostly under a second.
Each became a retry, and waited behind the backlog. A lower target made overloads rarer, but left processors idle, so that the backlog took 41 s of the 44 that the test allows.

**The fix** makes such an overload harmless.

- While the backlog's quota lasts, new payments are not held to their firm's share, and leave no debt in it. They still count against it, so the retries make the room.
- That ends while the overload is severe, with a queue of 1.8 s at a blocking set, and for good after 3 s of that. So a true flood of new payments after a stall is still shed.
- A queue of 1.2 s at a blocking set shrinks the backlog's quota at every node, and counts as crowding. So a flood ends the quota after 10 s at a node whose own checks keep up, too.
- The target can then be 650 ms. It stays 450 ms from 5,000 payments a second on, where groups fill sooner.

**The tests.** `new_payments_do_not_wait_for_such_a_backlog_whatever_the_seed` has lost its mark. Over seeds 1 to 39, the worst p99 of the three stretches was 2.0 to 2.7 s, and the backlog was gone after 26 to 35 s.
Two tests at the end of `a_backlog_starves_no_retry.rs` hold the limits of the exemption. The simulated network has 1,500 payments a second, so it says nothing of the gentle growth from 5,000 on.

**The settings matter little now.** On six seeds each, targets of 600, 700 and 900 ms all had a p99 of 2.1 to 2.8 s, and were rid of the backlog after 26 to 34 s. The exemption alone, with the old target, had 1.9 s and 37 to 41 s.
Shrinking the quota when a node's own payments wait over 2.2 s, with the last of those targets, gained little and was not kept.

**What an attack on it found.** Nothing that the exemption makes much worse. After a blackout of 15 s, on machines that confirm about 3,000 payments a second, one firm sent new payments from 3 s after the start, beside the others' 700 a second.
These are the others' worst p99 over stretches of 5 s, in seconds, from one seed. The unit tests of the exemption fail with it taken out.

| That firm sends | With the last mend | Without it | With no blackout |
| --- | --- | --- | --- |
| 3,000 a second | 2.3 | 2.1 | 2.1 |
| 6,000 a second | 3.7 | 5.1 | 2.5 |
| 6,000 at once, each second | 4.3 | 5.2 | 3.2 |
| 18,000 at once, every 3 s | 19.4 | 19.0 | 9.8 |

In the last row a single burst is six seconds of work, and is taken on before any queue can show it. That is [bug 115](bug-115-a-burst-held-up-other-firms.md). The p99 was under 2.5 s again after 15 s. In every row the others' backlog was gone within 30 s.

**The cost.** While a backlog lasts, a firm whose clients call everything new can take more than its share, as long as the queue stays under 1.8 s. The other firms' new payments still pass, and their retries wait longer. No format changed.

## At full size again

These are the runs of `peak-blackout.toml` from `eb416b00` to the mend below, with a tenth of the wallets. **Only the last passed, and narrowly.** Only the first had the machine to itself. In 412, 414 and 416 even the calm before the blackout was slow, so they say little.
A profiler ran beside the third and all later ones, and a monitor of ours beside the second and third.

| Build | Seed | Cores that other work took, mean | p99 when calm, s | From 8 to 23 s after the start | In the next 20 s | Refused from 8 to 23 s |
| --- | --- | --- | --- | --- | --- | --- |
| `bba411b8` | Not kept | None | Not kept | **5.6** | 3.4 | Not kept |
| `bba411b8` | 401 | 1.3 | 1.1 | **6.3** | **6.7** | 0 |
| `bba411b8` | 402 | 3.2 | 1.5 | **23.7** | **10.7** | 15,626 |
| The same but for the checker, with 4 cores kept for the clients | 412 | 5.2 | **92.9** | **21.0** | **21.7** | 9,160 |
| With the mend below | 414 | 8.1 | 4.0 | **7.3** | **6.5** | 13 |
| With the mend below | 416 | 7.0 | **7.1** | **7.1** | **23.3** | 389 |
| With the mend below | 418 | 5.6 | 1.8 | 4.7 | 4.0 | 61 |

The traces show three causes.

1. **The lab's own clients are late.** Some 200,000 of them retry on five threads, which need 3.5 cores and get 2 of a full machine. In 401 they sent 1% of all payments over 2 s late, and some 3.5 s late. In the 12 s with the
   worst p99, nodes traced hardly a payment that they had held for 2.5 s. That wait is counted against the network. About a sixth of their processor time went on drawing a node while all were avoided, and that now reads the clock once and not for each node.
   The draw is the same. We did not give the clients more threads, which would change the test.
2. **Lanes had no window.** A node that has just started knows of no ledger that took anything from its lane. If one of the first slots is slow, its payments are late, and it may then have four in flight. In 402 the busiest
   lanes queued for up to 4 s, and refused new payments, which then waited behind the backlog.
3. **The backlog's quota overshoots.** In 401, 402, 414 and 416, 20 to 45 s after the start, most nodes found an overload and ledgers stalled for about 3 s. The late clients' retries come in waves, so the quota goes on growing while it
   is not used in full, until it lets a whole wave in. That is our reading of the counts by the second. We tried no mend, since we had no quiet machine on which to judge one.

**The mend** is for the second. For 15 s after a start in a long stall, a busy node widens its lane's window by twice what it takes on, as it does for [handoffs](bug-79-floods-and-forgeries.md#why-the-runs-at-full-size-still-failed).
The runs with it had no such queue in those seconds. `our_own_clients_widen_the_lane_only_just_after_a_start_in_a_long_stall` fails without it. It costs a busy node on a thin link its window for those 15 s. No format changed.

### On a quiet machine

Two more runs had the machine to themselves, and passed. At `768c0c41`, seed 502 gave 1.8 and 1.1 s. At `5e851aa2`, seed 704 gave 3.0 and 1.8 s, and its slowest payment from 8 s after the start took 11.6 s.
The third cause did not show in them, and is not mended.
