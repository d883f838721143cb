# Bug 1361: a wallet looks for its restart only once

**Open.** No mend has been tried, and it has no test.

**Who found it.** An independent attempt to break the mends of bugs 1086, 1340 to 1346 and 1400.

**How it showed.** A wallet was opened while only nodes that the restart had left out could be reached. It went on saying `confirmed` for a payment that was given up.

**The cause.** It keeps the result of its first search, even if that found nothing. Until a survivor answers, its plan looks like one that is void.
