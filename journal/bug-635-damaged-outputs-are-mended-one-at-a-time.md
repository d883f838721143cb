# Bug 635: damaged outputs are mended one at a time

**Open.** No mend has been tried.

**Who found it.** An independent test of nodes under faults.

**How it shows.** A node is away for minutes, and logs "reopening the store to repair it" again and again.

**Who is affected.** A node whose outputs and log are both damaged.

**The cause,** by reading: each damaged output ends the run, and a reopening takes 2 s.

**The test.** `tests/open-bugs/core/bug_635_damaged_outputs_are_mended_one_at_a_time.py`, which is expected to fail.
