# Sponsors, receipts, erasure and winding up

[The switch](the-switch-to-accounts.md) left four things that the ledger or the books could do, and no user could reach. [The book](../docs/gateway/membership.md) says how each works now.

## A sponsored firm's name

Partners knew a firm by its name in the trust map, and a firm with no validator has none there.

| Option | Why it was or was not taken |
| --- | --- |
| The account's name on the ledger | It is unique only under one sponsor, and it already says how the books began |
| A bare name, with the sponsor in each partner's file | Records, webhooks and reports would call two firms the same |
| **`NAME.SPONSOR`** | The name says which admin key must have signed. No message, record or certificate gains a field |

A slash would not fit in `/v1/firms/{firm}`. The cost of the dot is that TOML needs quotes around it.

A new partner still has to be added to each firm's file. Accounts have room for URLs, and gateways neither fill nor read it.

## Erasure and the audit log

Promise A5 says that an erased customer's details are in no row. The audit log held every request's body, in a hash chain from which nothing could be removed.

| Option | Why it was or was not taken |
| --- | --- |
| Exempt the log, as the law often does | It weakens the promise |
| Keep bodies in rows by customer, with only a hash in the chain | The log is written before a request is read, so its customer is not yet known. Logs of earlier releases would stay as they are |
| **Redact in place, and tag the new text** | It works on old entries, and costs a payment nothing. It must read the whole log |

The entry keeps its hash, so the chain after it holds. It is tagged only if it was true before, or an erasure would launder a forgery. A token that can redact the log is a new power, so it is a new scope, which no existing token has.
Whoever can write to the database can have a gateway redact any customer. That shows in the log, and takes out no actor, amount or key.

Redaction goes by the names of fields. It leaves a reviewer's note, whose entry names only the review. A rebuild after a restart of the network posts old erasures again, and so also redacts later entries about a customer who came back.

## Winding up

Each payment is an ordinary order for a whole balance, under a random key. A key for each customer would have kept a first refusal for ever, such as that of a block which was then lifted.
Two runs at once can both order the same balance, and the books refuse the second.

We thought that an expelled firm's gateway would need another member's quorum set, and added a setting, `relies_on`. It does not, since any quorum counts for a firm that is not in the map.
For the same reason a misspelt name went unnoticed, so the setting is gone.

## Receipts

A gateway's receipt is a wallet's with one more field, so one command checks both. The SDK's verifier checks the append, and does not read the record.
