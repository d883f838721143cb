# The store: early write-back, a log that is never cut, and votes written twice

[`docs/storage.md`](../docs/storage.md) says what the files are. This is why.

## Keeping the disk out of the way of a vote

A node syncs the log before its first vote in a slot, and by then 3.9 MB of batches have arrived. Nodes that share a disk all do
so at the same moment. `cargo bench -p trellis-store --bench shared_disk -- out 45 12` runs 45 stores on one ext4 disk, each at
6,000 payments a second. Two runs of each; the machine was busy with other work (load 58 to 89 on 32 cores). In ms, p50 / p99:

| | sync before the first vote | journal a vote | append a ledger and sync | CPU µs a payment |
| --- | --- | --- | --- | --- |
| leave write-back to the kernel | 70 / 131, 75 / 148 | 1.0 / 59, 0.6 / 88 | 10 / 65, 5.5 / 20 | 1.1, 0.9 |
| start it every 128 KB of log; outputs at once | 1.0 / 5.3, 0.6 / 1.8 | 0.4 / 3.8, 0.3 / 1.1 | 4.7 / 35, 4.5 / 59 | 1.1, 0.9 |
| the same, but outputs in step with the next batches (kept) | 1.1 / 12, 1.5 / 7.9 | 0.6 / 8.9, 1.1 / 7.5 | 5.5 / 39, 7.7 / 34 | 1.5, 1.4 |

Starting write-back early is worth 70 ms a slot at this size, and keeps other nodes' votes from queueing behind a sync.

**Pacing the outputs gained nothing here, and was a little worse.** It stays on arithmetic alone: 137 nodes create 250 MB of outputs
within a tenth of a second, which is 0.6 s of this disk, in front of the syncs that "confirmed" waits for. That size was not
measured. To try the other way, have `WriteBack::add` send all that is owed; if it is no worse, delete the pacing.

Filling log segments with zeros beforehand would spare each sync the file's size, but doubles the bytes, and 137 nodes already
write 260 MB/s of the disk's 390. So only the vote journal is filled beforehand.

## A torn tail and damage look alike

The usual log cuts itself off at the first bad record. If that was a flipped bit, it throws away good ledgers, which may be the last
copies. So nothing is ever cut off: a start begins a new segment, ledgers are found through an index, and a repair is one more append.
The log then never needs to tell the two apart. Reading past a bad frame means searching bytes that a payer chose, so each frame has
a mark under a secret of the node's.

The vote journal does need to: a dropped vote that had been sent is a liar's vote waiting to happen. A second sync to confirm the first
would double the wait of every vote. Writing each entry twice, on separate pages and under one sync, costs 4 KB.

## What the tests found

- Losing the newest segment made the next start use its number again, so the index preferred stale places to new ones. Found by
  deleting each file in turn.
- The scrub read toward the tip, more slowly than history grows, so it never came round to the old ledgers. It now reads backward.
- In the first run at full size, the scrub took a chunk of the genesis whose file was still being fetched for damaged.

## Restarts

With 60.7 million first outputs, 1,200 ledgers and 20 million payments of history, at 6,000 payments a second on `small.toml`, three
validators were killed and started again at once. They served the newest ledger after 1.2, 1.6 and 1.5 s, and had closed a new one
with the others after 1.4, 1.2 and 2.4 s. The third had lost its unsynced writes. One run; the page cache was warm, and the load about 100.
