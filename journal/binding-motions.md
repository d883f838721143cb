# Binding a motion to its occasion

**The problem.** Whoever collects a motion's signatures can say that the file was lost, have it signed again, and keep the first copy. Only the
sponsor's own serial and an expiry that signers were never shown stood in its way. In tests such a copy reinstalled an issuer whom the firms had replaced,
who then issued money, and it took back a raised safety margin.

| Bind it to | Why not, or why |
| --- | --- |
| The hash of the rulebook and the map | States recur. Admit a firm and expel it, and the map is the one for which the second copy was signed. And any firm could void its own expulsion by editing its entry |
| A counter of amendments | The drafter can write a later number, which an offline signer cannot check, and wait for it |
| **The id of the firms' last decision** | Chosen. An id covers the one before it, so it never recurs, and the id of a vote that has yet to be drafted cannot be guessed. Only a quorum of admins moves it |

The price is that the firms pass one motion at a time, as the owners of a multi-signature account with a nonce do.

**Issuers.** An issuer replaces its keys without the firms. If that were a decision, a thief could void every rescue by changing keys once a minute. But then
the chain does not protect an issuer from its own old signatures: two of (ann, ben, cy) who signed for dee still meet two of (ann, ben, eve). So such a motion
names the keys that it replaces. Only the firms can leave them out, and a signer is shown that they have. Two gaps remain, until the expiry or the next decision:
a seizure that was signed and never sent, and an issuer that goes back to exactly the keys that it had.

**Serials.** The drafter of a restart could use up all serials, and the drafter of a motion those of any firm that it named as sponsor. Such an edit may now raise
a serial by at most 65,536. Requiring exactly the next was the first idea, but a second plan must be usable both by nodes that have applied the first and by those that have not.
Serials no longer rank plans either, since a drafter could pick the highest. The plan that the operator installed last counts.

## Vetoes

**Expulsion.** Striking `y` from `3 of (y, a, b)` left `2 of (a, b)`, which is unsafe, so the expulsion was refused. Two firms that named each other so could not be
expelled at all. A group that cannot be met is now dropped, which never costs safety. That is not enough where a whole set needs the leaver, so one edit can
also expel several firms. No coalition can then shield itself, and a firm that wants to stay is still never stranded.

**New keys.** A rotation was refused if any firm would be without a quorum while the node restarted. A reboot does the same and needs nobody's leave. Now the network
must keep a quorum. A firm that names one validator of another can still hold up its retirement, though not a new key under the same name.

**Tokens.** A firm paid when its edit changed something, but the window of open slots is drained as soon as the edit is endorsed. Edits that changed nothing were
free, and so were those that were withdrawn just in time. The firm now pays when the ledger is scheduled, and that ledger enacts the edit that paid for it.
