# Bug 623: a payee's new number stops a restored payout (partly open)

**Who found it.** An independent test of restores.

**How it shows.** One payee has a new number when a restored payout's request is sent again. The rows are refused with `already_decided`, so none can be paid. No money goes astray.

**The cause.** The rows' hash covers the ids to which the numbers led when the payout was ordered.

**The fix.** The [spare copy](../the-spare-copy.md) keeps the rows, so no request need be sent again. That is tested in `tests/gateway/details_outlast_a_restore.test.js`. The fault stays if the copy is lost too.

**What was tried for that.** A guess at those ids is safe, since only a right one gives the hash. So the gateway tried each number's former holder, from `personal_details`. That failed, and was taken out: a save deletes a customer's former details,
so the books have forgotten the number by the time that they have caught up.

**A second fix.** The key is also taken with rows that name those payees by id, if that gives the payout's hash. So the firm can put the rows back, and need not order them anew. The unchanged request is still refused, since nothing that is left says whose the number was.

**The test.** `tests/gateway/stuck_payouts.test.js` has one for the ids, which failed before, and one for the unchanged request, which is expected to fail.
