# Bug 7: one flipped bit in the indexes gave wrong balances, or aborted the node

**How it showed.** With one bit flipped in `index/tables/keyspaces/1/vN`, a node gave wrong balances for good and logged nothing, or
aborted at every start.

**The cause.** That file is the embedded store's list of its tables. The store writes a checksum for it, but never checks it, and
deletes any table that the list does not name. Other bytes made it panic inside a destructor, which nothing can catch.

**The fix.** `index/lists.rs` checks every keyspace's list against its checksum before the store is opened. If one differs, the indexes are made again.

**The tests.** The two `no_flipped_bit_in_the_list_of_tables_…` flip each byte in turn. To look for other victims,
`no_file_that_is_lost_swapped_or_flipped_gives_a_wrong_answer` removes each file, copies and swaps neighbouring tables and lists, and
flips bits in each file. It found none, nor did one run with up to 200 places in each file. On a devnet, a watcher with the same two
damaged bytes now gives the right balance, and keeps running.

**The cost.** One small read at a start, and a direct dependency on `xxhash-rust`, which was in the tree already. The check knows the
layout of the store's file `current`. If a later version changes that, `a_restart_goes_on_from_where_the_indexes_were` fails.
