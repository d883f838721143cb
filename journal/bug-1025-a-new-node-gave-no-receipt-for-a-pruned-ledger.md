# Bug 1025: a new node gave no receipt for a pruned ledger

**Open.** A client gets its receipt by giving `map_after`, as the wallets do.

**Who found it.** An independent test of nodes under faults.

**How it showed.** Two of five firms replaced their keys, and the other three pruned. A node that had fetched an earlier ledger then answered every request for its receipt with `try_later`.

**The cause.** It wanted seals under that ledger's own map. The retired keys seal no more, and peers send no seals from their archives.

**An attempt that was undone.** If those seals did not come in 5 s, the node gave a receipt under the present map. The outside check then found 185 receipts under a map that their
client had not asked for. A client with only the genesis cannot verify those, where `try_later` would have sent it to another node. Peers could instead read their archives, on a thread apart. That was not tried.

**The test.** The last of `tests/operating/a-snapshot-hides-no-change.test.js`, which is expected to fail.
