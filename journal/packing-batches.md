# Packing batches

**The problem.** Every node receives every append, and an order may take 200 bytes of its link. Signed appends with [compact records](compact-records.md) take 271. Much of that is addresses and keys that a batch repeats.

**The decision.** LZ4, on each message by itself, so that a broadcast is packed once for all links. That covers lanes, the ledgers that a node fetches to catch up, and those that a gateway downloads.
If history stayed plain, a node on a full link could follow the network but never catch up with it.

| Question | Taken | Not taken |
| --- | --- | --- |
| How a peer says that it can unpack | The application protocol `trellis-lz4` in the TLS handshake. An older node ignores it | A new wire version splits a running network. The hello has no spare field. An older node ends the link at a message that it does not know |
| How a gateway says so | `Accept-Encoding: trellis-lz4` | A second route |
| What bounds the unpacking | The frame states its unpacked length first. That must fit the channel, and the peer's rate and share of the inbox are charged for it | Charging for the packed length would let a peer buy 255 times the work |
| What finds the repeats | LZ4, which links already use for votes | Tables of accounts need state that both ends agree on. A dictionary for each link means packing each batch once a peer |

Headers are not packed, since a node that trails measures its link by them. Records are encrypted before they are packed, so lengths tell nothing new.

| Bytes that the median node receives for an order | |
| --- | --- |
| Version 1 of the records, 5,000 orders a second, `small.toml`: the ledger itself has 445 | 385, with votes |
| Version 2, 5,000 a second, with a prototype of this packing | 243 |
| Version 2, 15,000 a second, with that prototype | 165 |

A rolling upgrade of `small.toml` under load, from a build that cannot unpack, had no violation and no refused link.

**What is left.** Small batches repeat little, so the bound holds only at high rates. The simulator's links do not pack.
