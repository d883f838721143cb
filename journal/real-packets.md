# Real packets

Our runs on separate machines had 60,000-byte packets and lost none, so a batch was one or two packets and TCP's window never mattered. Those machines also
used BBR, where most Linux systems use CUBIC. We did not know how much that flattered us.

`small.toml` at 6,000 a second for 45 s, on seven machines with the regions' delays between them, 1,500-byte packets, and one in a thousand lost. One run a row.

| | p50 s | p99 s | worst firm s |
| --- | --- | --- | --- |
| The system uses BBR | 2.31 | 3.91 | 5.27 |
| The system uses CUBIC | 2.38 | 4.30 | 4.94 |
| The system uses CUBIC, and the node asks for BBR | 2.30 | 3.89 | 4.26 |

Slots took about as long in all three. So we take the difference to be last batches that reached their leader too late, and waited a ledger: a lane is idle
most of the time, and CUBIC closes its window when idle and after each loss.

A node now asks for BBR on each link, and does without where the kernel refuses. Not tried: CUBIC with `tcp_slow_start_after_idle` off, which a program cannot set
for itself; QUIC; and the full network at this packet size, which would have cost the tunnels more processor than the nodes.
