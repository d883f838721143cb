# Bug 801: a remittance that never counted refused another payment

**Who found it.** An independent check of clients' requests against the promises.

**How it showed.** A customer with a limit of 100 paid 30 while its remittance was under way. The payment got a final `over_limit`. The partner then declined the remittance, so nothing had counted.

**The cause.** A transfer counts toward the day's spending from when it is begun, and is taken out again if it is cancelled. The gate refused by that sum.

**The fix.** What is open only makes an order wait, as it already did for funds. See `deciding/limits.rs`. A customer's row says how much is open. A token's does not, and posting must not change, so the writer adds up the open transfers in memory, once for a ledger.

**The cost.** After a start, a token that is over its limit gets `try_later` until the transfers from before the start have ended.

**The test.** `an_open_transfer_refuses_nothing_as_over_the_limit_until_it_has_settled`, which fails with the old rule.

The new waits led one of the random schedules to a case that they had never met: the refund of a remittance that settled just after its payee was blocked. That rightly waits for a person, and the schedules had none. They now allow held credits once the faults end, and still demand an answer for every key.
