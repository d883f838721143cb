# Bug 59: a watcher's memory grew by a fifth in a long run

**Still open. Memory that was never given back is found and mended, and a shortened repeat shows no step. That it was this memory is likely, but [not shown](#why-that-does-not-close-it).**

**How it showed.** In [a run of 80 million payments](a-level-folder.md#at-two-fifths-of-the-size), the watcher went from 370 to 445 MB, and stayed there.

**What we ran.** The same workload at a far smaller size, before and after the mend of [bug 49](bug-49-failed-merge.md), side by side on four busy cores:
2,500 payments a second for four minutes, with an archive, and an index budget of 20 MB. The indexes were folded ten times. We sampled anonymous memory every ten seconds, and took no profile of the heap.

| | The watcher in the last two minutes | A validator | Most files of tables |
| --- | --- | --- | --- |
| Before | 47 to 75 MB | 39 to 45 MB | 284 |
| After | 61 to 131 MB | 39 to 87 MB | 319 |

One run of each is too little to tell a trend from the swings, and the mend plainly saved nothing here. No merge failed, so bug 49 did not arise. We also flipped a bit in a table
during a run. Both programs then made their indexes again, because a client's read met the damage before a merge did.

With no budget and 12,000 payments a second for 200 s, the mended watcher rose to 244 MB, and fell to 142 MB when the load ended. So much of what a watcher has under load is given back.

**What could hold 75 MB.** Copies of the list of tables, which now [have a bound](bug-50-too-many-tables.md). The caches of the archive's bundles and headers, which take up to 86 MB and are
never emptied. The cache of holdings, which takes up to four million outputs. The last two have bounds, which would fit a rise that then stopped. None is shown to be the cause.

**What counting the heap showed.** `memory_is_given_back.rs` counts every allocation of a store with an archive, which prunes all that it can. Indexes that had fallen behind the pruned log
read it from the archive, which took 1,123,134 bytes. After 768 more ledgers, 1,130,886 were still held, by the caches of bundles and of headers. At full size those take up to 86 MB.

That fits the long run. Its watcher was so short of room that it kept little of its log. After each fold the indexes go back to where the fold began, and if that is pruned by then, they read the archive.
Validators have no indexes, and never read it. The rise was one step of 75 MB, and stayed.

**The fix.** A bundle or a volume of headers leaves the cache once nobody has used it for 16 checkpoints, which is a minute or more. The test failed before, and passes: 16,376 bytes are left, and those include
what the 768 ledgers added to the lists of pruned volumes.

**The cost.** Whoever reads old history less often than that waits for the archive each time. The tests use one more library, `stats_alloc`.

## The run again, shortened

    trellis-lab run --network networks/quick.toml --workload workloads/steady.toml --ledger-ms 0 --wallets 0.03 --rate 0.6 --time 0.09 \
        --archive FOLDER --disk-budget-mb 700 --index-budget-mb 61 --snapshot-every 4096 --out OUT

At `eb416b00`, on four cores of a machine at a load of 100 to 190, that put 10.8 million payments through in 50 minutes, and passed. It was longer than the first run, with 69,564 ledgers, and every disk was at its budget.
The watcher folded its indexes 138 times, and made 21 snapshots. This is the mean of its anonymous memory in each tenth of the run, in MB:

| Tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The watcher | 73 | 99 | 109 | 101 | 101 | 105 | 115 | 109 | 127 | 104 |
| The four validators | 45 | 60 | 66 | 61 | 63 | 68 | 71 | 70 | 80 | 75 |
| The difference | 28 | 39 | 43 | 40 | 38 | 37 | 44 | 39 | 47 | 29 |

So what a watcher has beyond a validator stayed level, and the step of 75 MB did not come. Two things are not shown. The old programs were not run at this size, so we do not know that it would have shown the step.
And the validators rose by about 13 MB from the third tenth to the last two, as they did by 8 in the first run. That was not profiled.

`a_watchers_heap_stays_level_while_its_indexes_fold_and_its_log_is_pruned` counts the heap through five rounds of folding, archiving and pruning. It grows by 9 KB in each round of seven volumes. That test guards against a new leak, and was not seen to fail.

## Why that does not close it

Someone who had not made that run compared it with the first.

- It had no control. Nothing says that the old programs would have shown a step in it, nor that its indexes ever read the archive, which is what the fix is about.
- It had an eighth of the payments and under a tenth of the wallets, and its watcher had 110 MB where the first had 370. So it cannot rule out the cache of holdings, which takes up to four million outputs.
- Its tenths swing by up to 23 MB, which is itself a fifth of that watcher's memory.
- The new test of the heap counts only after the indexes have been shut, so it cannot see what running indexes hold, such as their lists of tables or that cache.

Running the first workload with the old programs and the new, and recording how far the indexes are behind the pruned log, would settle it.
