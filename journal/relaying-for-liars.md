# Relaying for those who only say that they need it

**The problem.** With four top-tier firms flooding, one machine gave a p99 of 14 s, although separate machines had given 4.4. The median
validator received 360 bytes for each payment of 209, and the flood itself holds no payments.

**The cause.** A flooder tells every peer that it hears nobody. Each then relayed everything to it, and its words to everyone. By arithmetic
twelve of them make each node send some 10,000 messages a second, where 370 are usual. The limits that we had were on the *speaker* of what is
relayed, and no speaker passed them.

| option | |
| --- | --- |
| Refuse a request that lists the relay itself as unheard | Not built. It stops this liar, and none that reads the code |
| A receiver says when it hears the speaker directly | Not built. It ends the copies to everyone, but not those to the liars, which carry the bytes |
| **One budget for each relay, shared equally among those who ask** | Kept (`replica/src/context/subscriptions.rs`): 800 copies a second |

`meridian.toml` on one EPYC, 3 million wallets, 6,000 a second for 45 s, turn about:

| | p99 s | longest s | messages a ledger | µs a payment |
| --- | --- | --- | --- | --- |
| before (`7c28277`) | 30.5, 4.82, 4.69 | 53.6, 10.4, 12.5 | 7,531, 5,671, 6,623 | 35.5, 29.4, 30.7 |
| after (`66a75bb`) | 4.37, 4.62, 4.91 | 4.9, 5.0, 5.5 | 2,060, 2,148, 2,064 | 23.9, 25.0, 24.4 |

The median p99 is no different; what went is the collapse, the refusals and the waits of 10 s. **The price:** while twelve liars ask, an honest node
that is nearly cut off gets 61 copies a second from each relay, too few to vote in time among 130.

**Honest nodes did the same by mistake.** A node that has nothing to say sends only its seal, every 3 s. After one slow slot all those counted as
unheard, and their batches came twice more for 20 s, just when the network was short of time. A node outside our closure is now unheard only
once it has ignored a reminder (`b999dd0`).
