# Reading the gateway after its move to accounts

Random runs start from books that the new program made. So the new gateway was also read, by someone who wrote none of it, for ways to lose money, pay a key twice,
change a final answer, lose stored data, get around a control, or leak a customer. It took half an hour.

## What was read

| Part | Found |
| --- | --- |
| `upgrade`, most of `account`, and the posting of a base, beside the old program's tables, gate, `resume`, refunds and deferred deposits | [Bugs 170 to 172](../bugs/bug-170-to-172-upgrading-restored-books.md) |
| `deciding`, `posting` and `reader` in `crates/books`; `intake`, twins' flights, the sweeper, `rotation`, `policy`, the reviewer and most of `orders` | Nothing new |
| `remittances`, `partner_api` but for its allowance, offers, recalls and the link to a partner | Nothing |

What worked was to take each column of the old tables, and ask who reads it now. Nobody read `resends` or `doubted_ledger`, and `withheld` was read for one of its three purposes.

## Seen, and left as it is

Neither has a test.

- If the first sign of a loss comes during the sweep, as from an old copy that still pays, a firm with no screening service does not hold the credits since its backup.
- The upgrade has the whole base in memory, and first builds it after the sweep. A row that it cannot convert would stop it when the old program no longer runs. No such row was found.

## What was not read

The follower, the database's layer, webhooks, every read and page of the API, reports, `rebuild`, the mandate, partners' identity and encryption, the records' envelope, and
the ledger's own rules for accounts. Nothing was run on large books, or with a real old gateway beside the upgrade.
