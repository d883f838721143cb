# Bug 623: a payee's new number stops a restored payout (partly open)

**Who found it.** An independent test of restores.

**How it shows.** One payee has a new number when a restored payout's request is sent again. The rows are refused with `already_decided`, so none can be paid. No money goes astray. The firm must cancel the payout, and order the unpaid rows anew.

**The cause.** The rows' hash covers the ids to which the numbers led when the payout was ordered.

**The fix.** The [spare copy](the-spare-copy.md) keeps the rows, so no request need be sent again. That is tested in `tests/gateway/details_outlast_a_restore.test.js`. The fault stays if the copy is lost too.

**What was tried for that.** A guess at those ids is safe, since only a right one gives the hash. So the gateway tried each number's former holder, from `personal_details`. That failed, and was taken out: a save deletes a customer's former details,
so the books have forgotten the number by the time that they have caught up.

**What is left to try.** Let the repeated request name the former holders' ids.

**The test.** `tests/gateway/stuck_payouts.test.js` has one that is expected to fail.
