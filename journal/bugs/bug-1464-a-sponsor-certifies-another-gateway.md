# Bug 1464: a sponsor can certify another gateway under its firm's name (partly open)

**Who found it.** A reading of the documents and the journal.

**How it showed.** A sponsor certified a gateway of its own as `shop.north`, and put it behind the URL that a partner lists. The partner's remittance was `confirmed`, and went to the sponsor's account.

**The cause.** A partner took the account from any gateway that had a certificate.

**The fix.** A gateway notes the account with which each sponsored partner first deals, in the table `partner_accounts`. It pays no other under that name, and takes no offer from another. That needs no rule of the protocol.

**The cost.** A sponsored firm that gets a new account needs a new name.

**What is left.** For a firm that publishes a [card](../joining.md) before its sponsor does, nothing but a denial of service: partners pin its account in their logs, and hear only the keys on its card. For any other, the sponsor still wins if it comes first: before the firm's first dealing with that partner, or after the partner has restored a backup from before it. Its gateway can also name the firm's real account. It then gets no money, but can look payees up, and hear or decline offers.
A smaller mend was weighed: hear a sponsored firm only under the key that answers at its listed URL. It would shut out a firm whose twins are between two seeds, or that cannot be called just then, and would not stop a sponsor that has the URL.

**The test.** `tests/gateway/a_sponsor_lies.test.js`. The first failed before, and the second is expected to fail. `tests/gateway/joining.js` has the firm with a card.
