# Bug 80: the network stays slow after a shortage of bandwidth (mended in part)

## How it showed

On `small.toml` with links of 11 Mbit/s, the p99 was 9.8 s from 15 to 25 s after a shortage had ended.

## The cause

A lane released its whole window at once, and nodes asked for batches that were only late. One to three uplinks were then overfull at any time,
and each ledger waits for the fullest.

## The mend

- Until none of its payments has been late for 3 s, a lane is paced. It cuts 100 ms' worth at a time, at twice its window in the time that a payment may take.
- For 30 s after batches have queued for 3 s, the [wary wait](after-a-shortage.md) is three times as long, and lasts three times as long.

These are p99s of the same ten seconds, for seeds from 1 on. The third of `meridian.toml` is that of [after-a-shortage.md](after-a-shortage.md), with clients that declare their retries. The last row was measured with a queue of 2 s as the threshold.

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

## Still open

A larger network, or one with fuller links, can still be over 5 s a quarter of a minute after the shortage. Nothing was run at full size.
`payments_are_prompt_fifteen_seconds_after_a_shortage_on_links_that_are_two_thirds_full` is expected to fail.
