# Remittances: the desk signs last

**The problem.** An exchange is one payment with two signers, so no money is ever in between. But somebody signs first, and must then
keep those inputs unspent until the payment expires, whatever the other does. In the SDK's first exchange that was the desk: a sender
died after `countersign`, the desk's only output stayed reserved, and the next customer waited 78 s and expired.

| Option | If the sender dies | If the desk dies |
| --- | --- | --- |
| The desk signs first | The desk's outputs are stuck until the expiry, and others wait | Nothing |
| Two payments, through the desk's account | Money is stranded in between, which is what anchors and hubs have to repair by hand | The same |
| **The sender signs first; the desk signs last and submits** | A lease of 5 s lapses | That sender's inputs wait for the expiry |

The desk is shared by everyone and a sender's output is not, so the wait belongs with the sender. The sender's signature must cover the
desk's inputs, so the desk names them beforehand. That lease is only a courtesy: nothing is signed, so it can lapse by any clock, and a
late sender is still served if no other has taken the outputs.

The desk does not compare the payment with a stored draft. It adds up what the payment does to its own balances, and signs if that is
the quote. So quotes and leases need no table: a quote carries the desk's authentication code, and its nonce is the idempotency key
of the desk's payment. (That let a partner choose the desk's outputs. Leases now have a table: see [partners' shares](gateway-partners-shares.md).)

## Matching a credit to its sender

The payee's firm stores the details before it names an address, and the payment carries a reference. The quote's id was the obvious
reference, and wrong: the desk knows it, and could announce the remittance first as its own. The reference is a hash of the sender's
firm and a fresh nonce. A credit counts as that remittance only if customer, asset and amount are as announced, and only once.
Anything else with the same reference is an ordinary deposit, so nothing is stranded.

## Who is speaking

| Option | Against it |
| --- | --- |
| The gateway holds a node's key, or the admin key | A web service would hold a key that votes, or one that edits trust |
| Gateways listed in the trust map | A change of format, and an edit by consensus for each move |
| **The admin key certifies the gateway's key** | Revoking one early means rotating the admin key |

URLs stay in each firm's configuration. Firms that exchange customers' names have a contract anyway, and the list doubles as the
list of who may ask.

## The SDK

Its `exchange` now goes the same way: `offer` leases, the sender signs, and `countersign` signs last and sends. Its retry used to get
`key_reused`, because the desk had recorded the first draft under the key and a second draft has another expiry. An offer records
nothing, so a second simply replaces the first.
