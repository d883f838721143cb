# A partner gets a share of the gateway, and no say in the desk's outputs

**The problem.** The gateway checked who a partner was, and then trusted it to behave. A review that played a hostile member firm
cut a desk's money into 64,000 outputs with 254 trades of one cent, held all of a desk's outputs by replaying one message, filled the
queue that local payments use, and read 10,000 names and addresses in 12 s. A customer of an *honest* firm blocked a desk with one cent.

## The desk's outputs

The desk used to sign any payment whose net effect on its balances was the quote. That needed no table, but left the choice of its
inputs and change to the partner. These options were weighed, and only the last was built.

| Option | Against it |
| --- | --- |
| Allow at most eight pieces of change | Each cent still buys seven more outputs, and a trade can still list all of the desk's |
| Put an authentication code on the leg, and store nothing | It stops crumbs. But the desk cannot tell a replay from a new lease, or count what a partner holds |
| Shut a partner out after it abandons a lease | Honest gateways are killed too, and their other customers would pay for it |
| **Record the leg under its quote, and sign only that** | One more row for each trade, until it is settled |

With the leases in a table, the desk can share its money. A fixed number of leases for each partner would be wrong for either a small
desk or a busy one. Network switches have the same problem with a shared buffer, and the rule here is theirs (Choudhury and Hahne's dynamic
threshold): a partner may tie up no more than it leaves free. The trade's own amount counts too, since otherwise one large quote takes
everything. So no single trade can exceed half of the desk.

What remains: an output is tied up whole, so a desk with one output, or one far larger than the rest, can be held by one lease. The desk
therefore cuts its change into eight until 127 free outputs could each pay the trade. It used to cut whenever a trade had waited, but a
partner can make its own trades wait.

## One cent

The sender's gateway looked at a customer's balance before it asked for a lease, but held nothing, so a hundred requests passed the same
look. A list in memory would not have covered a second gateway, or a plain payment racing for the same cent. The outputs are now set aside
in the signing transaction, as a lease is. That replaced the two reads that came before it, and costs a remittance one more group commit.

## Names

Announcing a remittance discloses an address, and an honest firm announces hundreds a second, so no rate tells it from a harvester. Whether a
payment follows does. Each new payee is recorded, misses included, and a partner may leave 1,000 a day unpaid. A harvester that pays each
victim a cent gets round that, but shows in every victim's history. The price is that one user of an honest firm can use up that firm's
share of *new* payees, unless its back end rations look-ups.

Asking a URL to prove itself before sending details would not have kept them private, since its holder can pass the question on to the real
gateway. So those requests are encrypted to a key that the certified gateway has signed. A Noise `NK` handshake is exactly one request and one reply.

## Whose remittance it is

The desk sees the reference, so it could pay the payee out of its own money and let the sender's payment expire. The payee's firm then
reported a remittance from someone who was told that nothing had moved. An announcement now names the payer's address. The rule uses only
what is in the ledger, so it also holds in books that have forgotten their own trades.
