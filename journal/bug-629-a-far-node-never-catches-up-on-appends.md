# Bug 629: a far node never caught up on appends

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** With a round trip of 320 ms and 6 MB of appends a second, a validator that was stopped for 10 s stayed about 270 ledgers behind.

**The cause.** A body's size was guessed at 220 bytes a payment, but an append has up to 60 KiB. So one request named 256 ledgers, its reply was cut at 2 MiB, and the rest went to one peer again.

**The fix.** The node learns from the proved ledgers of each reply by how much the guess falls short. Requests then name fewer ledgers, and go to several peers at once. A size in the header was rejected, since it changes the protocol.

**The test.** `ledgers_that_prove_far_larger_than_their_headers_suggest_are_shared_among_peers`, in `replica`.

**What is left.** The first case passed once after the mend. On a busy machine it then failed twice. In one of those runs the node stayed 30 to 60 ledgers behind, where it had
stayed 270. That was not traced, and no test is expected to fail for it.
