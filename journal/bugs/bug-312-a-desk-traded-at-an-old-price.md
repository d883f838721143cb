# Bug 312: a desk traded at an old price

**Found by** an independent test of dealings between firms.

**How it showed.** With slow screening, or at a copy that lagged, a desk paid twice its present rate. The copy also gave new quotes at the old rate.

**Cause.** The price was checked once, outside the writer. The second of grace counted from when each copy heard of the change, and a quote makes no record that could conflict.

**Fix.** The price is checked again after screening, and the rate is a premise of the record, also at the firm's own desk. The grace counts from the close time of the ledger that changed the price. A quote needs a ledger from the last second. The `PUT` waits for open trades that have no quote.

**Cost.** On a resting network a quote takes one ledger, and in a stall there are no quotes. A change of price takes one more ledger. A clock that is slow lengthens the grace by as much.

**Test.** `tests/gateway/partners_in_the_present.test.js`: "a copy that lags neither quotes nor trades at a price whose change has been answered", and the next.
