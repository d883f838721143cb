# Bug 122: with ledgers 3 s apart, a leader on a thin link cannot send its proposal within its round

**Ended by [one pace](../one-pace.md):** leaders always send outlines, and batches no longer gather for 3 s. The test passes. What follows describes spaced ledgers.

**How it showed.** An attack on the fix of [bug 113](bug-113-left-out-of-a-slow-ledger.md) met it in the simulator, with no fault at all. There were 22 validators, 40 ms apart, with links of 5 Mbit/s and 300 payments a second.
Their mean traffic was 0.6 Mbit/s. From the second ledger under load, most slots went through five leaders or more, and took about 6 s. Payments took over 5 s at once, and up to 35 s within two minutes. That run then recovered for four ledgers, and fell behind again.

**The cause.** Below 24 nodes, a leader sends its whole proposal to every node, at 42 bytes a batch. With ledgers 3 s apart it lists about 100 batches, so the copies come to 90 kB, which takes 0.15 s on such a link.
A round's timeouts go by the latency of earlier slots, with a margin of 0.1 s, and not by the size of the proposal. So the first round fails.

That feeds itself. Each later leader lists all that was cut meanwhile, and the six leaders of one slot sent from about 90 to 250 kB. The slot's payments are then late, so their lanes are paced, and cut up to ten batches a second
([bug 80](bug-80-slow-after-a-shortage-of-bandwidth.md)). The next slot's first leader sent 400 kB. Meanwhile the lanes' windows hold payments back, although the links are mostly idle.

These are the slowest payments of 45 to 60 s, with one thing changed at a time.

| Change | Seeds | Slowest payment, s |
| --- | --- | --- |
| None, for 45 s | 3 | 15 to 20 |
| The code of `bba411b8`, before the fixes of bugs 113, 115 and 120 | 3 | 15 to 19 |
| That code, with `HURRIED_CUT_MS` at 1 s, where paced lanes still cut many batches | 3 | 21 to 23 |
| `cut_margin_ms` at 200 | 1 | 18 |
| `timeout_margin_ms` at 500 | 3 | 3.7 |
| Outlines and forwarders, as from 24 nodes on (`spread_from_nodes` at 0) | 3 | 3.5 |
| 25 validators, even with 2 Mbit/s | 1 | 3.7 |
| 10 validators, or 100 payments a second, or 7 Mbit/s | 1 each | 3.6 |
| 10 Mbit/s | 3 | 3.6 |
| `ledger_ms` at 2000 | 1 | 2.7 |
| `ledger_ms` at 1000 | 3 | 1.6 |

With `ledger_ms` at 0, the slowest payment of 15 s took 0.6 s. Wider links are not wholly safe. After 6 s at 1 Mbit/s, links of 10 or 20 Mbit/s left payments slow for five or six more ledgers, which was not traced.

**No fix was tried in the node.** Both tunings that help change every small network: a wider margin makes each failed leader cost more, and forwarders add a hop. An operator can set neither.
The likeliest fix is to send outlines whenever ledgers are a second apart or more, with or without forwarders. None of this was run on real processes.

**The test.** `payments_take_under_five_seconds_on_thin_links_that_are_mostly_idle` is expected to fail, and a payment waits 7.6 s in it. `payments_take_under_five_seconds_on_those_links_with_a_ledger_each_second` passes.
