# Remittances at the scheme's rate

**The problem.** `workloads/scheme.toml` wants 20,000 orders a second, with bursts of 30,000, at a p99 of 1.3 s. Of those, 65% are remittances. [It held to 3,000](gateways-in-the-lab.md#what-it-measured).

**It is still missed.** Gateways now do all of 10,000 a second with bursts of 15,000, but at 2.8 s. They meet the bound at a steady 5,000, and miss it by 0.11 s in that rate's bursts.

## Figures

```sh
trellis-lab run --network networks/small.toml --workload workloads/scheme.toml --out out/scheme --rate 0.25 --wallets 0.05 --time 0.2
```

These are single runs of `2d4c574d` with 100,000 customers, on 32 EPYC cores and one disk, which had the 15 nodes, four gateways, eight database servers and the load. PostgreSQL kept statistics of statements, and `perf` sampled one gateway for 5 s.
That commit lacks the daily limit on names, which adds a read to most offers. A wait is the worst firm's p99 in seconds, before the bursts and then with them. No finished run had a violation.

| Orders a second, and in bursts | Within a firm (bound 1.3) | Remittance (1.3) | Exchange (1.5) | Cores of gateways, primaries and the load |
| --- | --- | --- | --- | --- |
| 5,000 and 7,500 | 1.08, 1.23 | 1.29, 1.41 | 1.31, 1.50 | 7.0, 7.4 and 0.9 |
| 10,000 and 15,000 | 2.15, 2.36 | 2.58, 2.79 | 2.41, 2.71 | 7.9, 7.8 and 1.0 |
| 15,000 and 22,500 | Stopped after 100 s, where those above took 70 | | | |
| 20,000 and 30,000 | Stopped after 130 s | | | |

## Changes between gateways

The same commit has changes to the writer and to saving, and no change was timed alone. These are what statements' statistics showed of each, at the largest firm on eight busy cores.

| Change | Why it is safe | What it spares |
| --- | --- | --- |
| The usual remittance is cleared from the posted books, in the read that finds its sender | Clearing sets nothing aside, and the order passes the gate again. Every other outcome is still the writer's | One of its two turns of the writer. The cost is that a copy of a request whose first is in flight now writes a row of details that no record names, which stays until the customer is erased |
| A partner's unpaid payees are counted at most every 0.1 s, and in memory in between | A look-up, and any refusal, counts afresh. Twins can each give away the last places within that time, where it was one batch's | 263 counts in 5 s at 3,000 orders a second became 103 at 5,000 |
| A message's check of readiness shares the reads of its offers | That read fails too if the database is away or behind | A transaction for each message |
| [Lost details are recalled in parallel](bugs/bug-240-slow-recalls.md) | | 20.5 s at 3,000 orders a second became 6.1 s at 2,000 |

## What stands in between

- **The wait has no room.** At 5,000 a second, a remittance takes a mean of 0.37 s until its ledger is proposed, 0.57 s until its answer and 0.03 s until its webhook. A payment within a firm takes 0.24 s for the first of those,
  and about 0.08 s of the difference is the offer's way. So all work between gateways could gain at most 0.05 s. The rest is the ledger and its seals.
- **Probably the one disk.** The machine wrote 440 MB/s at 10,000 orders a second, and 500 MB/s at 20,000. The share of the largest database's open transactions that waited for its log rose from 16% to 47%, and the processors' wait for I/O from 3% to 14%.
  That firm's mean turn then took 154 ms and not 35, and posting a ledger 262 ms and not 33. No run with a disk for each firm has tested this.
- **Personal details.** Writing them, adding the payee's name and reading them are the three dearest statements. At 10,000 a second they take half a core at the largest firm, as much as all its saving. Each remittance waits for a commit at both ends, and for another if its payee is new.
- **Names that are told once paid.** With over 1,000 new payees in flight, the reply waits for one more message, of up to 0.11 s. Telling more ahead would unbound what a partner learns for nothing. A name that is withheld anyway need not wait, but still does.
- **No one function.** A gateway's profile is flat, at about 275 µs for each order or offer on busy cores. Signatures and encryption for partners are 10% of it, and so we left them.
- **Not the load,** up to bursts of 15,000 a second, where it took 1.1 cores and was 0.014 s late at p99. It has still never had to take the webhooks of 30,000.
