# The scheme on separate machines

## The question

The scheme's target is 20,000 orders a second through four firms' gateways. Its bounds on p99 are 1.3 s, or 1.5 s with an exchange, 3 s under faults, and 10 s for a firm whose database fails over.

**Does it hold on the 130 validators of `meridian.toml`, with 100 Mbit/s outside the top tier, while a region is lost and the largest firm's database fails over?**

One 32-core machine cannot say. [The nodes alone fill it](meridian-with-room.md), and leave nothing for gateways, databases and back ends.

## The answer

**No, not with eight cores for each firm.** At 20,000 orders a second the gateways were overloaded, and the run has no full check.
At 5,000, every order was done and no promise was broken, but that run failed too. A remittance's worst p99 was **1.46 s** when calm, and **6.30 s** under faults. Around the failover it was 5.48 s, within its bound.

## How it was run

The programs were those of `99279f3e`. Each region's nodes shared two machines, and each of the four firms had one more for its gateway, primary, standby and back end.
All eighteen were virtual, with eight cores (AMD EPYC) and 32 GiB. Their traffic went through tunnels that use the same cores, in packets of up to 60,000 bytes, and their speeds may differ by a factor of two.

Plans had `--link-delay --upload outer=100 --wallets 0.05`, as in [the lab's manual](../../docs/lab-gateways.md#separate-machines). That is 100,000 customers, of whom 20,000 pay.
The firms, traffic and seed were those of `scheme.toml`: 30% within a firm, 60% remittances, 5% exchanges, 3% payouts' rows and 2% refusals. The phases and faults were these:

| Seconds | |
| --- | --- |
| 0 to 10 | Warm-up |
| 10 to 40 | The phase `calm` |
| 40 to 85 | The phase `faults` |
| 42 to 77 | A `partition` of `east-africa`: 19 nodes, with two firms of the top tier |
| 57 to 59 | A `failover` at m01, which has 45% of the orders. The standby lacks its last second |

There were three starts. The second sent no order: the script started the gateways before the nodes were up, and each firm's host ended with "no node answers".

## 20,000 a second

Three of the four firms' hosts were still at their check when the script stopped them, 115 s after the load. **So only m03's record was checked,** and it had no violation.
The lab's table counts the other firms' orders as not done, and so gives neither waits nor a share that was done.

- m03 has a tenth of the 1.6 million orders, and recorded 98,739 answers. Its requests got no reply 63,489 times, and "too many remittances wait" for m01 48,894 times. All three partners told it that they were overloaded.
- **Honest orders got `too_many_look_ups` 17,411 times,** from m01 and m04. That tells the firm to wait for up to a day. Probably remittances that the overload left unpaid used up its [allowance of unpaid payees](../../docs/gateway/remittances.md). Neither the cause nor how long it lasts was traced.
- **None of the 19 nodes was seen to catch up** within 30 s. That may only be because the hosts that watched them handed back nothing.
- 68 s after the failover, m01's gateway was logging "a copy of this gateway on another database keeps its appends out of the ledger", several times a second. No second copy ran. This was not traced.
- The network closed 463 ledgers, and its nodes took 39 cores. The firms' machines were only 55 to 68% busy, so more cores alone may not help. The nodes' were 26 to 61% busy, and the worst lost 43% of its processor time to its host.

## 5,000 a second

All four hosts checked their records: 413,915 answers, 828,682 webhooks and 39,272 balances, with no violation. Waits are in seconds, from one order in six. "Worst" is the higher of the worst firm's p99 and the worst 30 s's.

| Part | Kind | p50 | p99 | Worst | Slowest | Bound |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | Within a firm | 1.05 | 1.25 | 1.27 | 1.34 | 1.3 |
| | Remittance | 1.18 | 1.42 | **1.46** | 1.65 | 1.3 |
| | Exchange | 1.17 | 1.41 | **1.53** | 1.55 | 1.5 |
| | Refusal | 1.03 | 1.20 | 1.21 | 1.22 | 1.3 |
| | Payout | 4.51 | 6.59 | 6.59 | 6.59 | None |
| `faults` | Within a firm | 1.32 | 3.27 | **6.16** | 6.39 | 3 |
| | Remittance | 1.49 | 5.74 | **6.30** | 18.32 | 3 |
| | Exchange | 1.48 | 5.38 | **5.92** | 14.77 | 3 |
| | Refusal | 1.29 | 3.01 | **6.11** | 6.22 | 3 |
| | Payout | 5.90 | 21.30 | 21.31 | 21.31 | None |
| m01's failover | Within a firm | 1.58 | 4.32 | 4.32 | 4.75 | 10 |
| | Remittance | 1.73 | 5.14 | 5.48 | 6.66 | 10 |
| | Exchange | 1.70 | 5.12 | 5.25 | 5.51 | 10 |
| | Refusal | 1.49 | 3.88 | 3.88 | 4.42 | 10 |
| | Payout | 7.63 | 11.91 | **11.91** | 11.91 | 10 |

**The longest waits came after the region returned, not when it left.** This is the p99 of each 5 s by the payer's firm. It includes payouts, which probably make the lone peaks.

| From second | 40 | 45 | 50 | 55 | 60 | 65 | 70 | 75 | 80 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m01 | 1.5 | 1.6 | 1.7 | 5.4 | 2.7 | 1.9 | 1.6 | 3.0 | 18.1 |
| m02 | 1.6 | 1.6 | 18.8 | 5.2 | 11.9 | 1.9 | 1.6 | 3.1 | 14.5 |
| m03 | 1.6 | 1.7 | 1.7 | 5.5 | 2.8 | 2.0 | 1.7 | 3.2 | 6.0 |
| m04 | 1.6 | 8.0 | 1.8 | 5.3 | 2.8 | 7.6 | 8.9 | 3.1 | 14.3 |

The slowest of the 19 nodes took 21.4 s to catch up. A guess is that serving them slows the others, but it was not traced. The load ended 8 s after the return, so the run does not show when waits come down again.

The nodes took 30 cores. When calm, each gateway took 1.2 to 1.6, and each primary 1.2 to 1.5. No machine was over 54% busy in a phase, and the worst lost 30% to its host.

## What was not staged

- Two million customers, bursts of 30,000, any rate between the two, or a second run of either.
- A real link of 100 Mbit/s. `--upload` caps what each outer node sends to its peers, but its votes do not wait, and what it receives is not capped.
- A region that loses power, or one that has a gateway. The lab dropped the messages, and added the distances too.
- A machine of its own for each database, and TLS between gateways.
