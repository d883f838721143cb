# Bug 1007: a remittance that was open at a stall waited 20 s

**Who found it.** An independent test that recorded what clients sent and heard.

**How it showed.** The network stalled while a transfer was open, and `try_later` came after 20 s in place of 10.

**The cause.** After its wait for the partner, the request waited as long again for its cancellation.

**The fix.** If no ledger has closed for 3 s by then, the reply waits only 3 s more. The cancellation goes on.

**The cost.** Such a reply still takes 13 s.

**The test.** "a remittance that is open when the network stalls" in `tests/gateway/slow_partners.test.js`.
