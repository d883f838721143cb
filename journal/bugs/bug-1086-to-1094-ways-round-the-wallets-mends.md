# Bugs 1086 to 1088 and 1090 to 1094: ways round the wallets' mends

**Who found them.** An independent attempt to break the mends of bugs 842, 1101 and 1102. None was released.

| Bug | How it showed | The cause | The fix |
| --- | --- | --- | --- |
| 1086 | After a restart, one node's old receipt confirmed a payment that was given up | Seals on such a ledger stay valid | A payment from an earlier run, answered or not, needs witnesses too, unless its ledger comes after the restart |
| 1087 | A wallet repeated `confirmed`, if one plan had gone and another come | Records counted the installed restarts | They name those that had taken effect |
| 1088 | 2,000 orders of the SDK took up to 16 s | One receipt for each, and often a reading of the map's changes | A ledger that has many of a wallet's payments is proved whole, by its list |
| 1090 | A restored journal paid twice | A journal without a baton passed over an oldest output that an exchange had reserved | It waits for that output |
| 1091 | A follower left without its leader | A journal with a column for each field dropped the new ones | They are kept within `payment` |
| 1092 | A wallet that lacked a restart waited for ever for a node that was gone | It could check no receipt, and had one witness | [The survivors' seals](bug-1400-a-halt-used-up-a-payments-patience.md) stand in for witnesses |
| 1093 | A key with money was told that it had none | The outputs were taken from the witness that answered first, which was stalled | They are taken from the newest |
| 1094 | A first payment took over 5 s | A witness hung | It gets 2 s if another can take its place |

**The cost.** While a plan is installed that has not taken effect, each repeated key is asked of two nodes again.

**The tests.** `tests/wallets/a_stale_journal_pays_nothing_twice.test.js` has 1090, and its journals refuse unknown fields. `tests/operating/a-wallet-forgets-what-a-restart-gave-up.test.js` has 1086 for the SDK, and `a-wallet-pays-on-across-a-restart.test.js` has 1092.
`tests/wallets/no_one_node_decides_an_answer.test.js` has 1088. `a_wallet_moves_on_from_a_stalled_node.test.js` has 1093. 1087 and 1094 have none.

**What is left.** If the node that hangs is needed as a witness, as one of two is, a first payment still waits 5 s for it. Nothing tells it from a slow node that is about to prove a lost payment, so a shorter wait would be paid for with safety.
With a spare node it waits 2 s. We tried reading all nodes at once, as the SDK does. A wallet under a million outputs then made 34 requests, more than `dust_hides_no_money` allows, so that was undone.
