# Bug 177: a damaged log can keep a change of the map, and lose its proof

**How it showed.** In the drawn run of seed 2002 at `1ebdb2c8`, a node fetched ledger 23, which changes the trust map, and held its proof. Its log was then damaged, and it started at ledger 4.
It fetched what was missing, closed 23 again without fetching it, and had no proof of it. The oracle of durability failed the run.

**The likely cause.** The proof is a record of its own, and `next_stranded` replays a ledger from beyond the damage without looking for that. Which record the damage hit was not confirmed, nor whether the node gets the proof again later.
The ledger itself is right. A node that needs the proof must get it from another.

**The fix.** A node replays no stranded change whose proof its disk lacks. It fetches that ledger or agrees on it again, as if the damage had hit the ledger itself, and so gets a proof.
A node that fetches a change now also syncs its seals before the ledger, which [bug 38](bug-38-a-withheld-seal.md) had left. That costs one sync for each change, and has no test of its own.

**The test.** `damage_takes_no_proof` stages the cause by hand, and failed before. The oracle no longer excuses a ledger that a damaged disk had closed before its last start.

**Seed 2606014229** at `2185c953` gave the same message, and is no fault of the node. It had applied ledger 14 and saved its proof. A bad sector then hit `commits-00000014`, before the slow disk let the ledger be announced, which is when the oracle looks.
The oracle now passes over just that case: damage that strikes after the running node has applied the ledger.
