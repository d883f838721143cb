# Relaying for those who only say that they need it

**[Repair by exchange](repair-by-exchange.md) has replaced subscriptions and this budget.**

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

## With twelve slots open

The limits above were set for a slot every 500 ms. At the quickest pace a validator sends about 170 messages a second, and a relay passed on 50. A node behind a relay therefore
lost something in nearly every slot, and trailed by about 50 ledgers, where lockstep took over.

| option | the node trails by | |
| --- | --- | --- |
| Ask again as soon as the others are a window ahead, as TCP's fast retransmit does | 12 ledgers, and up to 54 | Dropped. What is lost after the answer still waits for a timeout |
| Raise the limit for everyone | | Not built. One flooder could use up all that a node may receive from its relay, at any pace |
| **Eight messages a slot, where every recipient has asked** | 1 at most, after the first 10 s | Kept. What an author has passed on at its own wish stays at 50 a second |

Two things are no longer relayed. A statement that only repeats another with a higher serial says nothing new. And a node that lacks the acceptance of a peer which it does hear now asks
for that once, with its certificates. It used to subscribe, so a slot that was 4 s overdue had those peers' batches sent twice more for 20 s.

**What a liar still gets.** One of seven that asks for everything and floods takes the honest nodes from 50,000 messages in 10 s to 80,000, of which 10,000 are copies of its own. Nine of forty take them
from 817,000 in 5 s to 1,120,000. Any validator can also keep an idle network from resting.
