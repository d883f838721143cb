# Bug 59: a watcher's memory grew by a fifth in a long run

**Mended in part. [A run with controls](#a-run-with-controls) shows a step of that size in 0.1.0, and that the fix takes away about two thirds of it. The rest is not explained.**

**How it showed.** In [a run of 80 million payments](../a-level-folder.md#at-two-fifths-of-the-size), the watcher went from 370 to 445 MB, and stayed there.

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

## Why that did not close it

Someone who had not made that run compared it with the first.

- It had no control. Nothing says that the old programs would have shown a step in it, nor that its indexes ever read the archive, which is what the fix is about.
- It had an eighth of the payments and under a tenth of the wallets, and its watcher had 110 MB where the first had 370. So it cannot rule out the cache of holdings, which takes up to four million outputs.
- Its tenths swing by up to 23 MB, which is itself a fifth of that watcher's memory.
- The new test of the heap counts only after the indexes have been shut, so it cannot see what running indexes hold, such as their lists of tables or that cache.

## A run with controls

`scripts/measure_watcher_memory.py` holds the thread of the indexes still for five and a half minutes, at 3,500 payments a second, and then lets it catch up. The archive's bundles had their full 17 MB.
The three runs shared four cores with other work. This is the watcher's anonymous memory, in the last two minutes of the hold and of the run, which went on for as long again.

| | Ledgers that the indexes found pruned | Before | After | Step |
| --- | --- | --- | --- | --- |
| 0.1.0 | 2,448 | 96 MB | 175 MB | **79 MB** |
| 0.1.0, with a log that is not pruned | 0 | 100 MB | 134 MB | 34 MB |
| `bba411b8`, with the fix | 2,581 | 96 MB | 123 MB | **27 MB** |

So reading the archive left about 45 to 50 MB in 0.1.0, which fits three bundles. With the fix the watcher had 160 MB for a minute, and then fell to the level of the one that never read the archive.
The validators stayed at 65 to 80 MB in all three.

- **The cache of holdings is ruled out** for the first run. Only a question about an address fills it, and the lab's load asks none.
- **About 30 MB stay after indexes have caught up from far behind,** with or without an archive. That was level for four minutes. It may be the tables' cache of 16 MB, what the allocator keeps,
  or just what a feed takes that is not held. We took no profile.
- **There is one run of each.** An earlier pair, at 5,000 a second and with indexes that folded, showed no gain: 0.1.0 went from 102 to 138 MB, and the fix from 87 to 139. Both swung by 40 MB after their catch-up,
  and ended only four minutes after it. We then left folds out of the script.
- Nothing was recorded that could show whether the first run's indexes read the archive.

`it_stays_level_while_they_run_and_answer_too` now counts the heap while the indexes run, fold, read the archive and cache an owner's holdings. It grows by under 200 KB in 2,560 ledgers.
It fails if the feed is made to keep 300 KB at each fold, which the older tests do not notice. It guards against a new leak, and does not show this bug.

No test is expected to fail. The count of the heap finds nothing that stays, and a test of a process's memory would fail or pass by chance.
