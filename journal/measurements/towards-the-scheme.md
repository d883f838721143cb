# Towards the scheme: what is asked, and what is reached

The sequel to [the switch to accounts](../the-switch-to-accounts.md). Most figures are single runs, on builds from before the last mends. The entries that they link to have the commands.

## Gateways

| | Aim | Reached |
| --- | --- | --- |
| [Orders a second among four firms,](../gateways-in-the-lab.md) within the waits | 20,000 | **3,000.** At 20,000, 44% were done |
| The same under faults | 3 s; 10 s for a firm whose database fails | 2.7 s and 8.8 s at 3,000 a second, but **20.5 s** after a restore. No run at the full rate ended |
| [One gateway](../posting-in-memory.md) with a million customers | 12,000 a second at 1.15 s, and later 25,000 | 12,000 at **1.57 s,** and at **3.0 s** to one payee. It tops out near 13,000 |
| The same with a tenth of its tables in memory | The same | **2,600** a second |
| Other firms' payments that it follows | 200,000 a second | **115,000** were shown, on 0.6 cores |
| [One desk](../prices-ahead.md) | 5,000 a second at 1.4 s | 5,000 at 1.29 s |
| [A payout](../payouts.md) of 50,000 rows | 10 s, and no delay to others | 5.9 s. Others' p99 rose **from 0.12 to 0.28 s** |
| `reconcile` at a million customers | Timed | **Not finished.** 100,000 take 16 s |
| The gateway's source | Smaller than 22,066 lines | **31,951,** with payouts and merchants |

## Nodes

| | Aim | Reached |
| --- | --- | --- |
| Meridian on one machine, calm | 1.2 times `5c0b2fb9` | **[2.2 times](../early-listing.md).** [With room](meridian-with-room.md) the two are alike |
| Its five workloads of faults | 3 s, in three runs of three | **7.8 to 31 s** on one machine, and 1.1 to 2.7 s with room, once each |
| [Slow disks and links](../late-slots-lengthen-rounds.md) | Four rows | Three are met at 1,000 a second, that of links only in the simulator. Stalling syncs take **5.4 s** |
| [Three and ten times the capacity](../admission-by-the-window.md) | 90%, and 2 s after | **69% and 22%; 3.2 and 3.6 s** |
| Status checks with starved validators | 3 s | 0.95 s |
| [Wallets that are not in memory](../uncached-inputs.md) | 1 s | **5.62, 1.25 and 1.10 s,** with 20 million and no pruning |
| `crates/replica` | Smaller than 23,158 lines | **23,992** |

The replica's loose files now have folders. `Recovery` is still one type over 16 files, and the router still calls about as many methods.

## The whole suite

At `2d15c0a8`, 22 steps of 25 passed. One failure was a link in the book. The other two are below. No seed was changed.

| Failure | What happened | Now |
| --- | --- | --- |
| The simulator's oracle of quorums, seed 1981 | A validator journalled its acceptance and its seal, and crashed before either left. It served the seal after its restart, and its peer closed on that. The oracle counted only acceptances that had left | It also counts a journalled acceptance whose seal has left |
| The campaign of restores | An exchange to an unknown payee got `quote_expired`, which the check allowed only of orders that should succeed | That was [bug 198](../bugs/bug-198-an-unseen-quote-used-up-a-key.md). No such order may now get it |

An earlier run had found that `/v1/orders` read an array as an object. That was mended.

## Left out

- 100,000 fresh seeds. Of the 8,000 that ran, [two failed](../bugs/bug-199-two-drawn-runs-stall.md).
- A verdict on 400 validators, an hour at the full rate, and the scheme on separate machines.
- Removing each rule of the accounts' design from the code in turn. Eleven rules of payouts and merchants were tried so, and tests caught ten.
- Finding a partner's URL on the ledger, so that a new firm needs no change to others' files.
