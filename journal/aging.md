# A network that is a year old

Snapshots and the archive bounded the log and the replay. Making the lab's `--age-days 365` showed, on paper, what was left. With 61 million unspent outputs among 99 billion numbers, the spent bits would be
12 GB, every ledger would hash a list of 760,000 pages, and the outputs would lie in 95,000 files, each of which a node that joins would sync.

## Spent bits

| way | why not, or why |
| --- | --- |
| Compressed pages, under the same hash | Old headers stay right, but each ledger still hashes 24 MB of page hashes, and 16 KiB for nearly every input |
| A tree over sparse pages | Spending changes a page, so a checkpoint and two snapshots soon each hold a copy of nearly all 130 MB |
| A running hash of the inputs spent | Cheapest, but a header would no longer check a checkpoint or a snapshot |
| **Merge thin neighbours into a fixed list with a bit for each entry** | Chosen. Copies share the lists and own 8 MB of bits, and a list is hashed once |

Only the last was built. Its price is that the layout is part of the protocol, so it came with version 3. A page without a list hashes as before, so the upgrade rewrites nothing. The ledger that
brings version 3 in must not merge: older programs still apply that one.

## Files, and skipped history

Packed files merge four into one by the same idea, in aligned spans, so that a reader finds the file for a number by trying at most eight names. A segment is now packed at a half, not a quarter: `peak.toml` leaves about
a third of its outputs unspent for good, so under the old rule its segments were never packed at all.

A node fetched every ledger that a snapshot had skipped, which after a year is 10 TB. `fetch_history_from` bounds that. It is not the default, since a network whose nodes all skip soon has its history only in archives.

## Indexes

They only grew, by about 130 bytes a payment. Deleting in place needs each owner's old entries and the spent bits as of the cut, and frees room only when tables next merge. Instead one pass copies the tables, and replaces each owner's
old entries by entries of the same form that list what it still held. Reading holdings did not change. This has its own budget, and is off by default, because an operator should choose to refuse old statements.

## The price of junk

A leaky bucket for each firm, filled by outputs less inputs, and a least amount for each asset. The bucket is enforced when a ledger is applied, so a firm that lies is bound too, and a node turns away what its own firm's bucket would not take.

We first meant to add fields to the charter. But a motion carries the charter, and an older program must decode the motion that stops it. A flag in the version number would be read one way by old programs and another by new ones.
So the rules are a new kind of amendment, which every older program refuses, and which new ones keep out of ledgers until version 3 is in force. They cannot be set in a genesis.

A payment below a least amount is not rejected for good, since a motion may lower that. Exempting change, or payments that add no output, would let anyone make dust in two steps.
