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
from 29 µs a payment to 3.9 (on separate machines; [`earlier-results.md`](measurements/earlier-results.md) has one machine).

**Why it is fast.** Half of the library's time goes to the square roots that decode `A` and `R`. Those are the same 265 steps
for every point, so sixteen go at once. The other half is Pippenger's method, whose buckets do not vectorize well, because
each lane would scatter to a different one. Sorting each digit position first turns the buckets into one running total a lane,
which stays in registers.

**Why we allowed ourselves to write curve arithmetic**, against the rule of using libraries:

- It handles no secret. It only verifies.
- It can only *pass a group*. A group that it fails is searched, and each refusal is ed25519-zebra's. A slip in the arithmetic
  gives a random point, which is not zero, so it would cost time and not money. The exception is a wrong *sign* in decoding, which
  gives a proper point. [That was checked on its own](checks/review.md#the-arithmetic-in-doubles).
- What is left is passing something that ed25519-zebra would refuse, or the reverse, through a difference in *rules*. The tests put
  every odd encoding, every point of small order, mixed-order keys, an oversized `s` and each single flipped bit through both.
- The AVX-512 version is about 450 lines, with one `unsafe` call, made after the processor is asked what it has. The lab's checker does not use it.

It has had independent readings, and no outside audit.

**A second wrong guess: that any 32-core machine has AVX-512.** The next measurement on an idle machine showed no gain at all (28 µs in the
checker, p99 5.0 to 12.3 s). That EPYC has only AVX2. So the curve's code is now built twice, and the second field at first had four lanes of 32-bit
products. Alone that took about 12 µs on the Xeon. On such an EPYC, three runs each, turn about, the checker took 39, 30 and 33 µs before and 31,
24 and 25 after, with its reading of inputs, on a host that was taking 4 to 19% of the processors' time away. That is a quarter less, and not
enough: p99 was 20 to 36 s before and 6 to 21 s after. With that field, 137 nodes did not reliably fit on one 32-core machine at peak.
It has since been [replaced](#avx2-again-in-doubles).
A validator with two cores of its own is far from any limit either way. On arm64 it runs at the library's speed.

**Batch authors' signatures** were then the next largest part of the replica's thread: about 400 a ledger at 45 µs. They now wait,
on the word of the author's link, until a manifest needs them, and are checked as one group.

## AVX2 again, in doubles

On that EPYC every hardware thread is busy, so what counts is the number of operations. Callgrind counted 123,000 instructions a
signature. The 32-bit field spilled and copied a good deal, but its arithmetic alone was too much, so we counted other fields before tuning it.
These are vector operations with the carry, **on paper**:

| limbs | square | product | |
| --- | --- | --- | --- |
| 10 × 25.5 bits, integers | 150 | 244 | What we had (`b7a0fb9`), had it been scheduled perfectly |
| 9 × 29 bits, integers | 156 | 220 | The factor 19 no longer fits a limb, and folding eats the saving |
| 11 × 23 bits, doubles, one step a product | 123 | about 175 | Nearly all on the two multiplying pipes |
| 6 × 42.5 bits, doubles, products split in two | 116 | 173 | Sums need no carry, but a point's addition is still 1,310 against 1,190 |
| 5 × 51 bits, doubles, products split in two | **98** | **140** | Chosen. These two are counted in the compiled code |

One fused multiply-add, onto a large constant, rounds a product to a multiple of 2^51, and a second finds exactly what that lost. The
limbs are signed, so a subtraction needs no multiple of p, and a number is zero only if all its limbs are. Scalar 64-bit code was not built:
the library's two square roots alone cost more than this whole check.

µs a signature in groups of 1,700, on the Xeon with other work running, best of about 200:

| | AVX2 | instructions | AVX-512 |
| --- | --- | --- | --- |
| before (from `cost`, groups of 2,048) | 11.3 | 123,000 | 3.2 |
| doubles (`aab1961`) | 5.35 | | 3.23 |
| fetching the next points ahead (`d4ec5d8`) | 5.33 | 58,800 | 3.24 |
| our own products modulo the order (`a962db8`) | **5.01** | **54,800** | **2.92** |

Fetching ahead shows only when the points do not fit the second-level cache. The Xeon's is four times the EPYC's, so we tried groups of 20,000:
5.76 became 5.31, and with AVX-512 3.47 became 3.23.

| group | 8 | 32 | 128 | 512 | 1,024 | 2,048 |
| --- | --- | --- | --- | --- | --- | --- |
| AVX2, before | 104.0 | 34.2 | 17.0 | 12.9 | 12.0 | 11.6 |
| AVX2, now | 59.3 | 18.3 | 8.1 | 5.6 | 5.2 | 5.0 |

It now beats the library from 28 signatures on. In running nodes (`small.toml` at 6,000 a second, 3 million wallets, 30 s on four of the busy
Xeon's cores, AVX-512 path turned off, turn about) the median checker took 13.4 and 16.2 µs a payment before, and 7.0 and 8.1 after.

**What was left alone.**

- *When groups start, and their fixed cost.* We guessed that hurried groups were small. In that network 98.7% of signatures were in groups
  of 1,024 to 3,072, and under 0.1% in groups below 128. The fixed cost of 430 µs is a twentieth of such a group.
- *Wider digits.* On paper nine bits save 3% of the additions at 1,700 signatures, and eleven under 1%, with tables that outgrow the cache.
- *Merging equal keys, or keeping decoded ones.* In `peak.toml` only the hot 5% of senders repeat. Merging would remove 1.6% of a group's
  keys, and a cache would save about 1% of the time.
- *Calling the product instead of inlining it,* for smaller code: 5.91 µs against 5.33. *Masks instead of blends:* no change.
- *Hashing four challenges at once.* SHA-512 is 7% of the instructions, and stays the library's.
- *Reading inputs* was a tenth of the checker's time: one `pread` each, at scattered places. Mapping the files would turn a bad sector into a crash.

**Tests.** Both fields are now driven at their stated bounds against big integers, and so is the division by the order. Removing the middle
column's extra carry went unnoticed at first, even with extreme limbs, so one test builds the ties that need it.

**On the EPYC,** with 137 nodes at peak, turn about, the checker went from 20.9, 19.7 and 21.9 µs a payment (`9446f3d`) to 10.0, 9.8 and 10.2 (`622c073`), and
p99 from 6.60, 3.98 and 4.27 s to 3.87, 3.82 and 3.85.
