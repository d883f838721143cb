# Waste on thin links

## The problem

Nine of 192,000 drawn runs at `13aff14` stalled for want of bandwidth or processors ([the list](checks/bugs-found.md#the-campaign-of-301500-seeds)). We counted what each link was given, by kind, and how much of it the same
receiver had been sent before.

- **A node far behind** (six seeds). A lone validator closed 16 to 33 ledgers a second over a link of 400 kbit/s. Live votes, proposals and seals took up to 240 kbit/s of it, and the watcher threw them all away.
- **A liar's largest batches** (three seeds, and seed 1972). A batch took longer than the longest wait for it, so it was asked for again and again. In seed 34116857 links of 1.4 Mbit/s were given 40 Mbit/s in all, and
  over four fifths of the largest flows were copies of what was already queued.

## What was built

**No second copy.** The outboxes of lanes and history ignore a message that they have yet to send (`node/src/links/outbox.rs`). A kernel would hide megabytes from them, so those sockets take only 32 KiB beyond what
they can send at once (`TCP_NOTSENT_LOWAT`, on Linux). The simulator's connections have the same rule and the same blind spot. This replaced the rule that only one request in eight may ask for whole ledgers.

**A node that stays far behind declines live messages**, as a BitTorrent peer says that it is not interested. After two seconds of being three windows behind, it tells those who are ahead, once a second. They send
it only their tips, until it reminds them of a recent slot or falls silent. This replaced the rule by which it threw live batches away. The receiver decides, since a sender cannot tell a laggard from a peer that it merely does not hear.

Three smaller kinds of waste showed once those were gone. Headers that came late were thrown away and fetched again. An open slot's request for a few ledgers was taken for the answer to a download, after which each
range was fetched twice, so slots now leave history alone while the node is far behind. And a node waited ten seconds for a snapshot that its peers no longer offered.

| `thin_links_carry_no_waste.rs`, and runs like it | before | after |
| --- | --- | --- |
| A watcher 500 ledgers behind gets level, at 900; 1,000; 1,200 kbit/s | 87; 48; 26 s | 34; 24; 21 s |
| How far behind it is after two minutes at 700 kbit/s | 1,803 ledgers | 72 |
| One node of four, at 4 Mbit/s, gets 6 MB of stuffed ledgers; three seeds | 155 to 187 s | 66 to 70 s |
| The same, one node of seven | 255 to 289 s | 129 to 196 s |

"Before" has the rule of one request in eight. These runs came before the second mend below, and the rule that slots leave history alone.

## What went wrong on the way

- At first a node that had declined never got level at all, even at 1,200 kbit/s. It had missed the votes of the slots just ahead of it, waited two seconds for each window of them, and so fell behind again. It now asks for them at once.
- It also declined from everyone. Laggards that need each other then lost each other's votes and relays, and in 7 seeds of 12 were over 100 ledgers behind, where none had been over 50. An existing scenario caught that.
- At first no slot at all asked for history while the node was far behind. Seed 35100053 then left a node for good with a slot that it had externalized, but that no seals proved. The oldest slot asks again, for its own ledger alone.
- Asking for missing batches in a drawn order, and staying longer with one peer for history, made no clear difference. Both were dropped.
- Counting any short reply as a slot's would let a peer that sends only a part hold a download until its timeout, which a test forbids.
- Of 313 drawn runs with a stuffer on thin links, two failed with no mend, and none with the old rule or the new. So drawn runs cannot tell the two apart, and the scenario can.

## Still open

**Each peer still sends one copy.** A node cannot see that an answer is on its way, so it goes on to ask every holder. With seven nodes the thin one above gets its 6 MB about ten times. That would take a way to cancel a request.

**At 400 kbit/s and 33 ledgers a second, a watcher still may not gain in the simulator.** An empty ledger costs 284 bytes as a header and 516 with its body, which is 213 kbit/s at that pace, of about 375 that the link
can carry. But the simulator passes a whole message through the uplink before it enters the downlink, and a node with one peer has one request open. So everything takes twice as long, as if it needed 427.
TCP would overlap the two. With a throwaway patch that charged only the uplink, all six seeds recovered, in 2 to 42 s. Without it, 34004035 and 34009145 still fail. The simulator was left as it is.

**Seed 34029714** has processors of 0.029 cores. Five nodes that liars have stranded ask for the same 4 MB again with each run of headers. The simulator charges each reply to the replica's turn, for 0.6 s, where a real
node serves history on a thread of low priority. That was not mended, though the seed now takes another course and passes, as do 34023704, 34116857 and 1972.

## Messages under a fault

The aim is that no node is sent more than twice its calm messages in any 5 s. When validators of `meridian.toml` are killed, nothing grows. It grows when they come back. A restarted node got level in half a second, before
its most distant links were up, and asked for those peers to be relayed, both ways, for 20 s. That was over 400 relayed statements a second at the busiest node, each with a signature to check. For its first two seconds a node now asks for no relays,
if its links already satisfy its quorum set.

That ended those relays, but did not lower the worst node's worst 5 s: 1.57 times before and 1.76 after when the busiest firm restarts, and 1.45 and 1.42 for a region, on one seed. After a region's restart a node still gets about 3,900
relayed statements within 3 s. We think that they are its own, which every peer shows it in the handshake, but have not traced them.

    congestion networks/meridian.toml --rate 300 --packet-bytes 60000 --kill east-africa --fault-from-s 12 --fault-for-s 15 --until-s 37

The lab counts messages as a node *reads* them. So one that was frozen for 6 s should read 11 s of messages in its next five, and show 2.2 times though nobody sent more. That may be much of the 2.3 to 3.5 times of real runs. It was not checked.

With `--flood m02,m05,m08,m11` the median node was sent 4,500 to 5,300 messages a second, against 2,100 when calm. With a throwaway patch that left out the flooders' own, it was 900 to 1,900. So honest nodes do not
multiply a flood, except in their answers to the flooders. The flood itself is bounded only by the 2,000 messages a second that a node reads from one peer.
