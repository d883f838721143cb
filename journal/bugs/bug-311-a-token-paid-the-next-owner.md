# Bug 311: a payee token paid a number's next owner

**Found by** an independent test of dealings between firms.

**How it showed.** A firm's ids were phone numbers. One got a new owner while an offer was screened, or after it was authorized, and that owner was paid.

**Cause.** The token and the beneficiary's name were checked once, before screening. The writer checked only the id. An authorization then stays good for 5 s.

**Fix.** The hash of the payee's details is a premise of the authorization, which the writer checks. A `PUT` that gives a name is answered only once the open transfers to that customer have ended. Making the record itself wait would starve the change of a busy merchant, who always has one open.

**Cost.** Such a `PUT` can take 5 s longer while a remittance to that customer is open. While any transfer is open, it makes the gateway read the transfers in memory, at most once a ledger.

**Test.** `tests/gateway/the_right_payee.test.js`: "a token or a beneficiary does not pay an owner who came while the offer was being screened", and the next.
