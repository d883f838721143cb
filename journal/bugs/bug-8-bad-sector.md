# Bug 8: one unreadable sector hid the rest of a segment, or the whole vote journal

**How it showed.** A sector that returns `EIO` cost far more than one with wrong bytes. A start dropped every confirmed ledger from
there to the segment's end, pruning removed a segment without asking the archive for its ledgers, and one bad page of the vote
journal meant amnesia.

**The cause.** Long reads took a failure anywhere for a failure everywhere. The scan of the log took it for the end of the segment.

**The fix.** The scan now tries a failed read again in halves, and puts zeros where it still fails (`Handle::read_around_damage`).
The checksums do the rest. It gives up on a part of a page if neither half can be read, so a bad page costs a few dozen failed reads
at most. A ledger's batches, which are fetched by one read with whatever lies between them, are read one by one if that fails. The
vote journal likewise reads around a page that fails.

**The tests.** `a_bad_sector_costs_only_what_it_held` has one for each of the three. `a_read_error_anywhere_is_repaired_…` puts a read
error at 40 places in each file of a store. The simulator now draws bad sectors, and has the scenario `bad_sectors_cost_a_node_only_time`.

**The cost.** None on a sound disk.

**What failed.** We first read single records around damage too. A record whose unreadable byte was a zero then passed, and so was never
fetched anew, which `a_ledger_with_a_bad_sector_holds_up_pruning_until_it_is_repaired` noticed.
