# Remittances in one ledger

**The problem.** With a key and outputs for each customer, an exchange took 3.5 round trips between firms before its payment was sent: a quote, an announcement, a lease
of the desk's outputs, and the desk's signature. Between regions its p99 was 3.4 s, where a node takes 0.54 s, and one desk carried 328 a second. Each partner also learned a
customer's address, and with it that person's whole statement ([bug 131](bugs/bug-130-and-131-an-address-for-each-customer.md)).

Now the sender initiates a transfer between the firms' accounts, and at the same moment offers it to the payee's firm and the desk. Each authorizes it in an append of its own.
That is one message and one ledger. [The guide](../docs/gateway/remittances.md) says what users see.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What does an offer say? | Two amounts, two accounts, and the append. The authorizer builds the moves and the id | The terms as the ledger has them. Every lie about a move then needs a check, and here it only gives the id of a transfer that does not exist |
| How is a partner's account known? | The partner gives a tag, and the listener hashes that with the partner's certified name | The address, on the partner's word: a desk could call the sender's account its own, and offer the sender's transfer to the payee's firm first, for a payee of its choice. A node's sealed list: a firm can have 32 accounts, so the partner must still say which. Once firms sponsor others' gateways, the tag alone will not tell a sponsor from those |
| When does a partner answer? | When its authorization has left | When that is posted. The sender needs the answer for the payee's name, so that adds half a round trip |
| When is a remittance `pending`? | Never in a reply to its request, which waits for the result | Once partners have accepted. Only the copy that made the offer knows that, and any other may cancel the transfer. A cancellation sends no webhook, so a back end that had been told `pending` would wait for ever |
| Who cancels after a silence? | Any copy of the request, after 10 s or half of the transfer's remaining life | A task that looks for old transfers. A key that nobody asks about can as well expire, with its webhook |
| How is the round trip for a price spared? | The sender offers at the price that the desk last gave. The desk takes that only if it is still its price, and otherwise the sender cancels and asks for a quote | Signed prices sent ahead. Each is an option of unbounded size against the desk until it expires, and "the desk's present price" in the API would no longer be true. The cost here is that the first remittance after 10 quiet seconds asks first, and so do all for a minute after a change |
| How do offers share a signature? | One queue for each partner. A message takes up to 64 questions or 23 KiB, and one that had room to spare is followed by a pause of 5 ms | A message for each append, which leaves out quotes and look-ups. The cost is that a slow answer delays the others in its message, though not their authorizations |
| How much can a partner tie up? | It must leave as much free as it takes, of the desk's money and of the account's entries, for 5 s | A fixed part for each. With 45 partners, none could trade more than 2% of the desk's money |
| How does the sender's record get the payee's name? | In a column beside the hashed details | Asking before the record is written, which is the round trip that this removes |
| How do lost details come back? | Both firms use one salt, so either can give the other a row that fits its record's hash. That runs beside posting, and webhooks and reviews wait up to 15 s for it | Before posting, as it was. The books no longer need details to be right, and a slow partner held up every balance |
| What if more new payees are in flight than may stay unpaid? | They are authorized, and the name is told once the money has come | Refusing them caps a payroll at 1,000 payees a ledger. Not counting offers in flight gives a liar 8,192 names for nothing |

## What went wrong on the way

- **An append's length gave away that of a customer's id.** On a quiet day an append has one record. Records of transfers are now padded, by up to 64 bytes at the payee's firm and 160 at the sender's.
  Amounts and times are still public, so a customer who sends an unusual sum at the same hour each month can be guessed at.
- **A fixed wait of 10 s for a silent partner used up keys.** Where the charter lets a transfer live for 8 s, it lapsed first, and the key was `expired`.
- **Trades that were never initiated counted toward the desk's daily limit,** so a partner could have closed the desk for a day at no cost. An authorization that ends unsettled now gives its part back.
- **One salt for both firms let a sender choose the hash at the payee's.** It could have given an unpaid offer the same row as a paid one, and so have had the travel rule's record deleted with it.
  The payee's row now has the transfer's reference in it.
- **A restored payee's firm asked for nothing,** since only the entries of orders named their details. Three tests on real processes found that at once.
- **Two copies of one request got different replies,** once in 1,200 remittances of a campaign. Only the copy that had made the offer waited for the payee's name. Now every copy waits until the books have it.
- **An allowance that is large enough for 5,000 exchanges a second let a rival ask about 20,000 payees a second,** though it learned no more names. A question that ends in an error now costs what a whole request used to.

## Speed

```sh
node gateway/load.js --exchange --customers 20000 --rates 500,1500 --seconds 8     # in tests/
```

**Neither 5,000 exchanges a second nor a p99 of 1.4 s between regions has been shown.** This is one run, with the nodes, three gateways, their PostgreSQL servers and the clients all on four cores
that other work was also using, and with no delays between them.

| Exchanges a second | p50 | p99 | p99 straight to a node | Failed | Cores of the sender's gateway |
| --- | --- | --- | --- | --- | --- |
| 500 | 0.47 s | 0.67 s | 0.23 s | 0 | 0.5 |
| 1,500 | 3.4 s | 6.2 s | 0.55 s | 0 | 0.8 |

What sharing messages and offering at the last price each gain was not measured apart.
