# Checking signatures eight at a time

**The problem.** The first full-size runs on one machine did not hold, and the threads' CPU said why. The median validator
spent 39 to 42 µs on a payment, and 29 to 31 of those in the signature checker. Timed alone on the same machine, a signature
took 17.7 µs. The difference is that 32 cores are 16 with two threads each, and all were busy. So 137 nodes at 6,000 a second
needed 24 cores for signatures alone, the machine sat at over 90%, and p99 was 11 to 26 s.

**The wrong guess** was that 14 µs is a floor, and that the work lay in what is left. Removing *all* the rest would still have
left the machine three quarters full.

**Options.**

| | µs a signature | |
| --- | --- | --- |
| ed25519-zebra, groups of 1,024 | 14.9 | What we had. Its vector code works on one point's four coordinates, and decodes points with scalar code |
| `ed25519-simd` 0.1 | 9.6 (an earlier probe) | Must be compiled for AVX-512, so the program would not start elsewhere |
| Have the lane's author send each point decoded | not built | 64 more bytes a payment, which is all of the 30% that may be received beyond the payments, and the library takes no hint |
| Our own combined check, one field element in each of eight lanes | **3.6** | Chosen |

The same run of `cargo run --release -p trellis-ed25519 --example cost`, on a busy Xeon, best of 20:

| group | 8 | 32 | 128 | 512 | 1,024 | 2,048 |
| --- | --- | --- | --- | --- | --- | --- |
| ours | 47.4 | 14.0 | 6.3 | 3.7 | 3.6 | 3.4 |
| ed25519-zebra | 23.5 | 20.7 | 17.6 | 15.2 | 14.9 | 16.8 |

Ours has a fixed cost of about 350 µs, so groups under 20 still go to ed25519-zebra. In a running validator the checker went
from 29 µs a payment to 3.9 (on separate machines; [`../docs/performance.md`](../docs/performance.md) has one machine).

**Why it is fast.** Half of the library's time goes to the square roots that decode `A` and `R`. Those are the same 265 steps
for every point, so sixteen go at once. The other half is Pippenger's method, whose buckets do not vectorize well, because
each lane would scatter to a different one. Sorting each digit position first turns the buckets into one running total a lane,
which stays in registers.

**Why we allowed ourselves to write curve arithmetic**, against the rule of using libraries:

- It handles no secret. It only verifies.
- It can only *pass a group*. A group that it fails is searched, and each refusal is ed25519-zebra's. A slip in the arithmetic
  gives a random point, which is not zero, so it would cost time and not money.
- What is left is passing something that ed25519-zebra would refuse, or the reverse, through a difference in *rules*. The tests put
  every odd encoding, every point of small order, mixed-order keys, an oversized `s` and each single flipped bit through both.
- The AVX-512 version is about 450 lines, with one `unsafe` call, made after the processor is asked what it has. The lab's checker does not use it.

It has had independent readings, and no outside audit.

**A second wrong guess: that any 32-core machine has AVX-512.** The next measurement on an idle machine showed no gain at all (28 µs in the
checker, p99 5.0 to 12.3 s). That EPYC has only AVX2. So the curve's code is now built twice, over a second field with four lanes of 32-bit
products. Alone it takes about 12 µs on the Xeon. On such an EPYC, three runs each, turn about, the checker took 39, 30 and 33 µs before and 31,
24 and 25 after, with its reading of inputs, on a host that was taking 4 to 19% of the processors' time away. That is a quarter less, and not
enough: p99 was 20 to 36 s before and 6 to 21 s after. **Without AVX-512 IFMA, 137 nodes do not reliably fit on one 32-core machine at peak.**
A validator with two cores of its own is far from any limit either way. On arm64 it runs at the library's speed.

**Batch authors' signatures** were then the next largest part of the replica's thread: about 400 a ledger at 45 µs. They now wait,
on the word of the author's link, until a manifest needs them, and are checked as one group.
