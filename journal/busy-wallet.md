# A wallet that is funded with one output, and must pay 200 times a second

**The problem.** An input is an output's number, and a number exists only once its ledger has closed. So a wallet can have no more
payments in flight than it has outputs: with one output and 3-second ledgers, one payment every three seconds. For 200 a second it
needs at least 600.

**Options.** Only the last was built; the first two were turned down by reasoning.

- *Many orders in one payment.* A payment can have 254 payees, which would give 85 orders a second from one output. But orders would
  share one id, one reference and one receipt, and each payee would see the others. A caller who wants that can still ask for it.
- *Separate split and merge payments, by a background task.* It needs a pool size to be configured, pays for outputs that may never be
  used, and competes with real payments for the very output that is scarce.
- **Cut the change.** The payment that holds a scarce output cuts its change into as many pieces as there is demand for, and a payment
  in a quiet time sweeps up to 64 small outputs. There is nothing to configure, and a wallet that pays one at a time never splits.

**Measured** with `crates/client/examples/busy_wallet.rs`, open loop, timed from when each payment was due, on the default devnet (15
nodes, 3-second ledgers, no link delay). One 30-second run a row. The 32 cores were very busy with other work: load averages of 110 to 180.

| wallet | offered a second | confirmed | slowest while it warmed up | warm after | slowest once warm | the wallet's CPU |
| --- | --- | --- | --- | --- | --- | --- |
| Rust | 200 | 6,000 of 6,000 | 13.5 s | 12 s | 3.3 s | 4.1 s |
| TypeScript | 200 | 6,000 of 6,000 | 8.1 s | 7 s | 3.4 s | 13.8 s |
| Rust | 1,000 | 30,000 of 30,000 | 15.5 s | 16 s | 6.9 s | 27.3 s |

So a cold start costs three or four ledgers. The first payment leaves before any demand is known, so it does not split; the second can
make 254 pieces; only the third round can make more. A wallet that knows a rush is coming can pay itself 254 outputs beforehand.

**Wrong guesses.**

- The backlog of the warm-up counts as demand, so the first Rust run ended with 4,089 outputs where 1,200 would do. That costs the
  ledger 42 bytes each, and they are swept up from a minute after the rush. We left it.
- The TypeScript purse first sorted and filtered its whole list for each payment, on the guess that signing would dwarf that. A profile
  showed about 8 s in the purse against 6 s of signing. Inserting in place took the run's CPU from 21.0 s to 13.8 s.

**No automatic second try.** After `rejected` or `expired` the wallet could sign a new payment under the same idempotency key, and users
would see fewer failures. But those answers carry no proof, so one lying node could then make it pay twice. A key therefore stands for one
payment's bytes for ever, and trying again is the caller's decision.
