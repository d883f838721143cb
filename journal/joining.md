# Joining without restarts: cards, pins and terms

**The problem.** A trial as a new member found that each newcomer made all five other firms edit a file and restart. A partner could push 90,000,000 of an asset onto a firm that had never held it, and no metric named a partner that was down.

**The decision.** A gateway publishes its URLs and a card in its account's four URLs, which validators already keep. Whom a firm deals with and its terms are part of the policy in its log. Everything that was built for each partner at a start is made on first use.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where `deal_with` and the terms are recorded | Inside the `Policy`, behind a marker in the place of its count of tokens | A second setting in the same append. Telling an older file, a token's succession and a rebuild would each have had to keep two rows in step |
| What shows that an account has a name | The admin's signature of both, which `certify` adds | The certificate: it is public and names no account, so any sibling could copy it into a card. With the gateway's signature on top it needs 168 bytes, and a URL has room for about 120 |
| Keys on the card | Two hashes of 16 bytes | Two whole keys: the longest card would be 266 bytes, of 255 |
| When a name is pinned | When its card is first seen | At the first payment. That leaves a sponsor days to publish a second claim, in place of 30 s |
| Who publishes | Only a firm that sets `urls` | Every firm. Older certificates lack the signature, and an upgrade would have made URLs public unasked |
| What is counted for the day's limits | An asset from when terms first name it | Every credit of every firm. Old logs would then post other rows than they did, and firms without terms would pay for them |
| Private addresses | The resolver of the connection drops them | A check when the card is read, which a name can pass and then change its address |
| Two claims to one name | A metric, and a field in `/v1/partners` | An alarm. Those come from posting, and mean that a seed is stolen |

**The cost on the way of a payment.** This is counted, and not measured. A firm without terms pays three more probes of an empty table for each credit, and an `Arc` and a version check for each question to a partner. It sends each partner one more greeting every 30 s, for its terms. A firm that lists only members with their URLs reads no cards.

**What is left.**

- A sponsored firm without a card is as open to its sponsor as before: [bug 1464](bugs/bug-1464-a-sponsor-certifies-another-gateway.md). A sponsor that publishes first wins the name, and any sponsor can keep its firm from new partners by a second claim.
- A sponsor's unlisted firms share the rate of requests, the look-ups and the names. The allowance of unpaid payees is still for each name, since it is matched with that name's payments.
- Look-ups and quotes do not show terms, and the reason code is only in the message.
- The tests have six firms, and not 301. Each partner still costs a query a second for lost details.

## A card that was confirmed just now

The test of a move failed twice. Our first guess was wrong. The cause was in the test: after `partner_unavailable` it tried the twin, which still knew the firm's first URL, and paid through that. It now asks only the gateway that must follow.

The guess did show a race in the code. A survey had only to be as new as the saved books, and needs ordinary seals, which follow a confirmation. So a firm that had just published could have got `unknown_firm`.
A survey now waits up to 2 s for the newest ledger that any listed node claims. A liar can only cost it those 2 s. No test stages that race on purpose.
