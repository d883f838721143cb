# Oracles for settlement accounts

## The problem

Protocol 2 added accounts, and the simulator could not run them. Its model of the chain called every payment of format 4 forbidden,
and numbered outputs by the payments in batches, which a settled transfer is not. The lab's check did the same. The ledger's own
tests covered the rules one ledger at a time, but nothing put accounts under crashes, snapshots, liars and changes of members.

## What to check against

| Option | For | Against |
| --- | --- | --- |
| Replay with the ledger's code, and compare nodes | No new rules to keep | It sees only forks. A wrong rule is wrong everywhere alike |
| Only check promises on the effects that ledgers report | Short, and also sees a flaw in the protocol's text | It passes a ledger that refuses a valid append, or ignores a freeze |
| Only predict every effect from the protocol's text | Sees any difference | It is as wrong as the text, and its complaints name no promise |

We took the last two together. The audit runs first, so a failure names the broken promise where there is one. The lab uses the same
code. The model keeps every log whole and scans every entry, where the ledger has a window of 512 and a trie.

The conflict check exists so that a restored gateway cannot pay twice, and a check of names would only repeat the rule. So each
simulated append also decides a numbered order: the first that its writer has neither posted nor in flight. Clones and restored
backups pick the same numbers, and an oracle fails the run if a log has one twice.

## Keeping old seeds

The protocol's version is in the genesis, whose hash picks the leaders. Drawing it from the plan's stream would have changed every run.
Accounts draw from streams of their own, in 35% of seeds. 9 of the 16 seeds that tests record as regressions fell among those, so those
tests now ask for `Plan::draw_without_accounts`.

## Planted bugs

Each was planted alone in the ledger's code. The seed is the first that failed, counting from 0.

| Bug | Seed | Caught by |
| --- | --- | --- |
| No conflict check | 8 | The model |
| An append is accepted twice | 4 | The model |
| A false basis is accepted | 4 | The model |
| Any key signs for an account | 16 | The model |
| Any admin gives a mandate | 5 | The model |
| Names need not rise | 45 | The model |
| A move may be of 0 | 54 | The model |
| A frozen account pays | 8 | The model |
| A frozen account redeems | 38 | The model |
| A transfer settles without its other parties | 4 | The audit |
| A late authorization is dropped with no result | 8 | The audit |
| An entry that is over still counts | 33 | The audit |
| The end of an initiation leaves its authorizations | 8 | The audit |
| An output to an account stays unspent | 4 | Holdings |
| A transfer of four moves debits one unit less each | 32 | Holdings |
| `basis_ahead` is final | 8 | Answers |
| `unknown_account` is final | 4 | Answers |
| `bare_transfer` is final | 4 | Answers |
| A copy of an accepted append is refused without a look-up | 4 | Answers |
| An expelled account settles with another | None in five minutes | The model, in the scenario of an expulsion |

The last needs a sponsor to be expelled while its account has partners, and only 4% of drawn runs expel anybody.

## What it found

The model and the ledger agreed on every effect from the first run on. Of seeds 0 to 2049, 444 settled a transfer, 346 refused an append
for a conflict, and 239 replaced a key.

- **One member could put 1 GB into every node's state.** Entries were bounded for each account, and a sponsor has 32 accounts. One account
  with 65,250 open initiations of four moves took 32.3 MB. This came from reading the rules, and not from a run. Entries are now also
  bounded for each sponsor.
- **A resting network gave a lapse 6 s late.** The scenario failed until nodes woke for the next expiry.

One failure was the scenario's own. A node that had missed 120 ledgers fetched no snapshot, and we suspected the accounts in it. But at 30
ledgers a second, with a snapshot due every 10, each peer skipped different ones, and no three offered the same. The scenario now has one every 100.
