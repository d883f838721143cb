# A firm's ceiling is its own

## The problem

One `max_firm_bytes` held for every firm. At its default of 12 MiB, a firm stopped at 57,000 wallets' payments a second. Raising it let any liar
fill disks faster, by 90 GB a day for each MiB ([bug 58](bugs/bug-58-junk-fills-disks.md)). That entry assumed that firms have even shares. In a scheme of 300
firms, one has 45% of the traffic, and most need less than the lowest ceiling of 1 MiB.

## The options

| Where a firm's ceiling goes | Why not |
| --- | --- |
| In the charter | The charter is in the genesis, and in every `SetCharter` of past ledgers. Each would need a second encoding, in three languages |
| In the firm's entry of the trust map | Every wallet follows and verifies each change of the map, and none of them needs a ceiling |
| In each node's settings | Whether a proposal is valid depends on it, so all nodes must agree |
| In the rulebook, whenever the protocol is 2 | The simplest encoding, but every header of protocol 2 would get another hash, and so every simulated run would move |
| **In the rulebook, once a firm has one** | Chosen |

Only the last was built. The hash covers the ceilings as a suffix, which is absent while there are none. A checkpoint has more after the rulebook, so there the
top bit of the number of assets says whether ceilings follow. `SetCeilings` replaces the whole table, as `SetJunkRules` does its own, so the limit on an edit's size bounds it.

## What unequal ceilings broke

A leader pays for the batches that it lists while their author is overdrawn. That cost an honest leader at most a second of its two seconds of credit, since a
ledger holds one ceiling of each firm. With a liar at 48 MiB and a leader at 1 MiB, it would have cost 48 s, in which nobody would vote for that leader. So a leader now
pays in proportion to the two ceilings. The price is that a small liar who leads can store a large accomplice's junk at the accomplice's rate.

## What it gives

These are calculated, and no run has measured a firm above 57,000 a second with its own ceiling.

| | The largest firm's payments a second | A small liar's lanes, a day |
| --- | --- | --- |
| 12 MiB for all | 57,000 | 1.1 TB |
| 32 MiB for all | 152,000 | 2.9 TB |
| 32 MiB for the largest, 1 MiB for small firms | 152,000 | 90 GB |

Bug 58 stays open, since a large firm can lie too. Founders cannot put ceilings in the genesis, and pass a motion first.

## The tests

`a_firms_ceiling_is_its_own` in the ledger's tests. In the replica, `a_firms_own_ceiling_lets_that_firm_store_more_and_no_other` and
`a_large_liars_debt_does_not_hold_up_a_small_honest_leader`. Real nodes follow the guide's section, and the SDK and the outside check are held to the vectors' `ceilings`.
