# Bug 823: new validators never sealed what they had left out

**Who found it.** An independent test of the ledger's rules and the node's API.

**How it showed.** Two of five validators moved to new keys, on machines with `fetch_history_from`. Old receipts stopped verifying, and no node could make new ones.

**The cause.** A validator sealed only headers that were in its folder.

**The fix.** A validator that is asked for such a seal fetches headers backward from the oldest that it holds, 2,048 at a time, and checks that their hashes lead to its own. It seals the header once it gets there, and keeps one hash of each run in memory.
Storing all headers was rejected: they take 128 GB a year at 16 ledgers a second, which the operator chose to save.

**What it costs, and what is left.** The first such receipt after a start waits for the walk, which covers at most 20,000 ledgers a second. That is about a minute for each day of a busy network, and the client must ask again meanwhile. Later ones take one request.

**The test.** `new_validators_seal_the_ledgers_that_they_left_out`, in `sim`, across 5,000 ledgers and a change of the map.
