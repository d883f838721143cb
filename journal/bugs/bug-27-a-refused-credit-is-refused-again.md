# Bug 27: a credit that was allowed since the backup was refused again

**How it showed.** `a_credit_that_was_refused_in_the_backup_and_allowed_since_waits_for_a_person` found it `Refused`, and so ready to be
refunded although cash had been paid out.

**The cause.** `resume` handed only open reviews to a person. But the refusal of a credit is not final either.

**The fix.** Each refused credit whose money is still there is held for a person too.

**Tests.** That test failed before and passes now.

**What it cost.** After each `resume`, staff must refuse such credits again.
