# Bug 1329: an ended redemption paid by itself after a rebuild

**Found by** an independent test of restores, rebuilds and erasures.

**How it showed.** Two redemptions were placed before the lost ledgers. The one that had failed there then paid. The one that the issuer had wired reached it again, under a new id.

**The cause.** A rebuild recorded again only cancellations of the firm's own orders.

**The fix.** A redemption that has lost its payment or its failure now fails. Both firms' `rebuild` lists it, so that they can settle one that was wired.

**The test** is in `crates/gateway/src/rebuild/stops.rs`, and names this bug.
