# Bug 846: a credit waited for a screening service that was gone

**Who found it.** An independent test of the operators' tools.

**How it showed.** 1 USD reached a customer of a failed firm that had screened. Each `wind-up` waited 60 s, and paid none of her 101 USD.

**The cause.** The review asked for ever, though the liquidator's rules had no service. And `wind-up` paid a balance only whole.

**The fix.** Once the rules have no service, such reviews are held for a person, both by a gateway and by `wind-up`. That pays all that is under no review, and prints the rest as `held`. Its sum of what is still owed also no longer counts the debt of `_suspense` after a theft against the customers' claims, which `tests/gateway/lost_and_replaced_keys.test.js` tests.

**What it costs.** A balance can take two lines of the report.

**The test** is "a credit that waited for a screening service which is gone waits for a person" in `tests/gateway/membership.test.js`.
