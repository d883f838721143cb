# A node without a lane hands payments on

## The problem

In `peak-liars.toml`, four firms send bad signatures for one phase and are honest in the next. Their lanes stay left out for a while, as they must, or a liar could
spoil every other batch. Meanwhile their nodes said `left_out` to every client. When the four included the two busiest firms, half of all first tries were refused, and a client
that drew such a node several times running backed off each time. On eight machines at 6,000 payments a second (`b2a20b4`, phases of 18 s), that phase had a **p99 of 14.2 s**, and the slowest
payment took 54 s and 15 tries. Some of that was a shortage of processors under the flood of the same phase, but 53,000 payments of 108,000 were refused first.

## Options

| | |
| --- | --- |
| Shorter penalties | On paper only. A liar then spoils a larger share of the time, and the refusals remain while a penalty runs |
| Close the connections, so that clients shun the node | On paper only. It suits one kind of client, and tells the others less |
| **Hand the payments to another validator** | Built. Unlike a node that is cut off, this one has working links |

A watcher already did the third, but only within its firm. It had three rules for the case that its firm's validators failed it: make do with one that lags, try the last one three times, and
go back to one whose lane reached a ledger. Now any node without a lane ranks all validators: those that have not lately lost a handoff, then its own firm's, then the nearest. The three rules and the
answer `left_out` are gone.

Another firm's handoff is treated as a client's request is. It counts against the packer's quota in an overload, and its signature checks come out of the sender's rate limit, which allows about
1,000 a second to each packer.

## Handoffs that are lost

In `peak-tails.toml` four firms lose a fifth of their messages. Six runs of seven on `small.toml` missed that phase's bound of 2 s, at 2.0 to 2.3 s. The traces showed the busiest firm's watcher: a lost handoff was
noticed only after two windows, and its clients gave up first. A node now repeats a handoff once, to the same packer, when its payments should have been confirmed. An acknowledgement would be 0.4 s quicker, but needs a
message for every handoff and a timer.

## What an attack found

We first wrote that a liar gains nothing by handoffs that its own lane did not give it. That was wrong, and each of these has a test.

- The rate limit counted signatures alone, so wide payments filled the packer's lane: 8.6 MB in one burst, where it now takes under 1 MB.
- They also used up the packer's firm's allowance of new outputs, and its own clients got `too_much_growth`. Other firms now get only the first half of that bucket.
- A packer that lost a handoff was forgiven after six windows, and a loss takes two to notice, or 1.5 s. So a few nearby validators that dropped handoffs could pass a payment round until it
  expired. A failure now counts until the payments that may have met it are settled, and against all of another firm's validators. Such a firm still gets a new try every six windows.

## Under a flood

On 137 machines the flood of `peak-liars.toml` had a p99 of 2.4 s and a p99.9 of 5.3 s. The report and the nodes' traces showed three causes.

- **Handoffs were lost for 3.6 to 5 s.** One firm's lanes were still left out from the phase before, and it had a p99 of 5.3 s. Its logs do not name the packers, but nothing kept it from choosing flooders. A validator now takes a handoff for lost after one window and a ledger, and not two windows.
- **When the flood ended, the flooders lost their own clients' payments** in the same way, and that was the p99.9. A scenario shows how: colleagues whose lanes are all left out pass a payment round. A validator now prefers other firms' packers.
- **Slots were slow for the first 7 s,** and the median stayed 0.2 s up. A node drops what a flooder forwards, since that peer's rate limit is spent, and yet authors went on choosing flooders as forwarders.

A peer whose own messages overrun its limit now gets no duties for 4 s: it does not forward, is not asked as a neighbour, is the last choice of packer, and counts as absent when it should lead. Only the peer itself can bring that about. A liar that keeps within
its limit is not caught by this. In the simulator, with four top firms flooding `meridian.toml`, the median during the flood fell from 0.94 to 0.81 s, and the p99 of a second from about 1.2 to 1.06 s. The first two seconds stayed at 1.4 s, where real machines had 2.7 s, so that part is **not shown to be mended**.

Our first simulations of this collapsed altogether. The example had left the safety margin at 0, so each liar's made-up vote counted as an honest one, and was fetched. It now takes the network file's charter.

### What a flood costs

On one machine with 32 cores and AVX-512, `peak-liars.toml` at `90190b1f` had a p99 of 3.4, 2.0, 2.9 and 6.2 s in its four phases. In the first two, all of the excess comes in the first 15 to 20 s, after which the p99 is 1.05 to 1.2 s.
The flood stays slow. A profile of the whole machine shows why: it is 61% busy when calm, and 90% busy under the flood, with three fifths more time on the replicas' threads.

No one function explains that. Of the 29 points, 2.6 are the search of recent ledgers for batches that never were, 2.4 are tests for quorums, and up to 4.7 are the threads that serve history. The rest is spread over receiving and answering.
Each of the twelve flooders is still served up to its rate limit, which is a few percent of a core, while a node has a quarter of a core here. Ignoring the requests of a peer that overruns its limit would save much of it, as gossipsub's graylist does.
We have not built that. An honest node can overrun its limit too, just when it needs answers to catch up.

## Lossy firms are still slow

A handoff is now repeated twice, as one in 25 lost its repeat too. We simulated the worst draw for `small.toml`, in which the busiest firm and three others of its seven top firms lose a fifth of their messages
(`congestion --rate 1500 --retry-ms 1500 --lossy m01,m03,m04,m06`). Over 16 seeds the median p99 was 2.8 s without these changes to handoffs and 2.6 s with them, and single seeds ran from 2.0 to 6.9 s. **That is no clear gain.** Every quorum there needs lossy firms, and slots take up to 2.5 s.
With six seeds each, never leaving out a late lane gave a mean of 2.3 s, and reminders after three steps and not 2 s gave 2.2 s, beside 2.5 s. Both are within the noise, and neither was kept.
