# Bug 543: indexes that had lost their budget denied a confirmed payment

**Who found it.** An independent test of a node operator's tools.

**How it showed.** The budget is removed from indexes that have forgotten. A receipt request gets "no ledger has taken that payment" for a confirmed
one. Old history is never indexed.

**The cause.** The route asked the settings whether the indexes may have forgotten, and the tables kept their hole.

**The fix.** Tables that have forgotten are unusable without a budget, so they are made anew. The settings and the tables can no longer disagree.

**The test.** `indexes_whose_budget_is_removed_know_every_payment_again`. An older test stopped the folding by removing the budget, and now sets a
vast one.
