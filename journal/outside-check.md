# The outside check

Every other check here was written beside the code, and may share its mistakes. [`outside-check/`](../outside-check) is a client
and a checker in Go, written from the documents, `--help` and `/openapi.json`. The only source read for it was the part of
`trellis-lab node` that takes faults on standard input, which `docs/lab.md` now describes.
[PROMISES.md](../outside-check/PROMISES.md) lists the promises, and those that it cannot see.

## The runs

Each run has 18 faults: the five ways of lying, an empty disk, two old disks, a kill, a pause, a cut, a one-way cut, a lossy link,
half the firms cut off, half killed, and three losses of power everywhere. Every kill loses unsynced writes. Two trust edits come
first, one harmless and one unsafe. The machine was busy throughout, with a load of 60 to 120 on 32 cores.

| network | commit | payments sent | applied | exchanges | ledgers | nodes struck | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | 4e38a2d | 35,063 | 27,836 | 161,339 | 33 | 73 | all held |
| `small` | d3c8ef1 | 36,661 | 27,346 | 176,982 | 32 | 78 | all held |
| `small`, 500 ms ledgers | d3c8ef1 | 19,490 | 15,834 | 93,311 | 55 | 83 | all held |
| `quick`, six runs as in CI | d3c8ef1 | 12,086 | | 71,093 | | | all held |
| `meridian` | fc3bfd9 | 26,441 | 14,653 | 267,548 | 28 | 578 | **`trust-edits` broken**; the other 19 held |
| `small` | fc3bfd9 | 34,418 | 27,060 | 167,711 | 32 | 75 | all held |
| `meridian` | e067a1e | 18,920 | 13,114 | 170,057 | 25 | 578 | all held |
| `small` | e067a1e | 34,866 | 26,006 | 173,474 | 33 | 83 | all held |

The two at `e067a1e`, the last change to the code, were run once each after the fix below, `meridian` with the same seed.
The two at `fc3bfd9` were run once each, by someone who wrote none of the code, at a load of 40 to 245. `meridian` had
`-at-once 4 -hold 6s -outputs 30000 -rate 200 -reads 500` and seed 1638418025; `small` had seed 1617557091.

Payments that were not applied were invalid, rivals, or expired in a stall. Each got a final answer.

Each promise, with how often the second `small` run put it to the test:

| promise | checks | verdict |
| --- | --- | --- |
| `agreement` | 9,222 | held |
| `durability` | 164,477 | held |
| `on-disk` | 25,457 | held |
| `single-spend` | 32 | held |
| `order` | 248,944 | held |
| `stall` | 22,472 | held |
| `ledgers` | 33 | held |
| `rules` | 32 | held |
| `headers` | 32 | held |
| `final-answers` | 10,715 | held |
| `reasons` | 10,715 | held |
| `bad-bytes` | 5,393 | held |
| `indexes` | 47,689 | held |
| `reads` | 13,353 | held |
| `streams` | 407 | held |
| `receipts` | 800 | held |
| `trust-edits` | 41 | held |
| `evidence` | 15 | held |
| `replies` | 315,686 | held |
| `progress` | 36,661 | held |

The checker's tests doctor a real record in 51 ways, at least one for each promise, and it notices each.

## What was found

**On `meridian`, one firm could not prove a change of the map.** Ledger 3 changed it. The four nodes of `m05` were backed up just
then, and came back with those disks, which held the ledger but hardly any of its seals. At ledger 28, `/v1/trust/changes` on each
still answered 200 with 4 seals, which prove nothing; the other 133 nodes had 130. A node fetches missing seals for a receipt, but
not for this route, nor by itself. Seals go to the log once a second, so by the code a plain crash at that moment would do the same.
No reader is misled, but none can follow the map through such a node. Since `e067a1e` the route gathers seals as a receipt does, and
otherwise says `try_later`. Nodes now also [gather them unasked](membership-under-faults.md), and take the seals of keys that have been retired since.

**No other broken promise.** Headers, state hashes (of one page of spent bits and of two, with pending and enacted edits), seals and receipts
came out byte for byte from `docs/protocol.md`, at the first try.

**One run ended with the whole network silent.** On `quick`, `east-1` had lied by flooding, which signs
for slot 2⁶⁴ − 1. Its peers kept that statement, so it had amnesia at every later start. Then power was lost just as ledger 85 closed,
and `north` came back with an old disk. That made two amnesiacs among four validators that need three; only `south-1` of the validators
still had ledger 85. All stayed in `starting` for the two minutes, and gave no answer, wrong or right. `docs/safety.md` says that such a
network waits. We had taken a liar to be honest again once it stops. For a time the flood was moved after the
losses of power, which made the check less strict. It is back before them, and the system was mended instead: peers
[drop the forgery](a-forged-vote-muted-its-node.md#peers-kept-the-forgery).

**In the documents:**

- `trellis-lab node` could not be used from them: its input was not described, nor that it accepts only the lab's keys.
- A damaged signature gets `try_later` not only under overload, but also from a node that is stalled or not in sync (765 times in one run).
- The `try_later` of a node that is not in sync has a null `as_of`.
- `max_lifetime_ms` could be set at the founding, but that and its default were written nowhere.
- The `edits` vectors apply one after another, not each to the genesis.

## What is weak

- Runs take about two minutes, so checkpoints, packed outputs and long catch-ups are hardly reached. No file is damaged.
- Nodes are `trellis-lab node`, and the cuts and lies are the lab's. That they happen shows in the record: ledgers stop, the liars' bad
  payments are passed over, and evidence names a liar. A cut drops messages and leaves the connections up.
- `on-disk` takes the word of `trellis audit` for what a dead node's folder holds.
- Whether the limit of 262,144 bytes on a batch includes the two counts is not clear from the text; no batch came near it.
