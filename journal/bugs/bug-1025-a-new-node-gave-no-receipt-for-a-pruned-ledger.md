# Bug 1025: a new node gave no receipt for a pruned ledger

**Mended, while some linked peer has those seals** in its folder or its archive. If none has, a client gets its receipt by giving `map_after`, as the wallets do.

**Who found it.** An independent test of nodes under faults.

**How it showed.** Two of five firms replaced their keys, and the other three pruned. A node that had fetched an earlier ledger then answered every request for its receipt with `try_later`.

**The cause.** It wanted seals under that ledger's own map. The retired keys seal no more, and peers send no seals from their archives.

**An attempt that was undone.** If those seals did not come in 5 s, the node gave a receipt under the present map. The outside check then found 185 receipts under a map that their
client had not asked for. A client with only the genesis cannot verify those, where `try_later` would have sent it to another node.

**The fix.** A peer that is asked for the seals on a pruned ledger answers twice: at once from its folder, and then from its archive, which a thread of its own reads. No message changed. An archive that fails or hangs costs only the second answer.

**What it costs.** One more thread, and a read of the archive for each such request. Each peer may have two waiting.

**The tests.** In `tests/operating/a-snapshot-hides-no-change.test.js`, `a new node gets the seals of retired keys from a peer that has pruned them`. The last test there has no peer with the seals, and is still expected to fail.
A node that catches up keeps the seals on the few ledgers by which it proves the rest, so one payment could have its receipt by chance. The test therefore asks for six, which are over 16 ledgers apart.
