# The simulator: what it costs, and whether it can see a bug

## Choices

**Faults are drawn as the run goes, and a disk is lost only if a quorum is left then.** Fixing the faulty nodes beforehand
would allow one lost disk in most runs. Instead a node with amnesia is out of the quorum until it votes again, so a run can lose every disk in turn.

**Faults thin out while no ledger closes.** At first they came at a fixed rate, and 9 of the first 40 seeds ended with five
ledgers or fewer: the start-up handshake never got its second and a half. Now five faults come at the drawn rate, and one every
five seconds after that.

**Signatures are real, and each is checked once.** At first only wallets' were remembered, to keep a hook out of the shipped code.
Then 14 seeds on `meridian.toml` gave no verdict in 210 s. They were neither storms nor stalls: in an overdue slot 137 nodes each
check the same relayed statements, and in two of three profiles that was about 80% of the time. Now a thread can ask to remember
the signatures that held (`remember_claims`). It changes no verdict, and no node turns it on. It is behind a feature that only
the lab asks for, so `cargo build --release` leaves it out; a build of the whole workspace shares it with `trellis`, switched off.
At `e06df61` five of the 14 passed
when run again. With the memo added, the other nine passed in 31 to 86 core-seconds, with 3 to 14 million messages, and each
recovered within 8.3 s.

**Most runs take turns by the tick,** as a real node does. A quarter still begin a turn for each message, which tries more orders of events. On `meridian.toml` all tick,
and a seed of overlapping slots has 7 to 30 messages to a turn. The rest of its cost is spread thin over cache misses in 137 replicas; comparing keys through `memcmp` was the largest part, 8%.

**One run in twenty is drawn to make a node withdraw a commit vote.** Left to chance that happened in 114 of 10,000 runs, so 240
seeds would miss it after one change in sixteen. A fault that let one node alone hear the first ballot's acceptances did not help
(15 of 1,200): the others must also change their candidate within that one step. A liar that claims the ballot aborted, in a firm
that blocks just one node, gives 95 of 2,000.

On a busy machine a drawn seed takes about 0.2 core-seconds, for about 16 ledgers, 22 faults and 13,000 messages. A seed on
`meridian.toml` takes 0.5 GB, or 2.7 GB in the worst of nine.

## What must survive comes from the gate

200,000 clean seeds had missed a fork and several halts, which were then found from outside. The simulator had its own idea of a fair case,
narrower than what the gate accepts:

| It used to | Now |
| --- | --- |
| give up on any node whose quorum set the liars satisfy | ask, as the gate does, whether there is a split |
| count a node that is down as a liar, so that two of three never had to show progress | ask only whether a quorum is left |
| count a node with any damaged file as faulty for good | count it toward the quorum, unless the file was its vote journal |
| take no disk that a quorum needs, nor one of a node that needs itself | take it, and override amnesia where the node asks |
| skip those losses silently in scenarios too, unless `expect_too_much` was set | give a scenario all that it asks for |
| draw margins without asking the gate, and graphs that it refuses | draw only what could be founded |

One option was to demand nothing beyond the charter's two numbers. That is simpler, but most drawn maps bear particular liars that their margins
do not, and `docs/safety.md` promises those runs something too. So the gate's tests are put to the nodes that are in fact faulty. A test checks, for
every choice of firms within the margins of 1,000 drawn charters, that this excuses nobody.

Before any fix, the new draws failed 37 of the first 1,000 seeds. Besides the known bugs they showed [nine new ones](checks/bugs-found.md#once-the-simulator-went-by-the-gate).
A wrong guess on the way: with 2% of all losses allowed to leave no quorum, 16% of runs never had to show progress, since a run draws many losses.
Allowing them in 3% of runs gives 11%.

**With a fix taken out**, by a throwaway patch just after `1cc87c3`, of seeds 0..2000:

| Taken out | Failed | Seeds |
| --- | --- | --- |
| An honest sealer, and a whole quorum against a node's own acceptance ([proving history](proving-history.md)) | 3, all `Agreement` | 568 forks; in 489 and 887 one liar stops the node for good |
| The header in the journal, proving a run short of its end, and history under an override | 6, all `Progress` | 67, 496, 707, 808, 1423, 1871 |

Drawn runs also find the halts by [liars that adapt](leader-rotation.md#liars-that-adapt), 3 of 903, and by [wrong clocks](ledger-time.md), 10 of 150, when those fixes are taken out.

With one slot at a time, a seed took 0.17 to 0.19 core-seconds on a busy machine, much as before.

## Planted bugs

The first 500 seeds found no broken promise of safety, which could mean good code or blind oracles. So 21 bugs were planted in
the shipped code, one at a time. The table gives how many of seeds 0..200 failed, and whether a named scenario did.

| Bug | Seeds | Scenario |
| --- | --- | --- |
| The journal is not synced | 101 | yes |
| The log is not synced when a ledger closes | 176 | yes |
| A body is not synced before the vote for it | 18 | yes |
| The log's tail is not synced at a start | 6 | no |
| A restart forgets the open slot's vote | 113 | yes |
| A slot is decided on accepting its commit | 189 | yes |
| The fence is one slot too low | 4 | after mending one |
| A node serves before it has reached the height | 10 | yes |
| A node ignores a statement of its own that a peer shows | 6 | yes |
| Peers' statements are not journaled | 0 | yes |
| A node with amnesia testifies to a height | 0 | yes |
| A testimony's nonce is not checked | 0 | after adding one |
| A relayed testimony's signature is not checked | 7 | yes |
| A relayed seal's signature is not checked | 13 | yes |
| A relayed statement's signature is not checked | 3 | no |
| A batch's author's signature is not checked | 0, then 1 | no |
| History is believed on a blocking set's seals | 0 | after adding one |
| A fetched ledger's body is not checked | 0 | after adding one |
| The memory of ids is always taken for complete | 0 | yes |
| A close time may be any way ahead | 0 | yes |
| A node seals without first journaling its acceptance | 0, then 54 | no |

Five got past everything at first. Four of them led to a liar that forges history, one that spoils its batches' signatures, a
check of every ledger's authors, and new scenarios. To do harm, the last needs the log to lose a ledger while that slot is still open
elsewhere, and liars who can block the node. So an oracle now looks for the cause: when a voter closes a slot, its journal must
hold its acceptance.

## Fuzzing

libFuzzer, through cargo-fuzz 0.13.2 with no sanitizer, on 132 samples of a real run: 2.6 million inputs in 46 s on 8 busy cores,
and no crash. Coverage was still rising, at 7,587 edges, so a longer search is worth its time.

## Campaigns

Each fix changes what a seed does, so a campaign speaks only for its commit.

| Commit | Seeds | Failed | Slowest recovery |
| --- | --- | --- | --- |
| `355315a` | 4000..9000 | none | 36 s |
| `a89c484` | 0..4000 | 3735, a stall; since fixed | 58 s |
| `a89c484` | 0..10 on `meridian.toml` | none of nine; seed 3 was stopped after 170 s | 5 s |
| `7fff312` | 0..1500 | none | 34 s |
| `d3c8ef1` | part of 4000..8000, stopped after 175 s | 4965, a stall; since fixed | |
| `7cca926` | 54,800 from 100000 | 63 stalls; since fixed | |
| `c4e9ddf` | 300000..312000 | none | 52 s |
| `c4e9ddf` | 312000..336000 | 326619, a false alarm; since fixed | 56 s |
| `e06df61` | 1000..1288 on `meridian.toml` | none of 272; seven pairs had no verdict in 210 s, and one was not run | |
| `fc3bfd9` | 201,080 from 1000000 | no safety violation; four stalls; since fixed | |
| `3dac057` | 2000..2030 on `meridian.toml`, at 23 core-seconds each | none | 9 s |
| `09121d3` | 8000000..8014000 | 8007611, a stall, and 8003272, a false alarm; since fixed | 28 s |
| `0583d8a` | 200,000 from 20000000 | 20059413, a false alarm; since fixed | 47 s |
| `0583d8a` | 210 from 30000000 on `meridian.toml` | none | 28 s |
| `4006d7d` | **200,000** from 40000000: 3.2 million ledgers, 3.7 million payments, 4.3 million faults | **none** | 75 s |
| `99cc234` | **200** from 50000000 on `meridian.toml`: 2,738 ledgers, 3,327 faults | **none** | 15 s |
| `daa6292` | 80,000 from 61000000 | none | 87 s |
| `68f7fc3` | 100,000 from 62000000 | 62048992, a node that kept [sending its clients away](cut-off.md); since fixed | 109 s |
| `88669e3` | **70,000** from 64000000 | **none** | 58 s |
| `88669e3` | **32** from 65000000 on `meridian.toml` | **none** | 11 s |
| `9ba9e5d` | 49,980, with overlapping slots | 6: four stalls and two false alarms; since fixed | |
| `d6dba67` | about 75,000 from 4200000, and 26 on `meridian.toml` | 9: four stalls, two statements out of order and three false alarms; since fixed | |
| `cabd869` | 188,800 from 70040000, in runs of 100: 5.8 million ledgers, 4.8 million faults | 12: two hangs, three stalls, five statements out of order, a close time that could not rise and a false alarm; since fixed | 103 s |
| `cabd869` | 200 from 70000000 on `meridian.toml`: 5,958 ledgers, 3,702 faults | 8, all statements out of order; since fixed | 19 s |
| `d66b67e` | **204** from 80000000 on `meridian.toml`: 6,515 ledgers, 4,159 faults | **none** | 27 s |
| `d66b67e` | 42,000 from 80040000 | none | |
| `435d607` | 131,100 from 91000000, 12,600 from 92040000 and 14,900 from 92080000 | **1: 91119265**, a stall of the whole network after the healing. It is not diagnosed | |

None of those from `9ba9e5d` on forked, lost data or gave a wrong answer. But each large campaign found new stalls, so 200,000 clean seeds with overlapping slots are still owed.
A seed now takes 0.33 core-seconds, and about 75 on `meridian.toml`.

Between `4006d7d` and `99cc234` the replica changed once, for keys that leave the map, which drawn runs did not have then. The first 20,000 of those seeds gave the same digest
afterwards. 200,000 seeds take about 17 minutes on 32 cores.

**Bent draws.** All four stalls at `fc3bfd9` came in runs with trust edits. So about 100,000 more runs were made with a throwaway
patch that bent the draws toward edits, changes of role, ledgers back to back, the lopsided graph and links that stay cut. They found
[five more stalls](checks/bugs-found.md), each of which would take some hundred thousand plain seeds to meet. Bend the draws after any change to
catching up or to relays.
