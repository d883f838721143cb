# Bug 199: two drawn runs make no progress

Of 8,000 fresh seeds at `f306c259`, from 7300000 on, none broke a promise of safety, and two broke that of progress. Repeat one with `trellis-lab sim --seeds SEED --trace`.

| Seed | Long after the faults have healed |
| --- | --- |
| 7301773 | Two validators of a firm that needs itself stay at ledger 37, each waiting for the other's acceptance. Its third is down, and the network is at 744 |
| 7304269 | With two of 13 nodes down and a liar, slots stay open for 3 to 5 s, and one node has not confirmed a fresh payment |

**Both are open.** Neither has been traced or has a test, and they may have different causes.
