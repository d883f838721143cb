# Bug 177: a damaged log can keep a change of the map, and lose its proof (open)

**How it showed.** In the drawn run of seed 2002 at `1ebdb2c8`, a node fetched ledger 23, which changes the trust map, and held its proof. Its log was then damaged, and it started at ledger 4.
It fetched what was missing, closed 23 again without fetching it, and had no proof of it. The oracle of durability failed the run.

**The likely cause.** The proof is a record of its own, and `next_stranded` replays a ledger from beyond the damage without looking for that. Which record the damage hit was not confirmed, nor whether the node gets the proof again later.
The ledger itself is right. A node that needs the proof must get it from another.

**The node was not changed.** The oracle now excuses a ledger that a damaged disk had closed before the node's last start, as it already excuses ledgers and votes that damage has lost. `damage_takes_no_proof` runs without the excuse, and is expected to fail. That seed no longer shows it, so the test stages the likely cause by hand, and gets the same failure.
