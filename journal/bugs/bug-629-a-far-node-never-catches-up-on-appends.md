# Bug 629: a far node never caught up on appends

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** With a round trip of 320 ms and 6 MB of appends a second, a validator that was stopped for 10 s stayed about 270 ledgers behind.

**The cause.** A body's size was guessed at 220 bytes a payment, but an append has up to 60 KiB. So one request named 256 ledgers, its reply was cut at 2 MiB, and the rest went to one peer again.

**The fix.** The node learns from the proved ledgers of each reply by how much the guess falls short. Requests then name fewer ledgers, and go to several peers at once. A size in the header was rejected, since it changes the protocol.

**The test.** `ledgers_that_prove_far_larger_than_their_headers_suggest_are_shared_among_peers`, in `replica`.

**What is left.** On a machine with three to five times as much work as cores, the first case failed three times of three, and its control passed. The node serves again within 20 s, but then swings between 30 and 70 ledgers behind,
voting only now and then. In one run it got level after 35 s. The likely cause is that a round of replay asks for headers, seals and bodies one after another, and more than three windows of ledgers close meanwhile.
A simulated node at the same distance, with 33 small ledgers a second, gets level in under 5 s, so it takes the large bodies too. Asking for the next headers during a replay is left to try. No test is expected to fail for this, since the only staging depends on the machine's load.

At `b1076c98` the first case passed once, but the machine was so busy that it offered only 2.2 MB/s, which shows nothing. Two changes were written and taken out unmeasured: fetching bodies while the seals are awaited, and three times as many requests for each peer.
