# One owner for the books, and a private log

**The problem.** At `c65f484a` a remittance made 75 to 105 round trips to a database in series, and every order passed one mutex. The largest firm spent 1,300 µs of processor time on an order, and
tuning stopped near 10,000 orders a second ([the table](where-the-time-goes.md)). No seeded test could run the gateway's loops, which read the clock on 212 lines.

The design that answers this has one thread that owns the books, a private log with one commit for each turn, an embedded store, and SQL's tables filled behind. It was argued on paper.
This entry has what changed when it was built and simulated, as the crates `pages`, `engine` and `page-store`. **The gateway now uses only the engine,** and [the rest was taken out](the-switch-to-the-engine.md). Its code is in commit `0b3c781c`.

## What differs from the design on paper

| On paper | Built | Why |
| --- | --- | --- |
| A turn is one statement, the promise another, reads a third, and each twin polls for pages | **One kind of statement, the exchange,** and one under way at a time | A ledger is promised before it is posted, and its appends were committed before it closed. So the promise's own reply brings every append that the ledger can hold. With separate statements, a twin that posts first takes its twin's append for a rival's, and gives up all its own |
| A page is named by its hash, and an append names the newest page | A page has a **random name** and a keyed hash. Each append names **its own turn's page** | A hash is known only after deciding, so either the append names the page before, or the page holds the details of requests that were not recorded. Now a refused offer and a repeated order write nothing |
| Pages have positions, and a gateway that finds the database behind puts back the rest | Each copy has its **tips,** and equal tips mean equal pages. Otherwise both are walked down from the tips | Positions are used again after a failover. A first draft with a hash for each position needed a durable list of what was being put back, and on paper it still missed a page if the database went back twice. The walk keeps no state, so it can be killed anywhere |
| Keys carry their customer's count of erasures | They carry the **close time** at which their first item was read | The books have no such count, and their rows are pinned. A restart of the network uses ledgers' numbers again, but not their times |
| An erasure destroys keys when it is posted | It is also **written into a page** | A restored database has the keys again, and a store that is past the erasure never posts it again. Putting pages back now destroys them |
| A restored database gets back the appends in flight | It does not | They end within a ledger. The worst that happens is that one round of appends is decided again |
| Memory puts `promise` back after a restore | That too, but **any new incarnation of the database takes a witness** | The twin that made the lost promise may be dead. So after a failover, reads wait one ledger, and fail if the network is stalled as well |
| After an unknown outcome, read the newest page | The turn counts as lost. If its page then comes, its appends are taken over like a dead twin's | One path in place of two |
| Twins share how many appends they have seen, to tell a rival | Each works out the ledger's own conflict rule from the names in the appends | Nothing to share, and nothing that a restore can make wrong |
| SQL's tables are filled behind | Only in the incarnation of the last exchange | Else a failover loses an erasure's page, the tables move past its ledger, and a folder that is loaded from them keeps the keys for good |

One hole was in no design. A twin that is ahead destroys the key of a contact that a ledger has replaced. At a twin that lags, the profile still names that contact, so its number seems to be **nobody's,** and an
order to it would be refused for good. A fetch of phone numbers therefore waits until the books have the ledger of the folder's last ending. Without that rule, 8 of 160 seeds give a wrong holder.

## The simulator

It runs the engine and the log as shipped, with the real ledger and the real rules of the books, in virtual time. A run has one to three twins and 25 s of faults: kills, power cuts, pauses, hung disks, old and empty folders,
a database that is slow, down, restored or failed over, statements that commit after their caller has given up, stalls, and nodes that lag. Two runs in three have tiny limits, so that rows are evicted all the time.
Where only the database or only folders go back, no detail may be lost. A seed takes about 0.2 s of one core.

It found two bugs in its first hour:

- **A gateway never became ready** (2 of the first 24 seeds). Its witness was given up as beaten, and the writer went on waiting for it.
- **An erasure destroyed details that came after it** (1 of 400). They were read at one twin and kept at another that lagged, under a key from before the erasure. A key is now shared only within what the writer has posted.

`scripts/remove_engine_rules.py` takes each of 40 rules out in turn, and some check fails for each. This is how many of 160 random seeds did:

| Without the rule that | Seeds that fail | With |
| --- | --- | --- |
| A page is durable before its appends leave | 68 | Lost details |
| A ledger is promised before it is posted; a request waits for its fence | 106; 110 | A stale read |
| A start takes a witness; so does a new incarnation | 24; 1 | A stale read |
| Rows are evicted only once every open fetch would find them | 16 | Wrong rows |
| A lacking contact puts unknown numbers in doubt | 25 | A wrong holder |
| An erasure waits for its page; for twins | 27; 62 | A key that is still there |
| An erasure spares later keys | 147 | Destroyed details |
| An item that was read before an erasure is erased | 48 | Details that can be read |
| Pages are put back; their keys are; parents come first | 61; 35; 8 | Copies that differ |
| Twins share blocks | 1 | A blocked customer who pays |

Five rules were missed by those seeds and by all the scenarios that had been written ahead, and got scenarios of their own. Two of the five matter only when someone writes to the database.
So random faults are weak at races of a few milliseconds, and the simulator cannot show that no such rule is still lacking.

It has one scenario of a restart of the network, and leaves out `rebuild`, a second seed, and copies on two databases. The real copies of `page-store` are held to the same traits by eleven tests, and do not run under it.

## What the one thread costs

`cargo bench -p trellis-engine --bench owner` offers 20,000 payments within the firm a second, among 200,000 customers of whom a tenth make nearly half. Three runs side by side on an otherwise quiet machine took **29.1 to 29.8 µs a payment** on the engine's thread.
So that thread would stop near 34,000 a second. That is above the largest firm's bursts of 20,000 deals, and below the 50,000 that one gateway must reach. About 18 µs are [the rules](what-the-rules-cost.md).
The rest was not split up. It includes reading each row ahead and again, and freeing requests and evicted rows on that thread. [The private log](where-the-folder-keeps-its-keys.md) takes another 30 µs an item on its own.

## What an independent reader found

None of these had failed any seed. All five are mended, and the first two have a check that fails without the mend.

- The promise had no close time. So a gateway that had answered from ledger 100 and saved only 95 would have followed a restart from 97 in silence.
- An append's row, which can name a phone number, stayed in the database if the exchange that should delete it failed.
- A process that was far behind asked for all appends in flight, and for the turn, with every 64 pages.
- PostgreSQL with `synchronous_commit = off` could lose a promise within one incarnation, and a crash made it forget the twins that an erasure must wait for.
- A key whose wiping had failed was forgotten by the next write.

## What the switch still needs

| Part | What is there | What is not |
| --- | --- | --- |
| A driver | `tests/sim/driver.rs`, in virtual time | Threads for the engine, the log, fetches, saves and reading ledgers. `trellis-client`'s `dispatch` already sends appends |
| Details | Items by name, about a customer, a contact or the firm | The two parts of a remittance within the firm, and the payee's name that comes later. Each is one more item, under a name derived from the details' hash |
| Unpaid offers | One that is refused writes nothing | One that is authorized and lapses stays until its customer is erased, where today it is deleted. Its item needs a key that ends unless it is paid |
| The audit log, allowances, webhooks' fates, payouts' rows | They can be kept as items | A reader that folds new items into their state, and numbers audit entries |
| `lost` | The folder counts the pages that the ledger names and it lacks | Waiting 60 s before an API says so |
| Half a restore | PostgreSQL is refused until all the log's primary keys exist | A restore of data alone, or of some tables. On SQLite the caller must supply the incarnation |
| Offers of a dead twin | The engine hands over its appends | Making the offers again from the items |
| An erasure | It waits for the database, the folder and running twins | Waiting for SQL's tables |
| Version 2 of the records | Anchors, shortfalls, and giving up appends that a freeze has voided | Handing `Written::bindings` to offers. Comparing requests by `Key::is_for`. [Keying the details' hash](compact-records.md#an-independent-readers-verdicts) before it is shortened |
| A customer whose creation was never posted | Its contact's key stays | The route that erases must create it first, as today's does |
| The move to version 2 | One rekey, signed by the keys of both versions | It uses up a mandate's serial, so that is no longer the seed's number. It also leaves the keys of open remittances undecided |
| [The store](book-store.md) and [SQL's tables](filling-sql.md) | Both, with loading an empty folder | The store keeps no old changes, so it must not save past SQL's cursor, or must post again from there. Details, the audit log and staff's searches are not filled yet, nor is there a `rebuild` |
| [The door](the-gateways-door.md) | It knows nothing of the books | The driver must call `door::note_wait` with the time that requests wait for the engine |
| [Partners' limits](bugs/bug-1830-names-cost-nothing.md) | They grow with paid remittances | A counter of those for each partner and day. The sender's reply should not wait for its write of the payee's name |
