# What proves history to a node that is behind

**The problem.** The rule was "seals that satisfy the node's own quorum set". A review and black-box runs showed it to be both too weak
and too strict.

- Too weak: the gate accepts a map in which one firm relies on a single other, provided that everyone needs the first. That one liar
  could then feed it a forged history, against a commit that it had accepted. Writing tests for this found two more ways in: a node that
  has just restarted follows its slot without its own vote, and closed on the liar's seal; and one false seal stopped the node.
- Too strict: after a blackout the newest ledger's seals are often not on any disk, and the nodes that could seal it again are the ones
  that lost it. A set that names its own firm, or names firms that are gone, could never be satisfied either.

**What makes a replay safe** is one honest sealer: under the gate, its ledger is every honest node's. The node's own set matters beyond
the margin. So the rule now asks for both.

| Option | |
| --- | --- |
| Have the gate refuse any slice within the margin | Not built. It bans maps that are safe in a slot, and mends nothing that was too strict. |
| Always demand a whole quorum of seals | Turned down at first: it needs seals from nodes that the reader does not trust directly, for every old run. Chosen later, together with the node's own set; see the end. |
| Believe any quorum's seals | The shortest, and it ends every stall here. But a firm that chose a stricter set would lose what it chose it for. |
| **An honest sealer, and the node's own set** | Chosen at first. |

Each stall then needs its own source of authority, and each has one:

| Stall | Authority |
| --- | --- |
| The log is damaged, the journal is not | The journal holds the header before each vote. That also lets the node seal it for peers still in that slot. |
| The newest ledger has too few seals | An earlier header's seals. The distance back doubles with each source that fails, so no bound is needed. |
| The set names the node's own firm | The firm's own, if the others are a quorum without it. Colleagues count only after a loss of memory. |
| The firm has edited dead firms out | Its admin's signature on that edit, which peers keep in their state and send with headers. |
| Several disks are lost | The operator's override, which vouches that the network came that far. |

**A wrong guess.** At first the node advised an override in whichever slot it was stuck in. With four of five disks wiped, following that
advice decided the newest ledger anew, and the one intact node stopped on the fork. It now names no slot that a peer has closed, unless
the nodes that remember the value can block any other.

**Results.** Real processes, eight nodes of five firms that each need four, 100 ms ledgers, on a busy machine:

| | Before | Now |
| --- | --- | --- |
| One firm down, a blackout, and 20 bits flipped in a needed node's log | stuck in 8 runs of 9 | 10 of 10 closed new ledgers, within 6 s |
| A blackout, two firms' disks wiped, and the override | stuck in 5 runs of 10 | 10 of 10, within 3.1 s of the restart; the slot was named after 10 to 16 s |

9,500 drawn runs of the simulator were clean.

**What is left.**

- With a whole quorum's disks lost, a newest ledger that lacks seals cannot be proved, and there is no safe override.
- Two more stalls were mended later: [a stranded firm that rotates its admin key](bugs/bug-43-keys-changed-during-a-stall.md), and [firms that need each other](bugs/bug-45-firms-that-need-each-other.md).

**Two later stalls**, each about one drawn run in 10,000:

- *A restarted node did not count its own acceptance* (seed 2480). Its peers had closed a change of the map on that word, and one then left for good, so no quorum could answer
  its handshake. Our first thought was to let seals and that acceptance prove the header. But a replay takes a header's results on trust, which the node's own vote says nothing about.
  So the acceptance counts in the slot, and the node applies the value itself.
- *A lock rested on votes that overridden nodes had forgotten* (seed 2012923). The locked node blocked nobody, so nobody learned of its lock. An overridden node that has no lock
  now takes one peer's word for such a ballot. It counts as a liar in those slots already.

**An honest sealer was not enough after all.** The survivors of a [restart](restarting-a-halted-network.md) are honest, and close ledgers that no quorum has closed. A node now
goes by seals, in a slot or in a replay, only if they contain a quorum, and it asks all the voters for theirs. An operator's override still makes do with an honest sealer: three
scenarios of lost disks stall without that. The price is in old maps whose keys are retired, where the peers' logs must hold a quorum's seals on a run's last header, and not just a slice's.
A node that finds none needs a snapshot or an archive.

**Peers that stopped at different ledgers.** If seals were lost before a blackout, each peer holds only its own, and sends only that with its headers. Two peers at ledgers 8 and 10 then proved
nothing together, however long a wiped node waited. Lockstep already counted a seal for all the ancestors of its header. A replay now does so too, and keeps the seals of the last runs that it tried.

**Not mended: a false height beside a lost disk.** If every quorum that a starting node could hear needs either a liar or a node with amnesia, the liar can inflate the height, and neither node ever serves. No override
is advised, since ledgers go on closing with the liar's votes. Seed 2012 at `49bc788` and seed 1739 at `e9ba566` both seem to be this case.
