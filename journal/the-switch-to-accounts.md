# The gateway's switch to accounts

**The problem.** A gateway's database was the only record of its decisions, and each customer had one address on a ledger that every member reads. Bugs 24, 26, 29 and 126 to 129 came from the first,
and 130 and 131 from the second. [Books on an account](books-on-accounts.md) remove both causes. This entry is about serving them, and what that cost.

The parts have their own entries: [the engine](the-gateways-engine.md), [decisions](decisions-on-accounts.md), [remittances](remittances-in-one-ledger.md), [reads](reading-the-books.md)
and [the upgrade](migrating-to-accounts.md). [An independent reading](checks/reading-the-switch.md) and [the outside check](outside-check.md) came after.

## What went

Witnesses, marks, fingerprints, the beacon, withheld decisions, salted nonces, alarms about restores, rescans, the choice and splitting of outputs, the desk's leases, the submitter's hedges,
and the deferral of bulk deposits. So did the commands `restored`, `resume` and `rescan`. The chapter on restores had 135 lines, and has 23.

## What was wanted, and what was reached

| Wanted | Reached |
| --- | --- |
| The original answer after every restore, with no operator | Yes, after backups, images, empty databases, lagging standbys, a crash behind PgBouncer, and clones |
| A shop withdraws 100,000 receipts in one payment | Yes |
| Paying again within 5 s of a promotion | 0.1 to 2.6 s |
| Books of both releases upgrade whole, also if killed | Yes |
| Less source than 22,021 lines, tests aside | **No.** The gateway has about 22,900, of which the upgrade takes 2,100, and `trellis-books` has 5,300 more |
| 12,000 payments a second at one gateway | **No.** 5,600, where the old one failed 40% of those. Nothing is tuned |
| 5,000 exchanges a second through a desk | **No.** One run on busy cores kept up with 500, and had a p99 of 6.2 s at 1,500 |
| A p99 of 1.15 s and 1.4 s between regions | Not measured |
| Dust holds up no other payment | **No longer.** 508,000 outputs to 10,000 customers took the others' p99 from 0.13 to 13.7 s, on busy cores |

## How the campaigns judge now

The ledger no longer shows a customer's debit. It shows what moved between firms, and the answers say whose money that was. From those two the check works out every entry
that each history must have, and compares the books, the webhooks and the account's balance with that. A restore used to excuse a lost key, event or position. Now it excuses only lost personal details.

The directed tests of restores passed at their first run, but for a misleading error and details that were never fetched again. The campaigns then found what those could not, since they have twins and change seeds under load:

- **[Bug 164](bugs/bug-164-a-twin-without-the-new-seed.md),** in which a twin skipped its own firm's records.
- **A change of seed made a tenth of all remittances expire,** since it ends an account's open transfers, and a stalled partner had left many open. A transfer that lapses before its expiry now leaves its key undecided.
- **Two copies of one request got different answers,** since only the copy that made the offer waited for the payee's name.

## The first whole run of the tests

On `480479e7`, 23 of 25 steps passed. The linter found an unused name, and two tests of the gateway failed by their own faults. One did not undo its doctoring of the books.
In the other, `pg_restore` lost six deadlocks in a row to busy gateways, so the restore never happened. It now ends the sessions that block it. Nobody else has judged those two changes.
