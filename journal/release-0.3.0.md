# Release 0.3.0: the upgrade, followed under load

The upgrade from `c65f484a` was spread over the changelog and two pages, and nobody had taken it whole. It is now [one page](../docs/operating/upgrades.md).
`tests/releases/follow_the_page.js` follows it, and runs its `sh` blocks as they stand.

The network is founded by `c65f484a`'s program, and has five nodes. North has twins on PostgreSQL, east has SQLite, and south is the desk. They send payments and remittances in an open loop, in two assets of which one can be frozen,
some with an exchange and one in twenty without the money. A wallet of the old program pays throughout. At the end, and again after a rebuild, every key must get its first answer, every balance must be the sum of what was confirmed, and each remittance must have had one webhook.

## What following it found

| Finding | What was done |
| --- | --- |
| **A gateway never started beside a busy twin on PostgreSQL.** It tried 97 times in 120 s, and held the twin up for 500 ms each time | Mended, as below |
| The older twin pays nothing on the migrated database, but passes `/ready` | The page says so, and has it replaced at once |
| The older program does not refuse migrated books. We had guessed that sqlx would, but it is asked only when a migration is missing | The page forbids it. The same is true of 0.3.0 and a later release's books |
| A gateway that restarts with the new certificate moves its records by itself. The page's second `rotate` then said "put the new seed there" | The message and the page say that the move is done |
| We guessed that an older gateway stops at the first guard. It reads only the results of others' appends, and goes on | Protocol 4 waits for nodes and auditors alone. Such a gateway would miss a freeze that shared an append with a guard, so a test pins that none does |
| `pg_restore --clean` of an older dump fails on the newer tables, and `c65f484a` could put erased details back (both from the independent tester) | Two steps in the changelog |

**The twin.** A start first locks all tables against writes, to check them. Each of the twin's transactions reads `admission`, and then waits for one of those locks. The migration then needs `admission` to itself, and gives way after 500 ms.
A busy twin always has such a transaction, so this never ends. A longer timeout would only make it a deadlock, and "stop both twins" would leave the trap for the next migration.
So a start that will migrate locks `admission` first, and the twin's transactions wait there with nothing in hand. `every_step.test.js` fails without that.

## The waits

One run, from `c65f484a` to `e0852ec0`, at 200 orders a second on one crowded machine. Each step includes 5 s after it. All 14,556 orders ended as confirmed or for lack of money, and the wallet paid 623 times with no failure.

| Step | p50 | p99 | The longest, in seconds |
| --- | --- | --- | --- |
| Before | 0.17 | 0.31 | 0.52 |
| One node, and back to the old program | 0.15 | 0.28 | 0.36 |
| All nodes | 0.17 | 1.15 | 1.57 |
| Gateways, the worst of three firms | 0.18 | 0.67 | 2.24 |
| Protocol 4 | 0.15 | 0.26 | 0.30 |
| Records, the worst of three firms | 0.13 | 0.23 | 0.54 |
| After | 0.10 | 0.19 | 0.21 |

Three other runs after the mend passed too, at 40, 60 and 100 a second. In the first two, east kept its old gateway until the others had protocol 4 and version 2, and in the second we counted 19 guards in 40 ledgers meanwhile. The worst p99 of those runs was 1.74 s, during a move of the records.

## The rest

| Checked | Result |
| --- | --- |
| Saved networks | Those of 0.1.0, `5c0b2fb9`, 0.2.0, `c65f484a` and 0.3.0 open whole, and give their old answers before and after a rebuild. That of 0.2.0 was saved at `9afe9639`, and no migration or encoded type changed between that and `2185c953`. That of 0.3.0 was saved at `e0852ec0`, with recalls, cards, terms, a core's account and checkpoints |
| Kills | A migration halfway, with its database, and first starts, `rotate` and `rebuild` after seven delays from 10 to 640 ms. No answer changed |
| The tutorial of `c65f484a` | Every command works. One prints `{"name":null}` for the payee, which is the changelog's step 3 |
| The command line and both OpenAPI documents | No command, option, route or field of `c65f484a` is gone |
| Installing | From a `file://` Git URL, the program pays a remittance and the SDK an exchange. The archive of `scripts/release` confirms a payment, and its SDK imports |
| A reading of the compact records' decoder and of the checkpoint's file | No input was found that panics or is misread. A new test changes each byte of a checkpoint, and cuts it at each length. A refusal's four spare flags are ignored, so a later form needs a first byte of its own |

## Left out

- **The pause at a large firm.** A migration reads all tables first, and the firm's orders wait for that. Here it took under a second. It was not timed with millions of customers. Books that are marked as whole could skip it.
- Separate machines, the full rate, and faults during the steps.
