# Bug 80: the network stays slow after a shortage of bandwidth (mended in part)

## How it showed

On `small.toml` with links of 11 Mbit/s, the p99 was 9.8 s from 15 to 25 s after a shortage had ended.

## The cause

A lane released its whole window at once, and nodes asked for batches that were only late. One to three uplinks were then overfull at any time,
and each ledger waits for the fullest.

## The mend

- Until none of its payments has been late for 3 s, a lane is paced. It cuts 100 ms' worth at a time, at twice its window in the time that a payment may take.
- For 30 s after batches have queued for 3 s, the [wary wait](../after-a-shortage.md) is three times as long, and lasts three times as long.

These are p99s of the same ten seconds, for seeds from 1 on. The third of `meridian.toml` is that of [after-a-shortage.md](../after-a-shortage.md), with clients that declare their retries. The last row was measured with a queue of 2 s as the threshold.

| | `small.toml`, s | A third of `meridian.toml`, s |
| --- | --- | --- |
| Before | 9.4, 11.2, 13.5, 4.6 | Not run |
| Paced at 1.4 windows | 8.7, 11.2, 4.0, 4.4 | Not run |
| Paced at 2.8 windows | 2.3, 2.8, 2.2 | Not run |
| Paced at 2 windows | 1.8, 3.5, 1.6, 1.8, 2.5, 2.0, 3.2 | 6.8 |
| **That, and the longer wait** | 1.6, 3.3, 1.6 | 7.0, 3.3 |

## The tests

`payments_are_prompt_fifteen_seconds_after_a_shortage_on_links_that_are_half_full` failed before, and passes. `a_lane_that_was_late_spreads_its_window_over_time` tests the pacing alone.

## What it cost

A late lane cuts up to ten batches a second, and its rate rises more slowly than its window would allow. In a network with forwarders, a batch that is really lost
within 30 s of a long queue may be asked for 0.8 s later than before. No format changed.

## What failed

Both of these held back the retries of those whom a congested lane had refused.

- For 20 s, retries could fill only three quarters of the lane's window. The third then gave 2.2, 5.6 and 5.0 s, and one seed of six on `small.toml` gave 5.6 s.
- A bound on retries began at a megabyte for the whole network, grew by half each second while payments were prompt, and halved while they were late. The third gave 4.7, 5.4 and 4.9 s, and
  with a longer wait, 3.3 and 2.1 s for the last two seeds. That is promising, but it would be a second mechanism beside that of [bug 103](bug-103-a-backlog-passes-for-an-overload.md). It would be better to have a congested lane start that one, and a late payment shrink it.

A third attempt was measured on links that are two thirds full (7.5 Mbit/s), where the p99 is 0.95 s when calm. From a congestion on, a lane took a retry only while less than a bound was pending. The bound began at the
congested lane's limit, and grew by the second while payments were prompt, and shrank while they were not. It was kept beside the lane's window, since bug 103's quota goes by the checks, which do not queue here.

| | p99 for seeds 1 to 4, s | Still waiting 31 s after the shortage |
| --- | --- | --- |
| As it is | 10.8, 13.7, 12.8, 14.9 | 2,600 to 12,700 |
| Growing by 20% and shrinking by 30% | 10.0, 2.7, 14.2, 15.4 | 9,400 to 31,400 |
| That, with no new payment refused in the first 5 s of a later congestion | 4.4, 4.2, 14.1, 15.2 | 4,600 to 31,600 |
| Growing by 15%, and shrinking by 50% whenever a payment has waited 1.3 s | 2.9, 12.1, 15.2, 15.6 | 22,700 to 32,000 |
| Never growing, so that next to no retry is taken | Not run, not run, 14.7, 15.4 | 29,300 and 36,800 |
| No bound, and no lane is ever blamed for being late | 15.6, 15.9, 15.2, 15.3 | 30,800 to 45,900 |
| The first bound, and no lane is ever blamed | 3.0, 2.3, 10.4, 13.7 | 4,500 to 20,700 |

The median fell from about 4 s to 1 or 2 s, but no setting held for more than two seeds of four, and the backlog took much longer to go. So it was not kept. **Retries are not the whole cause,** as the fifth row shows. Two more things were seen in those runs:

- A lane can end the shortage with thousands of payments pending (7,196 in seed 4), which its own uplink needs over 15 s to send. New payments there wait behind them, or are refused.
- Some nodes then send a tenth of what others do for 25 s, while two or three uplinks stay full. That fits lanes being left out, and distrusted as forwarders, for lateness during the shortage, but it was not traced.

A mend probably has to do all three: hold retries back, send new payments ahead of old ones, and forgive the lateness of a shortage.

## A suspected regression

[The outside check](../outside-check.md) found that ten real nodes recovered from a shortage much more slowly after the later mends, in four runs against four, and suspected bug 81's. So that mend was taken out, and three builds
ran the same scenario side by side on a busy machine. These are the payments, of about 7,000, that fell due 8 to 15 s after the shortage and took over 5 s.

| Build | Seven runs at once | Eighteen at once |
| --- | --- | --- |
| `eb416b00` | 0, 5,163 | 4,159, 5,133, 5,562, 5,728, 6,984, 7,525 |
| With all the later mends | 219 | 0, 33, 1,454, 2,281, 3,433, 5,340 |
| With all but bug 81's | 0, 106, 3,334, 5,846 | 12, 23, 2,448, 5,701, 6,592, 6,890 |

Every build either recovers at once or stays slow for up to 40 s and more. The mend was kept, since the runs without it were no better. The two sets of runs disagree about which build is worse, and neither was on a quiet
machine, so a regression is neither shown nor ruled out. They do show that the bug needs no large network.
With nothing else running, `eb416b00` and `bba411b8` then each failed that scenario in three runs of three.

## Still open

Since the window [goes by arrivals](../window-of-arrivals.md), four seeds on links that are two thirds full give 2.9, 5.1, 4.6 and 3.3 s, where they gave 9.9 to 15.4 s. An earlier build gave 7.3 s.
`payments_are_prompt_fifteen_seconds_after_a_shortage_on_links_that_are_two_thirds_full` runs those four, and is still expected to fail. Neither a larger network nor real processes were run again.

## What was left was the watcher

With [acknowledged batches](../acknowledged-batches.md), those four seeds gave 5.0, 9.5, 6.1 and 3.1 s. The watcher was sending 1 to 2.5 MB a second of handoffs into a link of 0.94.
No window bounded them, and it repeated payments that it had already seen in a batch. With its handoffs held to the lane window, the seeds gave 3.7, 3.7, 2.8 and 6.8 s.
It now also repeats only what has not come back, and gives that to another packer after about 2 s. The seeds give 3.6 to 4.5 s, and the test is no longer expected to fail. The wary wait is gone. Real processes were not run again.
