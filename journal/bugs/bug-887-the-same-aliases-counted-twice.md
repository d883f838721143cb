# Bug 887: the same aliases counted twice

**Found by** an independent test of the fix of [bug 418](bug-418-one-remittance-tried-many-names.md), which caused it. No release had it.

**How it showed.** A beneficiary with its right name and five aliases was paid once, and then got `too_many_look_ups` until midnight.

**Cause.** There had to be room for all its names, also for those that had been counted.

**Fix.** Only new names need room. That tells a partner nothing, since it knows which it has tried.

**Cost.** None.

**Test.** `each_wrong_alias_counts_once_also_beside_the_right_name`.
