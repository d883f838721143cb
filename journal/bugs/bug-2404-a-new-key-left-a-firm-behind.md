# Bug 2404: a firm that replaces its only validator's key stays behind (open)

**Found by** an independent run of new seeds. `c65f484a` has it too.

**How it shows.** In `trellis-lab sim --seeds 2701111846`, one firm replaces its only validator's key, beside one dead liar and one that rewrites history. Its old node and its new one both stay at ledger 106, while the others reach 229. Nothing forks.

**The cause** has not been traced, and no fix was tried. It may be kin to [bug 38](bug-38-a-withheld-seal.md) or [bug 636](bug-636-a-stalled-firm-stays-stalled-after-its-partner-is-expelled.md).

**It has no test** but that seed, whose run moves with any change to the nodes.
