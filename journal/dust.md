# Dust

**The problem.** A review sent one address 1,041,400 one-unit outputs in 7 s. With a million shillings in it, the wallet ran for
140 s and said that it had 655.36. There were three causes. Wallets listed outputs by number, and stopped silently after 1,024
pages. They kept the 65,536 largest, and took those for the balance. And the node's cache held a million outputs at most, so it
rebuilt that address's holdings for every page.

| Option | |
| --- | --- |
| A least amount for an output | Not built then; [it is now](aging.md#the-price-of-junk). It changes the rules, and an attacker pays only that least amount |
| Let wallets page to the end | Not built. It gives the right answer, but takes 1,042 requests for each listing |
| A `min_amount` filter | Not built. The wallet cannot know what to ask for, nor what the filter hid |
| A second tree, by amount, for each cached owner | Not built. It doubles the memory and the cost of a first read, which is what the attacker raises |
| **A listing from the largest down, with the total of the rest, by one scan of an array** | Chosen |

The total of the rest is what lets a wallet say "not enough" at once and truly. It asks for a further page only when it needs those
outputs: to serve a rush, or to merge them. It no longer merges dust while its own change is on the way back and would do.

**Measured** on `quick.toml` (200 ms ledgers) with 1,041,400 outputs, from opening the wallet to `confirmed`, five times each. The
machine was shared and busy, so differences under 100 ms mean little.

| ms | without dust | with dust |
| --- | --- | --- |
| `trellis wallet pay` | 134 to 521, median 228 | 161 to 365, median 243 |
| the SDK | 147 to 310, median 204 | 225 to 475, median 255 |

**What is left.** Each page and each balance scans the owner's outputs, and an owner with over four million is not cached, so its
postings are read again for each request. Both grow with the dust. A wallet sweeps up 64 small outputs with each payment.
