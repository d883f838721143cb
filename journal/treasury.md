# Treasury

**The problem.** A firm got money by asking somebody to run `trellis wallet issue`, and gave it back by paying the issuer's address. Nothing tied either step to its bank transfer, and nothing told a firm that its float was low.
[The guide](../docs/gateway/treasury.md) describes the result.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who pays a funding? | A reserve, which is an ordinary customer at the issuer's gateway | An append that issues. The ledger allows it, but the issuer's key would then be online, and a threshold of keys could not sign at all |
| Who keeps the order? | Both firms, each in its own records | Only the issuer, as in Stellar's SEP-6. The firm would have no list and no webhooks that outlast the issuer's word |
| What do the books know of it? | One record, which replaces the whole order if its version is the next | A record for each step, with its rules in posting. The steps move no money, so compare and swap is all that they need |
| How does money move? | By a payment request, a remittance and a refund, as they are. Each key follows from the order and its version | A new kind of transfer, which would need screening, approvals, limits and its own campaign again |
| How does one firm hear of the other's step? | It asks each second, and asking is idempotent | Telling once, which needs a queue that outlasts restores |
| Can one bank transfer be funded twice? | No: the issuer's id of an order follows from its bank reference | Leaving it to the issuer's clerk |
| When is a balance low? | Posting compares it after each ledger, so every copy sends the same webhook | A loop that reads balances, whose webhooks no rebuild could repeat |

An order is recorded before anything can refuse it. Otherwise a delayed copy of the request could place what the back end had been told was refused.

**What is left.** Minting and burning are still commands, which the reserve's threshold prompts. An issuer's staff can refund a redemption by hand after completing it. The test restores and empties both firms' books under nine orders,
but the large campaign has none, and no test has an issuer that lies.
