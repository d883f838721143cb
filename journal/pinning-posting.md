# Pinning what posting makes of a log

**The problem.** Books are rebuilt from a firm's log, which stays in the ledger for good. Several rules look as if only deciding used them, and posting calls them too. To
tighten one would turn old records into contradictions, and a key that had paid could pay again. No test would have noticed.

| Option | |
| --- | --- |
| Run a scripted story, and pin its result | The story goes through deciding, so each new rule there would change the pin. Nobody could tell that from a change of posting |
| Rebuild the saved release's books | It starts a network, and has only what one honest day wrote |
| **Store the ledgers** | Chosen |

`crates/books/tests/books/stored/logs.bin` has the ledgers of about a hundred of the books' own tests as `2185c953` closed them, with the longest of each kind of random schedule. A story of
treasury orders, thresholds and midnight was added, since no test had those. One log of 1.9 MB was left out. The pin is a hash of every row, entry, event and alarm after each
ledger. It takes 0.2 s, and failed when posting was made to give one more event.
