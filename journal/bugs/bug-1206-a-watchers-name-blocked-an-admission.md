# Bug 1206: one firm could block an admission by a watcher's name

**Who found it.** An independent test of the core.

**How it showed.** While an admission was being signed, a member named a watcher after the newcomer. The admission was then ill formed.

**The cause.** Firms and nodes share one set of names, and a firm could take any.

**The fix.** Validators endorse a new node only if its name begins with its firm's name and a hyphen. Ledgers apply as before, and nodes keep the names that they have.

**What it costs, and what is left.** A firm `bank` can still take names of a newcomer `bank-two`, which must then choose a name that begins with no member's.

**The test.** `a_firm_cannot_block_an_admission_by_taking_one_of_the_newcomers_names`, in `ledger`.
