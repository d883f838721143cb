# Bug 1006: a new reserve stranded a paid redemption

**Who found it.** An independent test that recorded what clients sent and heard.

**How it showed.** The issuer named another `reserve_customer` while a redemption's credit was held. The firm's order stayed `awaiting_issuer` for ever, with no problem.

**The cause.** A credit to another customer was taken for one that had yet to come.

**The fix.** It is declined, so the firm sees that problem until the issuer refunds it. Taking it in would let a partner claim a remittance to any customer. Each reserve also has its own mark of [bug 335](bug-335-a-fee-became-a-redemption.md).

**The cost.** Such a redemption must be ordered again.

**The test.** "a redemption that was paid to a former reserve" in `tests/gateway/treasury_owns_its_parts.test.js`.
