# Bug 1621: another firm's stall stopped a wallet with a slow clock

**Who found it.** An independent attempt to break the mend of bug 1363, which had copied the fault from Rust to the SDK.

**How it showed.** Each payment failed with "too few seals", while the first firm of the trust map was stalled and the wallet's own went on.

**The cause.** A time that is ahead of the wallet's clock needs seals. Any quorum's will do, but the wallet asked for those that convince the map's first firm.

**The fix.** It names no firm, so the node gives the seals that convince its own.

**The test** is in `tests/operating/a-wallets-care-about-restarts-stops-no-payment.test.js`, and failed for both wallets before the fix.
