# Bug 635: damaged outputs were mended one at a time

**Who found it.** An independent test of nodes under faults.

**How it showed.** A node with 24 damaged outputs, whose ledgers were damaged too, reopened its store 24 times in 48 s.

**The cause.** Each such output ended the run when it was read, and the next run asked only for that one.

**The fix.** A store that opens without an output reads all unspent ones, and asks for every ledger that they need.

**What it costs, and what is left.** That start takes one pass over the outputs. It covers 256 ledgers and 65,536 outputs, so wider damage takes further reopenings.

**The test.** `outputs_that_are_lost_with_many_ledgers_take_one_reopening`, in `store`.
