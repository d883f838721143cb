# Recalls

## The problem

A tester who acted as a new member paid 400 to a "fraudster" at another firm, and had no route by which to ask for it back. The other firm could not return it safely either:
a block made its refund `blocked`, a limit of 0 made it `over_limit`, and a hold made it `insufficient_funds`. It had to free the money first, and race its owner.

Pix has a report, a block, seven days and a return. SEPA has camt.056, answered by a return or by camt.029. [The manual](../docs/gateway/recalls.md) says what was built. This is why it has that shape.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What a record holds | An opening, and then steps | The whole case with a version, as a treasury order has. A settlement changes a case and is no append, so a version would race with it. For the same reason, a step that comes after a refund has ended the case does nothing, and raises no alarm |
| The case's id | A hash of the remittance's reference and 0 or 1 | One from the idempotency key. That needs an index by reference for "two, one at a time", and gives the firms different ids. The price is that a key counts only within its remittance |
| How a return names its case | `Purpose::Return` in its order | A wrapper around the deal's record. Every reader of deals would have had to unwrap it |
| What keeps steps, returns and refunds apart | The subject of the remittance's claim, which refunds already take | A subject of its own, with which each refund would have had to be checked too |
| The lock during a return | It moves from `on_hold` to `held`, and back if the transfer fails | In both at once, which shows a balance with less than nothing free |
| Whether the sender's firm knows a return from a refund | It does not. Any refund of a recalled remittance passes the sender's block, into review | A case in the credit's record. Receipts hash those, and an older payee's firm could not answer by hand |
| Money under review | Posting the verdict passes it to the lock. It reads the case only if a count of such cases is not zero | Reading the case for every allowed credit, which is two fetches for each remittance at a firm that screens |
| The quota | A row that counts each partner's open cases, checked by the writer | A query before the writer, as an issuer has. Questions come 64 at once, and would all pass it |
| How the payee's firm hears | The sender's repeats its notice after an eighth of the case's age, and at least once a minute, on a lane of its own | The offers' lane. Taking in a case waits for a ledger, and would have held up the offers in its message |
| `NOOR`, `ARDT` and a late notice | Signed, and not recorded by the payee's firm | Recorded, with which any partner could fill the log |

A plain order reads no new row, and its record has the same bytes. A refund reads its remittance's two cases. No rate was measured for this change.

`expires_in_s` was added so that a test of real processes can race a return against the expiry. It can only shorten the seven days.

## What the tests show

[`recalling.js`](../tests/gateway/recalling.js) runs on both databases: a partial lock and a return with both customers blocked, locks that race payments, returns that race a refund, a withdrawal and the expiry, a dead desk,
restores of both firms, a third firm's notice, and 1,005 cases against the quota. [The books' tests](../crates/books/tests/books/recalls_lock_and_return_once.rs) fix the orders of appends that processes reach only by chance.

Each of the books' six tests failed in a build from which six rules were taken out, one for each. Beside the program of `c65f484a`, tried once by a script that was not kept, a case stayed `unsent`, remittances went on, and a plain refund ended it as `returned`.

**What failed.** A reviewer found that sending a recall again put an erased sender's note back in the audit log. Repeats were found by their keys' answers, and a recall's key has none. Such an entry now goes by the customer that it names.

## Left out

- **Locking by itself** on a report of fraud. A back end can call `lock` when it gets `recall.opened`.
- **`refunded` on a payment.** A payment's answer and its webhook must be the same each time. The case has `returned_amount`, and the back office shows the sum.
- **A command that checks a statement.** It has the gateway's certificate, and is signed like any message between gateways, with the context `StatementFor`.
- **Telling the sender's firm at once.** A refusal can take a minute to arrive. A return takes seconds, since its money makes the sender's firm ask.
- **Returning with an exchange, or from an account of a core, in the back office.** The API does both.
