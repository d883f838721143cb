# Bug 32: too little money was called `too_fragmented`

**How it showed.** `too_little_money_in_many_outputs_is_called_too_little` ordered 1,000,000 from 200 units, and was told to merge them.

**The cause.** Only the 127 largest outputs were added up.

**The fix.** Where those are too little, the whole balance decides.

**Tests.** That test failed before and passes now. `enough_money_in_too_many_outputs_is_called_fragmented` is its control.

**What it cost.** One sum over the customer's outputs, under the lock for signing, in that case alone.
