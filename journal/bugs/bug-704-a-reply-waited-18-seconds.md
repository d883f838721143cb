# Bug 704: a reply waited 18 seconds

**Who found it.** An independent test of a gateway's books.

**How it showed.** In a stall, with screening that took 8 s, `try_later` came after 18 s in place of 10.

**The cause.** Each step of a request began a new wait of 10 s.

**The fix.** After screening, the reply waits until 10 s after the request came, and for at least 3 s. Only the reply ends then. The order goes on for its full 10 s, or one that is slow to screen could never be decided on a slow network.

**The cost.** A reply can still take 13 s, if screening takes all of its 10. Ending it at 10 s would turn each `held` after a silent screening service into `try_later`, also on a sound network. Nor does the last ledger's age tell a stall in time, since a resting network closes one only every 8 s. Giving screening only 7 s would hold payments that a slow service allows today. None of these was built.

**The test.** `tests/gateway/screened_payments.test.js`, which failed before. Its last test shows what is left, and is expected to fail.
