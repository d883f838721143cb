# Bug 526: a partly refunded redemption had two amounts

**Found by** an independent test of payouts, merchants and the treasury.

**How it showed.** The issuer refunded 2,000 of 5,000 and completed the order. It showed 3,000, while the firm and the issuer's last webhook said 5,000.

**Cause.** The issuer lowered its order with no event, and the firm never did.

**Fix.** An order's remittance cannot be refunded by hand ([bug 319](bug-319-a-completed-redemption-was-refunded.md)). If a part went back before the issuer had the order, the firm lowers its own order by its own books.

**Cost.** No partial refunds of a redemption.

**Test.** That of bug 319.
