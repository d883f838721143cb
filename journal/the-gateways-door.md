# The gateway's door

## The problem

A gateway that carried 2,000 remittances a second got 7,500 for 10 s. It then confirmed as few as 56 a second, took 3.8 GB, and had not recovered 110 s later.
It admitted 12 s of work, a refusal cost a quarter of what a payment did, and the refusal blamed a healthy partner. A back end that kept only 6,000 under way saw none of that, so a bound was enough.

The hard part is where to put the bound. An order's time is mostly the network's, a partner's or a screening service's, and none of those may shut the door for other orders.
[The manual](../docs/gateway/running.md#overload) has the rule that was chosen. The code is `crates/gateway/src/door`, and knows nothing of the books.

## The options

The first three were ruled out by calculation, and the rest were run.

| The bound | Result |
| --- | --- |
| A fixed number of orders | Right for one machine and one distance only |
| Little's law on orders' whole time, with 2 s | If a fault makes orders take 3 s, a floor of 1,000 carries 1,000 a second, whatever the gateway could do |
| One window for all orders | A partner that hangs fills it. So each partner and desk has a bulkhead, and they share a reserve as a switch's ports share a buffer |
| Little's law, with a horizon that shrinks while tasks or the writer wait | PostgreSQL was the narrowest point, and the door saw a wait of 0 to 14 ms. Admitted orders took 3 to 12 s, and the partner was blamed for some |
| That, with the waits of the database's batches | Admitted orders took 1.4 to 1.9 s at the median. But on a noisy machine the horizon fell to 0.6 s with no overload, below the 1.4 s that orders needed |
| **That, with a horizon never below 1.25 times what orders take without a queue** | Below |
| That, with a least horizon of 0.5 s and twice the least share | In the model, 4% of new orders were late after an overload, against none |

Two more rules are for back ends that retry. After 10 s at ten times the capacity, 90 s of work is being sent again each second.
So the door remembers refused keys, and gives them only the room that new orders leave. And it holds a request that comes before its `Retry-After`, which divides the refusals by up to eight.

## Measured on a quiet machine

**The collapse is gone, but the goal is not met.** It asks, at three and ten times the capacity, for 90% of the capacity from the fourth second, admitted orders in 2 s, the usual p99 within 15 s, and at most twice the memory.

`c65f484a` and a build with the door (`50d6da3b`) ran in turn, three times each, on a virtual machine with 32 EPYC cores (family 25). Each trial had six cores: one for each of two gateways, two for PostgreSQL,
one for four validators, and one for the back end. Data was in memory. The back end sends remittances in bulks of 20, repeats a key after 0.25 s, doubling to 1 s, and gives up after 20 s.
Three trials ran side by side: the two bursts, and a control whose back end keeps at most 4,500 orders under way. A first control gave the new build a capacity of 2,152 a second.
Both builds were offered 80% of that for 6 s, the burst for 10 s, and 80% for 23 s. Cells are the median and the range. Waits are those of the worst window of 3 s.

| | Three times: before | With the door | Ten times: before | With the door |
| --- | --- | --- | --- | --- |
| Confirmed a second, in the burst's fourth to ninth second | 1,848 (527 to 2,237) | 2,067 (1,597 to 2,072) | 357 (50 to 390) | 2,039 (1,093 to 2,127) |
| That, of 2,152 | 86% (24 to 104) | 96% (**74** to 96) | 17% (2 to 18) | 95% (**51** to 99) |
| The try that was confirmed meanwhile, p50, s | 6.2 (5.4 to 6.9) | 1.5 (1.4 to 1.5) | 6.4 (6.3 to 6.9) | 1.9 (1.8 to **3.0**) |
| Its p99 | 7.0 (6.5 to 7.1) | **2.1** (2.05 to 4.2) | 7.1 (6.5 to 8.9) | **3.2** (2.1 to 3.4) |
| New orders 14 to 23 s after the burst, p99, s | 14 (12 to 17) | 1.8 (1.6 to **5.8**) | Given up | **17** (15 to 17) |
| The same from 17 s after | 11 (9.5 to 14) | 1.8 (1.4 to 5.8) | Given up | 2.1 (1.3 to 11) |
| The partner's remittances to it, p99, s | 7.8 (6.7 to 30) | 1.2 (1.1 to 1.3) | Given up | 1.6 (1.5 to 1.7) |
| Most memory, MB | 2,446 (2,430 to 3,180) | 599 (565 to 650) | 8,929 (8,554 to 9,385) | 711 (683 to 770) |
| That, over the most in the calm | 8.5 (8.1 to 11) | 1.9 (1.5 to **2.5**) | 32 (29 to 33) | **2.9** (2.0 to 3.0) |

- The rate reaches 90% in two runs of three, at either size. Against the control of the same run, it does so in only one: 83 to 101% at three times, and 59 to 99% at ten.
- Admitted orders take under 2 s at the median in five trials of six, and at p99 in none.
- The usual p99 with the door was 0.7 to 1.8 s. At ten times it was not back by 14 to 17 s in any run, though the median was. So the slow tail below is not only a crowded machine's, and the model's 3 s does not hold here.
- **The new build carried less in the control:** 2,060 a second (1,854 to 2,502), against 2,810 (2,244 to 3,007). It was lower in all three pairs. That build had neither the masking of names nor the one copy of appends, so the door is the likely cause: it may refuse orders that the gateway could carry. It was not traced.
  Of the old build's 2,810, the door's medians are 73%.

## Measured on a crowded machine

Two gateways with a core each, PostgreSQL and four validators, on five cores of a machine with a load average of 60 to 220. The gateway's capacity there moved between about 900 and 1,500 remittances a second,
so **these single runs show the shape, and not the share of the capacity.** The back end sends bulks of 20, and repeats a key after 0.25 s, doubling to 1 s.

| | `c65f484a` | The database's waits | The door as it is |
| --- | --- | --- | --- |
| Offered a second: before, for 10 s, after | 1,400; 6,000; 1,400 | 1,000; 4,500; 1,000 | 800; 12,000; 800 |
| Confirmed a second, from the burst's third or fourth second | 420 to 680 | 990 to 1,450 | 675 to 1,050 |
| Admitted orders meanwhile, p50 | 3.5 to 8.7 s, and later 17 | 1.4 to 1.9 s | 1.8 to 2.0 s, with a p99 of 2.7 |
| New orders 8 to 16 s after the burst, p50 | 19 to 25 s | 1.3 to 1.6 s | 1.6 to 1.8 s |
| The partner's remittances to it, worst p99 | 29 s | 1.6 s | 2.2 s |
| Memory, calm and at most | 332 and 2,797 MB | 265 and 479 MB | 198 and 392 MB |

The steady load was near the capacity in these runs, so some new orders were refused after the burst too, and their p99 stayed at 9 to 20 s.
In the model of `door/tests.rs`, with a steady load of 80%, every new order is prompt from 3 s after.

### Reads

500 payments a second, beside 10 s of reads, with two cores for the gateway and PostgreSQL. One run each.

| | Payments' p99 | Reads answered a second |
| --- | --- | --- |
| `c65f484a`, 4,000 history pages a second | 9.1 s, and still 8.5 s after | 1,050 to 1,700, after 5 to 15 s |
| The door | 0.29 s | 340 to 400, after 0.5 s |
| The door, 8,000 balances a second | 0.32 s | All |

At first all reads shared 32 places, and took one before they had waited for a node to vouch for the books. That would have capped balances at a few hundred a second too.

## What is left

- A page of history holds its place for about 90 ms, probably while the database catches up with the books. So 32 places give under 400 pages a second, even where the machine could do more.
- A database whose disk turns slow counts as an overload for 5 s, until its quickest recent batch is slow too.
- A quote hides its desk, so its remittance counts under the default desk's bulkhead unless the request names one.
- A remittance whose client hangs up goes on, but gives its place back.
- Partners' offers are bounded only by each partner's allowance, and by the door of the firm that sends them.
