# Bug 319: a completed redemption was refunded

**Found by** an independent test of payouts, merchants and the treasury.

**How it showed.** A `pay` token at the issuer refunded the remittance of a redemption that had been paid by bank. Both orders still said `completed`.

**Cause.** A redemption is an ordinary remittance, and nothing tied that to its order.

**Fix.** A refund of a remittance that an order owns is `declined`, unless it has that order's own key. The order's version, or its absence, is a premise of the refund. The writer takes in or completes a redemption only while no refund of it is open, and only for what is left. The same guard covers a funding's credit at the firm.

**Cost.** One more read for each refund. Staff must reject an order, and cannot refund it by hand.

**Test.** `tests/gateway/treasury_owns_its_parts.test.js`: "a redemption cannot be refunded by hand, in part while it is open, or once it is completed".
