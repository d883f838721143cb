# What a window of slots broke

The first drawn runs with overlapping slots found no fork and no wrong answer, but 7 of 1,200 halted. Reading the code for anything that
still said "the newest" or "the next slot" found the rest. Each has a scenario in `crates/sim/tests/sim` that fails without its remedy,
apart from the last row, which only narrows what happens beyond the safety margin.

| What knew only one slot | What came of it | Now |
| --- | --- | --- |
| A relay held each node's newest statement | Laggards that needed each other, a window behind their relay, waited for ever | It keeps each node's last window, however far behind |
| The journal held one header | A needed node with a rotten log could seal one of the W ledgers that its peers were stuck in | It holds a window of them |
| An override went on from one forgotten vote | Peers ignored the node in the other slots | Peers show it a statement for each slot |
| A height stood for all slots below it | An override could be advised that replaced a ledger | A response lists its gaps, and every open slot is checked |
| Every entry of a valid manifest marked its batch as listed | A stale entry is never checked, so a liar could keep any batch out for a window | Only fresh entries count |
| A slot was timed from the proposal before it | A liar proposed early, hid that from the next leader, and had it timed out | No slot begins before the one before it |
| Seals were compared with our chain on arrival | Those that came early could close one more ledger after a fork | They are compared again when the tip reaches them |

## Nodes that disagreed about leaders

A scenario for a dead leader showed stalls of 600 to 1,250 ms long after the leader had been passed over. The guess was that forgiving
a leader changed the order in open slots. It was wrong: even with no fault at all, every node had half of the validators passed over within
40 ledgers, and not the same half.

A node became willing to lead with its first ledger. A starting network closes a whole window in one burst, so each node ordered the next
window while it knew of no willing leader but itself. The split ballots got honest leaders blamed, and differing records split more ballots.

Ten seeds each, of four nodes 100 ms apart with one frozen, counting gaps over 350 ms in 100 ledgers:

| | slow gaps, by seed |
| --- | --- |
| as it was | 9 0 42 0 0 3 0 45 1 0 |
| a node whose first leader lost a split ballot falls in line; nobody is blamed who never claimed that it would lead; a stand-in is spared | 2 0 7 0 0 0 0 0 1 4 |
| and each node takes a peer as willing two windows after it first hears so | 0 2 0 0 0 0 0 0 0 0, and some honest leaders still passed over |
| instead, each node announces the first slot that it will lead | none, and only the frozen node is passed over |

Sparing the stand-in of a leader that proposed on time made no difference after three seconds of heavy delays, so it was left out. Such delays still
leave up to half of the leaders passed over for 64 windows, but the nodes mostly agree on which.
