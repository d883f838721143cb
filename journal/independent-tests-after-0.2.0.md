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
| `c4a70cc3` | Clients' requests against every promise, in eight campaigns | 1001 to 1007 |
| `c4a70cc3` | The core, and the node operator's tools | 1020 to 1027 |
| `c4a70cc3` | The back office, connectors, wallets and the SDK | 1040 to 1055. Four came from a mend |
| `0ae6cf61`, with the mend of 633 | The mends to the gateway, above all the spare copy, and their changed tests | 1060 to 1071. Nearly all are faults of those mends |
| The same | The mends to nodes, and their changed tests | 1073 to 1078. The first was a fork, so the mend of 633 was undone |
| The same | The mends to wallets and accounts, and their changed tests | 1086 to 1094. Two paid a key twice |

For many mends, the independent test only ran the first case again: 310 to 312, 315, 321 to 323, 326 to 330, 332 to 334, 401 to 403, 405 and 408 to 410. Nobody independent has tried
the mends of 1060 to 1094, the veto of a recovery (1100), or many of the 600s and 700s. The mends of 1003, 1042 to 1051 and 1125, and those to the treasury's old data, were only read.

## The promises at `2185c953`

Of 217 promises, 85 held and 21 broke. Another 68 held in that check, but had a known bug which it did not stage, and 43 were not exercised. "Held" often rests on one plain case.
Five of the 21 were false alarms: its clients never decided the credits that a restore had left for a person. At `c4a70cc3`, [159 held, 32 held in part, 12 broke and 14 were not exercised](promises-at-c4a70cc3.md).

## Leads that nobody has followed

- Bug 823 probably also follows from a plain disk budget, once 65,536 headers are pruned. By reading, it does so only while the archive is down: a pruned header is read in the background, and the next request is answered. That was not staged.
- Some replies of gateways took over 21 s on starved processors. Only those in a stall were traced (1007).
- The SDK's `exchange` may drop `wants.reference`.
- An archive once failed its audit just after its node had crossed a restart by snapshot.
- A gateway's reads once got `try_later` while `/ready` passed, as both its nodes restarted in a stall.
- The first order after a restart that gave up a wallet's baton once ended `expired`.
- `recovery send` of a superseded file says that the account has the key.
