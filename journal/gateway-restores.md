# Books that the database checks, and that know when they are out of date

**The problems.** Attacks on running gateways showed that the books were trusted too much. An issuer could overflow a firm's reports with
five payments, and 0.01 of an asset with 18 decimals was never credited. A restored database reported a remittance again under a new id,
and paid a forgotten key a second time. So did the documented way to make a twin, which copied the SQLite file. And `retry: false`, which
the guide read as "no money moved", was said about paid keys by a twin that lacked an asset, and for a revoked token.

Options without numbers were weighed by argument only.

## Amounts

An output holds up to 2⁶⁴ − 1 units, and a day's turnover has no bound.

| Option | Against it |
| --- | --- |
| `BIGINT`, with a table of outputs that are too large (as before) | Money that is never credited, and sums that still overflow |
| Padded text in both databases, added up in Rust | A day's report would read every entry out of the database. The firm's own SQL could not add |
| Two integer columns in both | Every query and every tool has to know |
| **`NUMERIC` on PostgreSQL; decimal text on SQLite, with two generated columns to add up** | Two migration files, which a test compares. SQLite's views are inexact beyond 2⁶³ |

sqlx's `Any` driver cannot read `NUMERIC`, so the gateway now uses the two drivers directly. Batches still go *in* as one JSON parameter.
As `jsonb` they were no quicker: 2.9 against 2.4 µs for an output, and 6.6 against 5.0 for an entry.

## What foreign keys cost

A payment causes about fourteen checks. We expected them to be lost in the noise, and the database's load rose by half. The gateway has
PostgreSQL plan every statement anew, since its tables grow from nothing, and that setting applies to each check as well: 22 µs for a
customer and 14 for an asset, against 9 and 3 with a cached plan. So the checks are deferred, and the commit runs with cached plans.

| At 1,400 payments a second | Database, cores |
| --- | --- |
| No constraints | 0.60, 0.64, 0.67 |
| Checked at once | 1.02 |
| Checked at the commit | 0.75, 0.75, 0.76 |

These are with 100,000 customers on a machine at load averages of 45 to 125, where waits could not be compared. What is left is 14% of the
time that the database spends in statements. Leasing webhooks takes 10%, and planning 11%; those are where to win it back.

Two tries at that failed on the same busy machine. Asking for seals every 2 ms instead of 10 took 1 to 4 ms off a median of about 100,
which is within the noise. Keeping every plan for a second, by putting the time in each statement's text, made posting slower (54 and 62 ms
against 29 and 33 without constraints), and one of its two runs fell behind.

## Noticing a restore

No one sign is enough, so each raises the same alarm.

- **An unknown spend** is proof, but comes only once the follower has caught up. A backup that is ten seconds old counted as in sync, and
  paid first. So after a start a gateway waits for a ledger that closed since, which takes about a second.
- **An earlier ledger than before** catches a restore under a running gateway at once.
- **Another file or table** catches a copy, and a restore after which the only lost payments are of lost customers. We left out
  PostgreSQL's timeline, because failing over to a synchronous replica changes it too, and must not stop payments.

A mark in a file beside the seed would also catch a disk image, or an empty database. But the systemd unit makes that folder read-only,
and a twin has its own. Writing each key's tag into its payment would let restored books answer for forgotten keys by themselves, but
`reference` belongs to the customer. So the operator is shown the forgotten payments, and clears exactly the list that was shown.

## The rescan

Winding the books back would need every spent output kept, at a cost to every payment. Taking a node's list of unspent outputs would
believe one node. So the rescan reads old ledgers again, proves them by their hashes up to the books' own last ledger, and posts the
difference in one transaction. It holds what it finds in memory, so it suits lost customers; lost books use `start_after_ledger`.

## "No money moved"

Making more errors `retry: true` was not enough: `key_reused` and `bad_request` are not worth retrying, and still say nothing about the
key's first request. So the two questions have two fields, and `unpaid` is set in one place, from the refusal that the key has recorded.

## What an independent attack found

A reader who had not written the gateway attacked it, and brought a failing test for each of these.

| Attack | Cause | Mend |
| --- | --- | --- |
| With an empty database, a paid key got `unpaid: true`, which tells the back end to pay again. A backup copied over the SQLite file paid a key that had been refused. | All that a stopped gateway knew about its books was in those books. | The furthest ledger that it has seen is now kept in `last_ledger_file`. |
| A restored desk reported a trade's price as `deposit.received`, after it had reported the trade. So did the change of a missed output, with no alarm. | The sign of an amount decided what an entry was. | An entry of a customer who signed is never a deposit. |
| Paused books had a remittance paid to a phone number's former holder, and quoted a former rate. | The alarm stopped only signing. | It also stops look-ups, announcements and quotes. |
| A second `move` of the same file gave two sets of books that both paid. | It dropped the alarm that the first had left. | Books with alarms do not move. |
| A partner could have other terms screened under the id of terms that had passed. | The reference covered only a nonce. | It covers the whole announcement. |
| A desk signed a payment of a format that is not defined yet. | It looked only for the one extension that it knew. | It signs only the plain format. |

The ledger cannot take the file's place: a customer's address cannot be recognised without its id, and a refusal never reaches the ledger.
The file is no help when an image of the whole machine puts it back too. That case remains, and the guide says so.

## What a second attack found

Another reader attacked the gateway and `net`, again with a failing test for each finding.

| Attack | Cause | Mend |
| --- | --- | --- |
| A backup made right after a `move` paid a key that had been refused since. | Books that had just moved were excused from every sign of a restore. | The excuse is gone. Instead, the file that they left takes no more ledgers. |
| Books that had not caught up since a start told partners a payee and a rate. | Only an alarm stopped that, and an alarm may need the ledgers that they lack. | Partners are told these only while the gateway would pay. |
| A partner had the desk sign and submit 240 outputs of its own in one trade. They count against the growth that the desk's firm is allowed. | The desk checked only its own outputs. | It allows nine to others. |
| Strangers who never read `/openapi.json` took 726 MB, on 400 connections. | Each reply was made anew. | All share one copy. |
| Strangers who asked `/ready` took remittances' p99 from 147 to 521 ms. | Each request queried the database, ahead of the firm's own reads. | Requests within 20 ms share a query. |
| A partner took 425 MB, with 2,000 padded requests that waited their turn. | Its share counted requests, whatever their length. | It counts parts of 2 KB, and bounds those that wait. That left 233 MB in bodies being read, so a partner's longest body is now 32 KB (220 MB), and a connection's buffer 16 KB (167 MB). |
| A gateway that started while a frozen twin held the SQLite file gave up and exited. | Only PostgreSQL's passing errors were waited out. | A locked file is too. |
| A client that had filled a port pushed out each newcomer before it could say who it was. | Strangers made way first. | A client with over half makes way first. |

## What a third attack found

A third reader began with the deposits that wait. It found no way for a stranger, a partner or a node to take money, and these three faults.

| Attack | Cause | Mend |
| --- | --- | --- |
| After two restores in a row, the second from a newer backup, the books paid with no alarm, though they had forgotten refusals. | The first restore lowered `last_ledger_file`, and its alarm was lost with the books. | The file never goes back. |
| A file that the books had left still created customers, whose deposits the moved books would miss, and took new phone numbers and rates. | Only signing and posting asked whether the books had moved. | Those changes ask too. |
| Reconciliation could call a day over while its totals lacked deposits that had been set aside since the report began. | It went by the last ledger posted. | It goes by the oldest deposit that waits, in the same snapshot as the totals. |

A copy of an SQLite file still takes new customers while it is paused. It cannot be told from a restored backup, which must take them.

## What a fourth attack found

A fourth reader began with those three mends, and found them sound. It found no way for a stranger, a partner or a node to take money, and one fault,
which needs a second holder of the seed.

| Attack | Cause | Mend |
| --- | --- | --- |
| A spend that gave a customer back just what the books saw it spend raised no alarm, though it may have taken missed outputs too. A rescan then credited its change again, and rewrote a later payment of 5 as an unknown spend of 10. | Alarms and rescans both go by entries, and a payment that changed no balance left none. | An unknown spend always has an entry, which may be of zero. |

A move with bulk deposits waiting, and two gateways that then credit them, now have a test, which found nothing. A payment that needs a waiting
deposit is still refused for good. That agrees with the balance that the customer is shown, and no money moves.

The follower's memory is not mended, and was only read. It holds up to 40 unproven ledgers of 64 MB on their way in, and 500,000 unproven payments of
any length. The cause is that bodies are downloaded before their headers are proved. Reversing that may add a round trip to every confirmation, so it needs measuring.
