# Bug 31: after a change of seed, outputs below the least amount were stuck

**How it showed.** `outputs_below_the_least_amount_can_be_spent_together_after_a_change_of_seed` said "it is blocked for ever".

**The cause.** A sweep took 15 outputs, whether or not they came to the least amount.

**The fix.** A sweep grows until it has that much, up to 127 outputs, and a remainder that is too small joins the sweep before it.

**Tests.** That test failed before and passes now.

**What it cost.** Nothing.
