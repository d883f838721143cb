# Binding a transfer to its payee

A remittance's transfer names accounts and amounts. Who gets the money within the payee's firm is said only in the offer, and the first offer wins.
In [bug 310](bugs/bug-310-a-sibling-desk-took-a-remittance.md), a desk made that offer first, and took 2,500 of 2,500 shillings in three runs of three. Only the last option below was built.

| Option | Why not |
| --- | --- |
| Refuse a second offer that differs | The false authorization has left by then, and settles without the true one |
| Put the account's tag in the certificate | The sponsor signs certificates, and may be the desk |
| Bind only where there is a desk | The sponsor's node sees the sender's append before the payee's firm hears of it |
| Bind only if every party's greeting says that it can | The desk would say that it cannot |
| Always put a hash of the announcement in the transfer's reference | Chosen. It costs 32 bytes, and partners must upgrade together |

The reference is `H(sender's name, H(salt, announcement))`. The payee's firm works out both hashes. A mere desk is told the inner one, and adds the name from the offer's certificate, so nobody can have a trade booked under another firm's name either.

A sender always binds, and refuses a partner whose greeting has no `version`, since that one would work out another id and nothing would settle for 10 s.
A gateway still takes an offer with no binding. That gives a thief nothing: it is the offer of another transfer, which only the account's owner could initiate.
