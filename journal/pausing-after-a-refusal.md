# Pausing after a refusal

It eases bugs [147](bugs/bug-147-new-payments-wait-behind-a-backlog.md) and [1175](bugs/bug-1175-dear-refusals-halve-an-overloaded-network.md).

## The problem

At ten times its capacity a network confirmed 22% of that. Most of a refusal's cost is in handling its request, and each payment was tried about six times.
A prototype had two mends: a bound on what a node admits, by what it has lately confirmed, and a pause of 100 ms in the client after a refusal. It had not been tried on a burst or a stall.

## The pause was kept

The wallet, the SDK and the lab's clients pause. For those that do not, a node leaves a connection unread once it has over 8,000 payments refused in a second. What that last rule gains was not measured.

| Confirmed a second, from the fourth second | Without the pause | With it |
| --- | --- | --- |
| Simulated machines that can do about 3,000, at three times that | 3,380 | 3,755 |
| At ten times, with a refusal of 6 µs | 2,289 | 2,977 |
| The p99 of new payments from 5 s after that | 9.6 s | 2.2 s |
| 15 real nodes on two cores, offered 100,000 by `trellis-lab capacity` | 4,870 | 9,445 |
| The same nodes, offered 22,500 by `trellis-lab run` | 16,318, with a p99 of 14 s | 15,341, with 22 s |

Each is one run. The real ones compare `c65f484a` with the new programs on a machine with a load average of 200, so only a large difference means anything.
In the first 3 s of the run at 100,000, the order was the reverse: 6,225 and 3,582.
They have not been repeated on a quiet machine. One try ended before it began: `trellis-lab capacity --rate 0.667` refuses `overload-held-tenfold.toml`, whose businesses have too few outputs for it, and asks for a higher `--wallets`.

## The bound lost

The prototype's bound was always on, and had a floor of 500 payments. But a node promises to take a burst of 18,000 at once, and the heap that a stall leaves.
So it was tried only on a node that is overloaded and short of processor time, beside the backlog. [The patch](pausing-after-a-refusal.patch) has it, with its switches.

Simulated, with clients that pause, at three and at ten times the capacity:

| The node holds what it confirmed in | Floor | Confirmed a second | Admitted payments' p50, s | p99 from 5 s after, s |
| --- | --- | --- | --- | --- |
| No bound | | 3,755; 2,977 | 3.2; 3.0 | 1.7; 2.2 |
| 1 s | 20 KB | 3,712; 2,693 | 1.9; 2.0 | 9.1; 9.5 |
| The same, and a growing queue counts as an overload after 0.5 s | 20 KB | 3,022; 2,936 | 1.8; 1.8 | 9.5; 9.5 |
| 1.5 s, with that early start | 30 KB | 3,738; 2,786 | 2.1; 2.5 | 1.7; 1.7 |
| 1 s, with the early start | 100 KB | 3,605; 2,997 | 2.7; 3.0 | 1.7; 1.7 |
| A slot's interval and latency | 40 KB | 3,743; 3,030 | 2.3; 2.4 | 1.7; 6.0 |
| 1.5 times that | 30 KB | 3,687; 2,793 | 2.5; 2.7 | 1.7; 1.8 |
| The same, with the early start | 30 KB | 3,764; 2,974 | 2.6; 2.5 | 1.7; 1.7 |

It takes about a second off admitted payments, and adds nothing to the rate. A little too tight, and new payments are refused long after the overload, probably because the backlog's payments fill the bound.
The last row on real nodes confirmed 8,896 a second where the pause alone had 15,341, and its p99 afterward was 12.8 s against 1.2. That was one noisy run, but nothing spoke for the bound.

So the backlog and its credits stay. A next try should count first tries apart from retries, and keep the horizon above what a payment takes without a queue, as [the gateway's door](the-gateways-door.md) does.

The lab's clients pause only under `--pausing-clients`, so that the older workloads press nodes as hard as they did. The figures above that have the pause need that option.
