# Bug 147: after an overload, new payments wait behind its backlog (open)

**How it shows.** On real processes, after 12 s at three times what the nodes could confirm, the p99 of new payments stayed over 5 s for 23 s. After 4 s at ten times, it did for 43 s.

**The test.** `new_payments_are_prompt_five_seconds_after_three_times_what_processors_can_do` is expected to fail. It asks for a p99 of 2 s from 5 s after the overload.

**The likely cause,** which was not traced: nodes check batches in the order of their arrival, and admission keeps that queue at 0.7 s for as long as refused clients try again. No mend has been tried.
