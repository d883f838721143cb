# Indexes that only ever grow

**The problem.** Watchers must answer by payment id and by owner. In the full-size run seven of them share one machine's cores and
disk with 130 validators, and each starts from a genesis of 60 million outputs. The early probe put fjall, keyed by hash, at 34 µs
and 1,381 bytes a payment for the outputs alone.

**What is kept.** The usual layout has a table of unspent outputs, with an insert for each output and a delete for each input,
and beside it a history. Deleting also needs each input's owner, which a ledger does not carry. Instead, a ledger adds one entry
for each owner that it touches, and nothing is ever deleted. Inputs are listed under every signer, and a reader picks out its
own. What an owner holds is worked out when somebody asks, and cached. Ids and owners are cut to 96 salted bits. That leaves
three keys a payment. The usual layout was not built.

It has a second gain: a read can be exact for any ledger. So each read names the ledger that the node serves at that moment, and
waits for the indexes to reach it. That one rule keeps reads from going backward after a restart or a rebuild.

The price: the first question about an owner reads its whole history, and so does every statement.

**How it is written.** 200 ledgers of 18,000 payments (1 in, 2 out, all owners new), which is ten minutes at peak. The whole
process, merging included; one run each, on a machine with a load average of 35 to 190. The experiment is `05000ab`.

| | µs a payment | bytes written | bytes kept |
|---|---|---|---|
| a batch a ledger through fjall's journal, default settings | 7.9 | 532 | 125 |
| the same, without filters or compression | 8.5 | 513 | 123 |
| a sorted table a ledger, default settings | 20.9 | 1,885 | 130 |
| a table a ledger, without filters or compression, merged 24 at a time | 8.3 | 685 | 128 |
| the same, 48 at a time | 6.9 | 438 | 128 |
| **the same, 64 at a time** | **6.2** | **376** | **128** |
| the same, 96 at a time | 5.8 | 315 | 128 |

The guess was that tables would win easily, since they skip the journal and the memtable. With default settings they lost by far:
every fourth small table has the whole first level written again. Merging is most of the cost. In a real node, before its first
merge, the thread took 2.4 to 2.8 µs and wrote 106 to 137 bytes a payment. 64 was chosen over 96 because a read looks in every
unmerged table. Tables also need no memtable, and each carries the marker of how far the indexes go, so a crash keeps all of one or
none. The cost will rise as further levels fill; nothing longer than ten minutes was measured.

**The genesis** is not loaded at all. A sorted file of eight bytes an owner says which chunks to search, and is made when somebody
first asks about an address. For 3 million wallets it has 24 MB, and the first answer came after 1.8 s on a busy machine; a page
of history then took 2 ms. It was not timed for 30 million.
