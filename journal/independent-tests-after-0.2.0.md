# Independent tests after 0.2.0

Each test was made by someone who had not written the code, on the real programs. The verdicts are model-labelled.

| Build | Part | Bugs found |
| --- | --- | --- |
| `2185c953` | Twelve parts, from the ledger to the back office | 301 to 742 |
| `2185c953` | Clients' requests against every promise, with liars, reloads, screening, freezes, erasures, an upgrade and partial restores | 801 to 804 |
| `2185c953` | The ledger's rules and the node's API | 820 to 827. The first is a fork |
| `2185c953` | The operators' tools | 840 to 850 |
| `aa11cde8` | The mends to restores, tools, wallets and archives | 870 to 876. Four came from a mend |
| `aa11cde8` | The mends to payments, remittances, the treasury, forms and files | 885 to 891. Four came from a mend |
| `6abe15ab` | The mends to personal details, searches and half restores, and every changed test | 900 to 902. Two came from a mend |

For many mends, the independent test only ran the first case again: 310 to 312, 315, 321 to 323, 326 to 330, 332 to 334, 401 to 403, 405 and 408 to 410. Nobody independent has tried
320, 324, 337, 338, the mends to nodes, or most of the 600s and 700s.

## The promises at `2185c953`

Of 217 promises, 85 held and 21 broke. Another 68 held in that check, but had a known bug which it did not stage, and 43 were not exercised. "Held" often rests on one plain case.
Five of the 21 were false alarms: its clients never decided the credits that a restore had left for a person. The check has not been repeated on the mended programs.

## Leads that nobody has followed

- An archive with damaged headers, snapshots or restore points passes its audit.
- `archive receipt` with a wrong `--ledger` says that no ledger has the payment. `wallet connect` takes a firm that does not exist.
- Bug 823 probably also follows from a plain disk budget, once 65,536 headers are pruned.
- A node that is cut off gives a closing balance for a period that it has not seen end.
- One firm can block an admission by naming a watcher after the newcomer.
- `wind-up` may call an account empty when a negative `_suspense` cancels what customers are owed.
- With screening, a restore at an issuer holds a redemption's credit for a person, while the firm sees `awaiting_issuer`.
- A customer whose creation and block were both given up by a restart came back unblocked.
- A `retry` before a payout's approval turned off the check of bug 309, and paid a number's new holder. It was seen once.
- An erasure cancels open payouts, also for a token that may not cancel them.
- The SDK may share bugs 842 and 844.
