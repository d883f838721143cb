# Bug 192: after a change of seed, a desk did not know its own quotes

**How it showed.** The first campaign with [sales](../requests-holds-and-refunds.md) was also the first whose back ends fetched quotes themselves. One payment got `no_quote`,
with `unpaid: true`, for a quote that the desk had given. In that campaign each firm changes its seed, and gateways are killed.

**The cause.** A desk stores no quotes. It tags each under a key from a seed, and it took the seed that its certificate named when the process started. After a change of seed, a gateway that had
restarted used the new one, and its twin the old one, so each refused the other's quotes for good. Worse, a gateway that had not restarted went on honouring
the old seed, with which a thief who is also a partner can write any price.

**The mend.** A quote is tagged under the seed that the ledger has in force. One under a replaced seed gets `quote_expired`, which tells the client to get another. That holds from when a gateway has posted the change, which can be a moment after `rotate` has returned.
Always using the first seed, as payments' ids do, would have kept those few quotes alive, but a stolen first seed could then forge prices for ever.

**The test** is the last of `remittances.test.js`. Before the mend, the quote from before the change was honoured, and the one from after it got `no_quote`.
