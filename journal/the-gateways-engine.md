# The gateway's engine

**The problem.** [The books on an account](books-on-accounts.md) were pure rules. A gateway needs loops that drive them, and those must hold up when the database goes back, a twin runs, or a node lies.
[The guide](../docs/internals/books.md#the-gateways-loops) says what the loops do.

## Twins

The ledger accepts two appends only if one names the other. Two writers that know nothing of each other therefore void each other's appends, and the busier one always wins.

| Option | Verdict |
| --- | --- |
| One writes, and its twin forwards requests, as first designed | Not built. It needs each twin's address, a secret and TLS between them, an election, and a second path for partners' requests. A command such as `import` would need a port too |
| Let them race | This is what copies on two databases do. Beside 64 busy back ends, a copy with one request lost at least five times in a row, and failed `/ready` |
| **Take turns, and share the appends in flight through the database** | Chosen. Beside 64 back ends at its twin, a lone one paid 101 times while each of those paid 95, and no append was given up. It needs no setting |

It costs a lock and a row for each append, also with no twin. The table is unlogged, so that is no flush. SQLite has one writer for a file, and a turn would wait for every posting, so there the table has its own file.
Unlike in the design, a decision is in the database before it is posted. But nobody is answered from that row, and the ledger's conflict check still decides.

A writer learns what became of its appends from the last 256 ids in the books' head, in the same read that it decides from. Hearing of them from the follower would miss those that a twin posted.

## Reads from books that are behind

A layer around the API's routes was the first idea. But the database can fail over between that layer's check and the route's query, and each new route could forget it. So the check is in `Database`: the round trip that begins a snapshot
also reads its ledger. A caller has to opt out.

After a start, only a ledger that closed since shows that the books are current. On a resting network that took up to 8 s, for each start and each command. Asking nodes for their newest ledger would trust them,
so the gateway sends an empty append. The price is that a gateway which starts during a stall gives no balances. A snapshot of memory whose clock shows no gap can still give an old balance until its next ledger. It decides nothing from that.

## The database

Bug 152 came from the pool of sqlx, which knows one host and keeps a connection to a standby for 30 minutes. Its hooks cannot try another host, and it retries a refused connection until its own time is up. We had already
wrapped it to end its waits, so a small pool replaced both. A new connection must be writable, and tells when its server started. Once another server has answered, statements that wait on the old one end.

| The former primary | From the promotion to the next payment, under load, in one run |
| --- | --- |
| Came back as a standby | 0.1 s |
| Froze, with its connections open | 2.5 s, of which 2 s is the wait for an idle connection to answer |

PgBouncer 1.18 keeps neither settings nor named statements from one transaction to the next, and sqlx prepares a statement in a round trip of its own. So every session is a transaction with local settings, and statements have no names.
That doubles the round trips of a statement, also without a pooler. A setting would spare them, and would be a second mode to test.

**A mistake:** the new pool began transactions in plain SQL, so sqlx's migrator did not know that it was inside one. SQLite refused its `BEGIN`. PostgreSQL would have committed early, and let go of the lock.

## Floods

The old books put bulk deposits in a queue, with rules for balances, history and restarts while they waited. Now 128 consecutive outputs share a row, and one payment makes one entry for each customer, so 100,000 outputs in 400 payments are about 1,200 rows, and there is no queue.
A shop withdrew those in one payment, which ends bug 130. What is worse than before: a payroll from a wallet to many customers writes two rows for each, and later ledgers wait for that.

Customers' outputs in the genesis were a table with claims and disputes. Now the sweeper keeps 16 bytes for each in memory, and tries to sweep it. Only the ledger's answer counts, so a lying node can start no dispute.

## Another chain

Finding the ledger at which two chains part would take a stored hash for each ledger, or a node's word. `rebuild` instead copies the answers and customers aside, posts everything again, and lists those that differ.

## Speed

`load.js` with 100,000 customers and 7 s at each rate, on 32 EPYC cores that ran nothing else. The old gateway (`7f913fb3`) and the new one ran in turn, three times each. In the new one's third run, its processors waited 91 s for the host.

| Payments a second | Old: p99 in ms | New: p99 in ms |
| --- | --- | --- |
| 1,400 | 240, 178, 181 | 173, 176, 188 |
| 2,800 | 530, 553, 536 | 210, 233, 706 |
| 5,600 | 47%, 40% and 42% failed | 365, 392, 1,424 |
| 8,400 | 62%, 59% and 66% failed | 17%, 17% and 40% failed |

So it carries about twice as much, and **12,000 a second is not reached.** Three things are worse. At 1,400 a second the gateway and its database take 3.1 cores, where they took 2.1. Importing the customers takes 11 s, where it took 5.6.
And webhooks, which kept up with what the old gateway could pay, fall behind at 5,600.

At 8,400 the writer is the limit: its turns take their whole 250 ms, while postings take 150 to 180. Not tried: loading the rows of a whole turn at once, keeping rows in memory between turns, one statement for all tables' rows,
and deciding one group while the next one's rows load. Uneven traffic and a million customers were not measured.
