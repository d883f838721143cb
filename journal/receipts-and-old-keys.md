# Whose seals make a receipt

Review found three faults in how receipts were checked, and a fourth came from reading a fork that it found.

1. A firm that was admitted later borrowed its sponsor's quorum set for the time before. The sponsor's name came from the prover's own
   edit, so two firms of eight forged a receipt by naming the laxest firm.
2. Seals only had to satisfy the reader's quorum set. The check of edits reasons about quorums, so a map that is safe against one liar
   can have a set that this liar satisfies. One seal then made a receipt.
3. A proof could leave changes out, and the reader always began at the genesis. Rotating a key revoked nothing.
4. A proof carried every change since the genesis, each with every validator's seal, and wallets gave up at 4,096. One firm could make
   that many in 6.8 hours.

**Seals must contain a quorum,** which mends 1 and 2: no quorum fits within the safety margin. It must also satisfy the reader's firm
wherever that is in the map, so a strict firm keeps its own protection beyond the margin. For the time before an admission, we also
considered a quorum that satisfies every firm. One stranded firm would then make that time unprovable for good.

**Which map?** The first idea was for a wallet to keep every map, and check a receipt under the one of its ledger. That revokes nothing
either: the thief writes an old sequence number into the header. Two things would stop that.

| | Costs |
| --- | --- |
| A hash tree over all past headers, in each header | A new header field, and state that every node and checker must keep |
| Only the newest map's keys count, and validators seal old ledgers again | An old receipt must be fetched again after enough keys have changed |

Validators already sealed old ledgers on request, so the second needed one more parameter in the API, and the wallet keeps one map.

**Skipping.** With that rule a reader needs no map in between, only a later header that its own map's keys have sealed. Tendermint's
light clients skip in the same way. The wallet follows every change once, and keeps a chain in which a map stays only if the next cannot
be proved without it. After 100 edits by one firm, half of them new validator keys, the wallet keeps one map and a proof carries none.
The chain is cut for one firm's quorum set. Cutting it for all firms at once would let a firm that needs itself add a map with each new
key, so `wallet receipt --firm` builds another chain instead.

**Found on the way.** The SDK hashed a member of a quorum set by the first kind that it found in the JSON, and counted it by another.
A prover could have added a second kind to a true edit, and so changed whom the reader relied on. It now keeps only what it has hashed.
