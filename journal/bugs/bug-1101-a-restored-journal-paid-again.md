# Bug 1101: four ways in which a restored journal still paid again

**Who found it.** A reading of the known limits against the promises. [Bug 140](bug-140-a-stale-journal-paid-again.md) had left them.

**How it showed.** A wallet paid a key again if its node hid the history, if its node had forgotten it, if its memory was copied in a rush, or if the lost payment was signed while an exchange had the baton.

**The cause.** Some payments went without the baton: under a lease, or beside an exchange. Then, and whenever a journal had no baton, only one node's history guarded them. A history that was cut short counted as clean.

**The fix.** Leases are gone. Followers are signed before their leader, recorded with it, and sent once it is confirmed. The leader's bytes depend on theirs, since two copies of one memory draw the same random
numbers. So a copy either has the very same followers, or needs a leader of its own, which spends the same baton. Bug 140 had turned this design down for its latency.

A journal without a baton reads several nodes, back to where it last did so. One of them must remember that whole time. A new journal's history must add up to the key's balances. A key that has paid away
all that it had looks new to a forgetful node, so keys now carry the time at which they were made.

**The cost.** An order of a wallet that is never idle takes about two and a half ledgers in place of one. We ran `busy_wallet` for 10 s at 200 payments a second, old and new in turn, three times each.
The devnet had `small.toml`'s firms on loopback, on four cores of a busy machine. The slowest payment took 0.61, 0.52 and 0.40 s before, and 1.05, 1.02 and 0.86 s now, with [its receipt](bug-1102-a-wallet-took-one-nodes-word.md).
In one run at 1,000 a second it took 9.4 s before and 3.9 s now. Real distances were not measured. A burst takes two, as before, and a lone order one. Each side of an exchange that can spare its
baton takes one more ledger, and one more payment. A crash in a rush no longer stops new keys for 94 s. A key of unknown age needs one `resume` if all its nodes forget history.

**The test.** `a_stale_journal_pays_nothing_twice.test.js` restores a journal from each write of a rush, behind a node that hides the history. `forgotten_history_stops_no_wallet.test.js` has the forgetful node. No test copies a real process's memory.

**What is left.** A journal without a baton believes a made-up history, if no other node answers. We tried to catch an only node by the sum of its history, and it then hides the balances too. Proving the baton's origin would not
do either: the node can offer a stranger's deposit, and everything that it shows is then true of a key that never paid. Only a reading of every ledger tells the two apart. That test is expected to fail.

**Why nothing short of that will do.** A header commits to payments by their place, and to outputs by their number, but to nothing by owner. Say a wallet leaves one ledger unread. In one run that ledger has a payment which spends
the key's first deposit. In another it has a stranger's payment instead, and that deposit went to the stranger. A lying node shows the same history in both, with a true receipt for each entry. The wallet must pay in the second run, so it pays in the first.
A mend needs an index by owner that headers commit to, which is a new version of the protocol.
