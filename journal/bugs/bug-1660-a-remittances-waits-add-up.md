# Bug 1660: a remittance's waits add up

**Who found it.** An independent check of clients' requests against the promises.

**How it showed.** A remittance with exchange got `try_later` after 18 s, where 10 are promised, in 3 tries of 4. The link to its desk hung for 8 s, and ledgers stalled from the seventh. Under several faults on a busy machine, replies took up to 26 s. No answer was wrong.

**The cause** is inferred from those times: the wait for the desk does not count toward the 10 s for a ledger.

**It is open,** and no fix was tried. It has no test. Bug 704's shows a like delay after screening.
