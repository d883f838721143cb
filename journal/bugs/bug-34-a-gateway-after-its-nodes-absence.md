# Bug 34: a gateway stopped for good after its own nodes were away

**How it showed.** A gateway's nodes were down for a few hundred ledgers, and caught up. The gateway stayed where they had left, and said
that they had too few seals. Restarting it did not help.

**The cause.** A node that catches up holds seals only on the last ledger of each run that it fetched. The gateway had to download every
body up to that ledger before it could post the first. It asked again for the seals of all of them after every 32, gave up after 4 s, and
had room for only half a million payments.

**The fix.** Headers are proved first, and by themselves (`crates/gateway/src/follower`).

- `chain.rs` keeps hashes, and not ledgers. A body is posted once its header has a proven hash, so a long run needs no more memory than a
  short one. It keeps 65,536 hashes. Of a longer run it keeps those and the newest, whose seals prove them all, and reads the rest again later.
- `search.rs` asks about the newest header, and then 1, 3, 7, ... before it. If none has seals, it reads headers on to the node's tip, a
  thousand at a time. After a second it also asks about each ledger once, since the only seals may be anywhere.
- The 4 s run from the last full page of headers or of such questions. That counts only while no other node moves the books on, so a liar's
  endless headers end when an honest node is listed.
- Each download runs in a task of its own, and gets its ten seconds anew with every 64 KiB. Otherwise the replies that wait behind a full
  queue would run out of time, and block the connection that the seals must come by.

At the tip, bodies are still downloaded while the seals are awaited, so a payment gains no round trip.

**The tests.** `tests/gateway/outages.test.js` failed before and passes now. `tests/operating/a-gateway-outlasts-its-nodes-absence.test.js`
passes too. `follower/tests.rs` has a run of 70,000 headers, seals in the middle of a run, and a node that skips, repeats or replaces a
ledger within a proven run.

`node gateway/absence.js` ran once, with five nodes, the load and a gateway on SQLite sharing four busy cores. The gateway's only node missed
1,291 ledgers and 2,004,000 payments, and the load went on. The gateway was level 9.9 s after that node served again. It credited and reported
each of 2,187 deposits once, and its memory peaked at 253 MiB.

**What it cost.** Up to 2 MiB of hashes for each node. A ledger is now decoded after its proof and not beside the wait for it, which was
not measured. In the client crate, `ledger_within` became `ledger_bytes_within`.

**Attempts that failed.** None was run. A first draft checked a downloaded header only against the proven hashes. Reading it showed that a
node could then have left out a ledger, so `waiting.rs` also checks each one's turn.
