# Bug 158: a node that had forgotten old history stopped every new or idle wallet

**Mended.** It came with the mend of [bug 140](bug-140-a-stale-journal-paid-again.md), and was never released.

**How it showed.** A node with a budget for its indexes answers `no_index` to a page of history that reaches into ledgers which it has forgotten, whatever the address.
The wallets read back to their last check, or to the beginning. So through such nodes a new key, a journal of 0.1.0 and a wallet that had been idle could not pay.
`resume` read the same pages, and failed too. Nothing that the user could do got past it.

| Option | |
| --- | --- |
| Go by what the node remembers | A cleared journal of a key that had long been idle would pay its invoices again |
| Demand one `resume` of every new journal | Every new key would need it, so programs would learn to call it blindly |
| Ask for the whole history first, and make do only then | `no_index` invites a retry, so each such payment would wait 10 s |
| **Go by what it remembers, unless that is blind** | Chosen |

A reading is blind if the journal has never been checked, no spend is in sight, and the key holds more than it has been seen to receive. The wallet then looks for a node
with the whole history, and asks for a `resume` if there is none. A recorded spend in sight shows that the journal is no older than that, and a journal that has been checked usually has a baton.

**What is left.** A key that paid away all that it had, longer ago than its nodes remember, looks new. So does a backup in an asset that it had never paid in. [Bug 1101](bug-1101-a-restored-journal-paid-again.md) has since mended both.

**The test.** `forgotten_history_stops_no_wallet.test.js` gives a real node a budget of 1 MB. Both wallets failed before with `no_index`, except where a second node had the history.
