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
| `b1076c98` | Clients' requests against every promise | 1301 to 1303 |
| `b1076c98` | Restores, rebuilds and erasures | 1320 to 1333 |
| `b1076c98` | Wallets and keys across restarts of the network | 1340 to 1350 |
| `338808bb` | The mends to wallets and books | 1360 to 1366, and 1376 to 1378. Four came from a mend |
| `303143b2` | Clients' requests against every promise, in six campaigns | 1501 and 1502 |
| `303143b2` | The upgrade from 0.2.0, and the operators' tools | 1520 to 1523. All had worked in 0.2.0 |
| `303143b2` | The gateway's API, its connectors and wallets, with the mends to quotes, payouts, the treasury and sponsored firms | 1540 to 1543 |
| `1ad16495` | The mends to wallets and nodes, and their changed tests | 1620 to 1623. All came from a mend, or were made worse by one |
| `1ad16495` | The mends to the gateway, and their changed tests | 1640 to 1644. Three came from a mend |
| `bac38c5d` | [Clients' requests against the promises](promises-at-bac38c5d.md), in five campaigns | 1660 |
| `bac38c5d` | The mends of 1502, 1620 to 1622 and 1640, and changed tests | 1680, which came from a mend, and 1681 |
| `68c05681` | [Clients' requests against every promise](promises-at-68c05681.md), in nine campaigns | 1701 to 1704 |
| `68c05681` | Wallets, the gateway's API and its files, beside release 0.2.0 | 1721 to 1724. The first came from a mend |
| `68c05681` | Upgrades, backups and ways of setting PostgreSQL up, beside release 0.2.0 | 1741 to 1747. All had worked in 0.2.0 |
| `fd53680f` | The mends of 1741 to 1746, and changed tests | 1761 to 1764. All came from a mend |
| `21f52418` | The mends of 1701, 1702 and the wallets | 1781 and 1782. Both came from a mend |

Nobody independent has tried the mend of 1590.

For many mends, the independent test only ran the first case again: 310 to 312, 315, 321 to 323, 326 to 330, 332 to 334, 401 to 403, 405 and 408 to 410. Nobody independent has tried
the mends of 1060 to 1094, the veto of a recovery (1100), or many of the 600s and 700s. The mends of 1003, 1042 to 1051 and 1125, and those to the treasury's old data, were only read.

## The promises at `2185c953`

Of 217 promises, 85 held and 21 broke. Another 68 held in that check, but had a known bug which it did not stage, and 43 were not exercised. "Held" often rests on one plain case.
Five of the 21 were false alarms: its clients never decided the credits that a restore had left for a person. At `c4a70cc3`, [159 held, 32 held in part, 12 broke and 14 were not exercised](promises-at-c4a70cc3.md).
Two later checks ran on overloaded machines, and so could judge no bound of time. At `b1076c98`, [95 held, 74 held in part, 3 broke and 45 were not exercised](promises-at-b1076c98.md).
At `303143b2`, [those figures were 91, 62, 3 and 61](promises-at-303143b2.md).

## Leads that nobody has followed

- Bug 823 probably also follows from a plain disk budget, once 65,536 headers are pruned. By reading, it does so only while the archive is down: a pruned header is read in the background, and the next request is answered. That was not staged.
- Some replies of gateways took over 21 s on starved processors. Only those in a stall were traced (1007).
- An archive once failed its audit just after its node had crossed a restart by snapshot.
- A gateway's reads once got `try_later` while `/ready` passed, as both its nodes restarted in a stall.
- The first order after a restart that gave up a wallet's baton once ended `expired`.
- `recovery send` of a superseded file says that the account has the key.
- The lock-out of bug 1501 may also cover a needed validator's requests for batches and history.
- After a restore, gateways twice logged a rival on another database that did not exist. With two databases, two customers once got one phone number.
- A `--clean` dump of 0.2.0 in a named schema gave errors at `DROP SCHEMA`.
- A `--sweep` of 20,000 customers can pass a node token's rate and fail, as it does in 0.2.0.
- A desk's penalty is saved before the reply, so a hung database could lengthen a `try_later`.
- A `psql -1` restore under loaded gateways deadlocked about 95 times in a row.
- `Freshness::needed` compares the gateway's clock with close times, as bugs 1702 to 1704 did.
- With only one sound node beside a stalled one, the case of bug 1724 never finished. That was before its mend.
- `PGSSLROOTCERT=system` is read as a file's name. A PostgreSQL type called `admission`, or an SQLite table called `spares`, stops the upgrade.
- By reading, a search by a phone number that two customers have finds only one of them.
