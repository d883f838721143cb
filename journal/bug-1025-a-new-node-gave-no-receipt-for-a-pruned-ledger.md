# Bug 1025: a new node gave no receipt for a pruned ledger

**Who found it.** An independent test of nodes under faults.

**How it showed.** Two of five firms replaced their keys, and the other three pruned. A node that had fetched an earlier ledger then answered every request for its receipt with `try_later`.

**The cause.** It wanted seals under that ledger's own map. The retired keys seal no more, and peers send no seals from their archives.

**The fix.** If those do not come, it gathers seals under the present map, which the reply names. Reading archives for peers was rejected, since one slow archive would hold up all their questions.

**What it costs.** Such a receipt takes 5 s longer, unless the client gives `map_after`.

**The test.** `tests/operating/a-snapshot-hides-no-change.test.js`.
