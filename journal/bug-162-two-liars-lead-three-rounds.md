# Bug 162: two liars lead three rounds in a row (open)

**How it showed.** [Repair by exchange](repair-by-exchange.md) changed the timing of runs. In `two_lying_leaders_leave_overlapping_slots_within_two_seconds`, seed 64 then had a slot of 2.5 s beside two equivocating firms of seven.

**The cause.** The later rounds go through all firms, whoever led the first. So one liar led rounds 1 and 3, and the other round 2. Each round kept within its two steps.

**What failed.** Counting the first leader as absent from round 3 on changed nothing. Its nomination probably arrives with the certificate that takes nodes into the round, and then it no longer counts as absent.

**The test** is expected to fail.
