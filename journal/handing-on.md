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
