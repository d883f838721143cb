# Bugs 1086 to 1088 and 1090 to 1094: ways round the wallets' mends

**Who found them.** An independent attempt to break the mends of bugs 842, 1101 and 1102. None was released.

| Bug | How it showed | The cause | The fix |
| --- | --- | --- | --- |
| 1086 | After a restart, one node's old receipt confirmed a payment that was given up | Seals on such a ledger stay valid | A confirmation in doubt needs witnesses too |
| 1087 | A wallet repeated `confirmed`, if one plan had gone and another come | Records counted the installed restarts | They name those that had taken effect |
| 1088 | 2,000 orders of the SDK took up to 16 s | One receipt for each, and often a reading of the map's changes | A ledger that has many of a wallet's payments is proved whole, by its list |
| 1090 | A restored journal paid twice | A journal without a baton passed over an oldest output that an exchange had reserved | It waits for that output |
| 1091 | A follower left without its leader | A journal with a column for each field dropped the new ones | They are kept within `payment` |
| 1092 | A wallet that lacked a restart waited for ever for a node that was gone | It could check no receipt, and had one witness | After 10 s it fails, and names the restart |
| 1093 | A key with money was told that it had none | The outputs were taken from the witness that answered first, which was stalled | They are taken from the newest |
| 1094 | A first payment took over 5 s | A witness hung | It gets 2 s if another can take its place |

**The cost.** While a plan is installed that has not taken effect, each repeated key is asked of two nodes again.

**The tests.** `tests/wallets/a_stale_journal_pays_nothing_twice.test.js` has 1090, and its journals refuse unknown fields. `tests/operating/a-wallet-forgets-what-a-restart-gave-up.test.js` has 1086 and 1092 for the SDK.
`tests/wallets/no_one_node_decides_an_answer.test.js` has 1088. `a_wallet_moves_on_from_a_stalled_node.test.js` has 1093. 1087 and 1094 have none.

**What is left.** A payment that was still unanswered at the restart can be confirmed by one node's receipt from a ledger that was given up.
A wallet that lacks a restart does not pay on beside a dead second node, as it did before it asked for receipts. Beside a hung witness, three first payments still took 4.2, 7.3 and 7.2 s on a busy machine.
