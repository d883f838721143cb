# Bug 69: under a least amount, an issuer's drafts all expired

**How it showed.** An issuer held one cent and a hundred dollars, under a least amount of five cents. Its draft of a freeze expired.

**The cause.** The draft gave back the signer's smallest output, whatever its size.

**The fix.** It takes the smallest that is not below its asset's least amount, among all assets and signers. `draft pay`, `draft redeem` and
the SDK's `draftJoint` add inputs until the change is allowed, and refuse an output that is too small.

**The test.** `tests/wallets/an_issuer_can_draft_under_a_least_amount.test.js` failed before, and passes now. The rule for change has no
test of its own.

**The cost.** `draftJoint` fetches the rulebook with its seals.
