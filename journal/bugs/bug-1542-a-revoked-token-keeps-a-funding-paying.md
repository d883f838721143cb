# Bug 1542: a cancelled funding stays `paying` once its token is revoked (open)

**Who found it.** An independent test of clients' requests. It is what is left of [bug 1463](bug-1463-a-cancelled-funding-stayed-paying.md).

**How it shows.** An issuer's clerk completes a funding, whose payment is held. The clerk's token is deleted, and the firm cancels. The issuer's order stays `paying` until a person decides that review. Until then, the firm's next order with the same bank reference does not reach the issuer. No money moves.

**The cause.** The issuer refuses the review in the name of the token that completed the order, and a revoked token can give no verdict.

**What was weighed.** Nothing was built. Posting lets only a person end a review that is held, so an older twin would stop at a verdict of the gateway's own. Taking the revoked token's name would put words in the mouth of someone who has left, and open a gap in the check that all verdicts pass.

**The test** is in `tests/gateway/treasury_owns_its_parts.test.js`, and is expected to fail.
