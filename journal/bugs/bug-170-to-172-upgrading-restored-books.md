# Bugs 170 to 172: the upgrade dropped the guards of restored books

**Mended** before any release had them. They were [found by reading](../checks/reading-the-switch.md). The tests are in `tests/releases/restored.test.js`.

## 170: what `resume` did, the upgrade did not

After a restore, the old program's `resume` drew a key prefix, and took five more precautions. The upgrade copied only the prefix. It also left behind
two marks that books keep for good once they have resumed, so the second and third rows needed no `--newest-books`.

| What went wrong | The mend |
| --- | --- |
| A key with a review was exempt from the prefix. A payment that was held in the backup, and made by the lost books, **was made again** when an officer allowed it | The prefix holds for every key |
| The column `resends` was dropped. A review that said "it is paid only when it is sent again" was paid by the gateway itself | The held request carries that mark |
| A refund that only an `unknown_spend` remembered could be sent again, and one that only a deposit remembered was accepted again | Such entries become claims in the base |
| Decisions that had been withheld became final, so a key that the lost books had paid could be called `unpaid` or `expired` | They are left out, with their webhooks, and the key is stale |
| A credit that the lost books had held or refused was screened anew, or not at all, and a withheld `review.allowed` was sent | It waits for a person |
| Money that the lost books had moved to the next seed was in nobody's balance, and nothing swept it | The upgrade follows each customer's address under every seed at hand |
| What the lost books had paid that day counted toward no limit | It counts for its customer and for every token |

The tests had tried restored books only at the desk, which has no reviews, limits, refunds or second seed.
Refusing such books would have been shorter. But the old program cannot read the ledgers once any firm has upgraded, so a firm that had not resumed by then could never have gone on.

## 171: an old gateway that still ran could stop the upgrade for good

The new tables were made as the old ones were set aside. One is called `audit` in both, and has the same columns. An old gateway that nobody had stopped would write its next
entry there, as number 1. Copying the old log would then fail at every attempt, after the money had been swept. The new tables are now made in the transaction that fills them.
The test makes that write by hand, and does not run the old program.

## 172: nothing found the money of a customer whom the books lacked

The manual said to import such customers, "whose money the gateway then sweeps". The sweeper knew only posted deposits and the genesis, and `rescan` was gone, so the money
stayed at its addresses for good. `import --sweep` now asks a node's index. A plain import does not, since that takes a request for each address, and a node that has indexes.
