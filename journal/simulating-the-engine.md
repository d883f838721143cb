# Simulating the engine over SQL's tables

**The problem.** The engine was rewritten so that twins share SQL's tables, and [its first simulator](one-owner-and-a-private-log.md#the-simulator) went with the private log. Tests of real processes seldom meet a race of a few milliseconds.

`crates/engine/tests/sim` runs the engine as shipped, with the real ledger and the real rules of the books, in virtual time. A run has one to three twins and 25 s of faults: kills, pauses, nodes that lag, stalls, saves and fetches
that are held up, fetches whose parts find different heads, a database that is slow, down, restored or has lost its unlogged tables, and statements that commit after their caller has given up. Customers change numbers, are erased and are blocked.
Two runs in three have tiny limits, so that rows are evicted all the time.

## What it found

An independent reader foresaw the first and the last, and random seeds met the others. Each has a scenario or a seed that fails without its mend.

| Hole | Seeds | Mend |
| --- | --- | --- |
| **A number seemed to be nobody's.** A failover lost a customer's new details after their ledger was posted, and before it was saved. Memory dropped its claim after 2 s, and the tables did not know of the loss | 0 of 100 | A claim stays until its ledger is saved |
| After a failed save, memory started again from an earlier ledger and deleted appends that twins still had to name. A twin's append then lost, and it blamed a copy on another database | 1 of 1,500 | An append stays until the tables have its ledger, by number and not by step |
| A slow exchange found the tables ahead, and was ignored since memory had started again meanwhile. The same followed | 2 of 3,000 | A later head always counts |
| A restore undid the deletion of appends, which can name phone numbers, and left the last turn as it was. They stayed until a gateway started | 4 of 1,500 | A gateway that knows of no append asks for all. One that is never idle still keeps them |
| A number that expired from memory while its order waited for a turn made that whole turn wait for a fetch | No oracle | It is read again if the order comes within 125 ms of that |

## What fails without each rule

`scripts/remove_engine_rules.py` takes each of 37 rules out in turn, and some check fails for each. This is how many of 160 random seeds did:

| Without the rule that | Seeds that fail | With |
| --- | --- | --- |
| An append leaves only once its turn is committed | 160 | An append that the database never had |
| A ledger is promised before it is posted; a request waits for its fence; that is a later exchange's | 121; 111; 2 | A stale read |
| Nobody is answered without a floor; nor from books that went back | 55; 24 | A stale read, or a transfer without its result |
| Rows from a strange head are dropped | 30 | Wrong rows, or an alarm |
| A posting's claims reach memory; a loss puts numbers in doubt before its save; also known ones | 42; 6; 10 | A wrong holder |
| Twins share blocks | 5 | A blocked customer who pays |
| Twins name each other's appends | 106 | A twin that is taken for a rival |

Fourteen rules are missed by those seeds, and have scenarios. Two more were taken out and nothing failed, since another rule covers each. Forgetting the trail of evicted rows only bounds memory, while eviction waits for open fetches.
Deleting appends again after a failed exchange is also done by the next, which reads them all.

## What it cannot see

- **The driver is a model.** The exchange's SQL, the saver and the gateway's `Freshness` are written again in `driver.rs` and `database.rs`. The check against a promise from a chain that was given up is the gateway's, and is not there.
- **A failover may lose a promise,** and a twin that lags could then answer from before a ledger that the other has answered from. The oracle allowed that at first, and an independent reader objected. With the strict oracle, a gateway that starts anew when the turns go back still failed 4 of 200 seeds, in which they had not. It now goes by the server's start and the table's file too. A mere crash loses no promise, which is committed with a sync.
- **Nobody makes the offers of an adopted append here.** Its transfers lapse. The first engine handed them over.
- The firm receives no remittances, and personal details are only phone numbers.

`cargo bench -p trellis-engine --bench owner -- 200000 50000 8` took 20.3 µs of the engine's thread for a payment within the firm, in one run at a load of 85. The first engine took 29 on a quiet machine, at 20,000 a second.

## What it missed

A test of real processes failed once: a twin that gets no ledgers from its node took about 4 s for each payment. The engine began no exchange while it only waited for a ledger, so it found the other twin's saves by chance. No simulated test had timed that twin's own answers. One now does, and took 5.3 s before the mend: while requests wait and nothing has been posted for 250 ms, the engine looks.
