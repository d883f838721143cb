# The journal

One file for each key decision: the problem and how we knew of it, every option tried with its numbers, and why one was
chosen. Failures and wrong guesses stay in, because they are what the next person would otherwise repeat. Where a loser
was built, the entry names the commit that still holds it.

Start with [`starting-point.md`](starting-point.md), which has the probes that the design rests on, and
[`baseline.md`](baseline.md), which later figures are measured against.
