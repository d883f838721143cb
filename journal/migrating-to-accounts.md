# Beginning on an account, and upgrading old books

**The problem.** A gateway's books are now a function of its account's log. So empty books must find that log from the first day's folder and the seeds, no old `gateway.toml` may undo what the log says,
and books that held money in outputs must become the log's base without losing or repeating a payment. [The guide](../docs/gateway/upgrade.md) has the steps.

## Finding the beginning

| Option | Verdict |
| --- | --- |
| The account's state names the ledger before its opening, by number and hash | Chosen. One proof of the accounts gives both the address and where to start. It cost 40 bytes, and a change to protocol 2 before its release |
| Write that ledger into the folder | The first day's folder may be from before the first start |
| Search the headers by the certificate's date | A renewal loses it, and it trusts the admin's clock |
| Start from the genesis | Nodes prune, and a new firm would read years of ledgers |

`certify` stays offline, so all that the mandate needs rides in its `--gateway-key`. That word also says whether the base will be empty, and so does the account's name. Otherwise a twin with a
mistyped `database` could write an empty base in the middle of an upgrade, and the first whole base counts.

## Telling an edit from an older file (bug 29)

Deleting the newest token gives the very text that the file had before. So a rule that looks only at the text either ignores that revocation, or lets an older file revoke a newer token.

- A number in the file, which the gateway raises, tells them apart. But the systemd unit had `/etc` read-only, and so do containers.
- The time of modification survives an image, but not a plain `cp`. It decides only where the number cannot.
- First we meant to ignore every file with a low number. Then an operator who restores a folder and deletes a leaked token would get only a warning. So the log keeps a fingerprint of each file,
  and an earlier file that has been edited stops the start.

Tokens, rules and partners are one record, since separate ones could be posted in part. The head names the ledger that last changed it, so a token's check needs no read.
A base carries whether the firm screens, since `import` and a deposit can both come before the first start.

## The upgrade

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Sweep or base first? | The sweep. It ends every old copy's power to pay, so books that have then seen no strange spend know every key that paid | With the base first, payments need not wait. But an old twin could pay a key after it |
| Who posts the ledgers that the old books lack? | A small copy of the old rules, in memory, over tables that never change again | Demanding books at rest leaves no way for a gateway that was killed, and deposits never rest. Writing to the old tables needs a way back when another copy's base wins with an earlier ledger |
| What stops an old program? | The new schema's migrations, which it does not know, and renamed tables | An alarm, which its `resume` would clear |
| When are doubts judged? | Inside the transaction that sets the tables aside, so a refusal leaves no trace | Afterwards, when the old program's `resume` is no longer a remedy |
| The salts of old personal details | From the seed, so any backup gives the base's hashes | Random ones would make every backup from before the upgrade lose all names. The price is that the seed can test a guess at an erased one |
| Webhooks' ids before the base | The old program's | A restored copy would report a deposit again under a new id |
| Consent for books that have lost keys | It draws a key prefix, as `resume` did | Consent alone would let those keys pay twice |

## What went wrong on the way

- **A credit that came during the upgrade was not locked.** Its review was carried as refunded, since only the old tables' reviews were known to hold money. Books at rest showed nothing. Books that were killed under load had one such credit among 144.
- On PostgreSQL, two old views depend on a third, so the order of dropping matters. SQLite does not care.

## Speed

Each row is one run of `tests/releases/large.js`. It shared four Xeon cores with the five nodes, the database and other work, so these are rough. The database's files were in memory.

| Books | Catching up | Sweeping | The base | All, with loading it | Memory |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL, 100,000 customers, a million outputs, at first | 215 s | 20 s | 2.0 s | 263 s | 680 MB |
| The same, now | 2.9 s | 5.9 s | 1.3 s | 29 s | 680 MB |

At first each entry of a bulk deposit went through all 250 of its payment's outputs. The machine's load differed, which accounts for the sweeps.
With 50,000 customers on SQLite, an upgrade was killed after 32 of its base's 124 appends. Of two commands that then ran at once, one finished in 14 s. The other gave up on the file's lock, which a start would have tried again.
Books with millions of payments were not tried, and all of theirs would be in memory at once.
