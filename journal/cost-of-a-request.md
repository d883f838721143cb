# What a request costs

**The problem.** Payments enter at 137 nodes, so most nodes get them one at a time, and nothing about a request is shared out
over a batch. All figures are from `small.toml` with `peak.toml`, for the API's threads, on a machine with a load average of 30 to
140.

| | µs a request | µs a payment |
|---|---|---|
| about one payment a request (`--rate 0.2`) | 217 | |
| about five a request (`--rate 5`, the busiest firm's validators) | 224 to 236 | 47 to 48 |

A profile of the first case is flat: 28% is the kernel, half of it switching threads; about 20% is the signature; and no other
function has 3%. That a request with five payments costs hardly more than one with one suggests that it is mostly the price of waking
up with cold caches. Hence `/v1/submissions`, and clients that send what has gathered.

**Signatures** are checked together with whatever else has arrived, and nothing waits for company. Checking all 6,000 a second singly
would cost the whole network 0.27 of a core, which is not worth a delay. Up to 48 are checked on the API's own thread.
(Later, nodes that get over 2,000 a second came to wait 4 ms: see [overload](overload.md).)

**One waking instead of two.** A request used to wake the API's thread when it arrived, and again when the replica said "pending",
which a waiting client never hears. Now that word lies until the thread wakes anyway (`72260da`; its parent has the plain queue).
Both builds ran side by side:

| | wakings a request | µs a request, all nodes, 30 s | µs a request, one quiet node, 12 s |
|---|---|---|---|
| plain queue | 1.95 | 221 | 285 |
| "pending" lies | 1.10 | 217 | 266 |

The guess was a quarter less. It was 2 to 7%, since the second waking ran little code. It stays because it also spares whichever thread
would have been interrupted, though that was not measured.

**Found by reading, not by a test.** A request's place was given back when its reply was made, not when it was read. A stranger who
offered no HTTP/2 window could pile up refusals without bound. Now the reply's bytes hold the place, and strangers have a small bound of
their own: `a_stranger_cannot_pile_up_replies_by_never_reading_them`.
