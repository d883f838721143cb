# Trust edits: what the design left open

The outline was given: edits wait in the ledger, validators check them in the background, and apply only counts endorsements.
These are the decisions under it. Times are medians of 21 on a machine with a load average of 130, so they are upper bounds.

| an edit to | the gate, if it passes | if it is refused | applying it |
| --- | --- | --- | --- |
| `meridian.toml` | 1.9 ms | 7.1 ms | 0.8 ms |
| `meridian-mesh.toml` | 4.2 ms | 30 ms | 2.2 ms |

On `small.toml` under load, with one-second ledgers, an edit was in force three ledgers after it was sent. On `meridian.toml`, with
`workloads/trust.toml` at 120 payments a second and a load average of 45 to 95, two edits took two and three ledgers, and p99 was 3.9 s.

**Safe against k liars does not mean that k liars are no quorum.** If everyone needs firm X, and X needs only itself, nobody can be
split off, even when X lies. But X alone is then a quorum, and can endorse an edit that forks the network. The gate refuses such a
map too (`capture`). It can arise only when the liveness margin is below the safety margin, which is so for `meridian.toml`.

**The full liveness margin cannot be asked of every edit.** With absent validators counted, a network that has used up its margin
could not replace the validator that died. So only a firm that picks a quorum set is owed the whole margin, and the others must be
no worse off.

**A refused edit must not wait for long.** Gathering offline signatures takes days, so an edit's expiry can be far off. But a
pending edit is checked again under each new map, and could take effect long after its author was told no. It lapses after ten
minutes in the ledger, whatever its expiry.

**Hard edits.** One checker that takes the oldest first lets a firm hold up everyone by one full allowance for each ledger. Letting
new edits interrupt it starves any honest edit that is slow. There are two threads instead: every edit gets 250 ms on the first,
and only those that need more share the second. Hard edits still delay each other. And a firm that keeps making *safe* edits
restarts every check every two or three ledgers, so an honest edit whose check takes longer than that would not get through. At the
times above that is a factor of a hundred away.

**Signatures at apply.** An edit's signatures are checked when a ledger is applied, so a liar's lane of forgeries could cost
seconds. A ledger looks at two fresh edits of each lane. Endorsements need no check, since their batch is signed.

**Past maps are not stored.** A header shows that the map changed, and the edit is in a ledger shortly before. Readers get the edit
and its seals, not the map of 137 nodes, and compare hashes. The price is one pass over the headers after each start, made when a
client first asks.

## What went wrong

- An edit that came as JSON could be nested deeper than the binary decoder allows. An honest validator would have signed a batch
  that no node could read. Found by reading the code, not by a test; it has one now.
- With margins of zero, the simulator's edits made one firm a quorum by itself. It ran ahead, and the others were left with a
  decided slot whose body only it held, in history (3 of the first 1,500 seeds). Nothing in that needs an edit; edits only drew
  graphs that the generator did not. Fetching that body from history cured those.
- 5 of the next 4,500 seeds stalled or never caught up, each again behind a firm that had made itself a quorum (3807, 4493, 4667,
  4898 and 5777, at `bcb92e2`). That showed a hole in the gate: with a margin of 0, that firm's one admin key could admit and expel
  at will. The gate now refuses such an edit under any charter. Two weaknesses behind those seeds remain, for a genesis that has
  such a firm: others cannot keep pace with it when ledgers come back to back, and a relay passes on only its newest statement,
  which is no use to a node that is cut off from it in an older slot.
- A test expected "2 of 7" to be unsafe with one liar on `small.toml`. It is safe: the second member is honest, and needs five.

## Dropping a firm

Owing the whole margin to a firm that picks a quorum set was wrong. With five firms that need four and one dead, a survivor's margin
depends on the other three, who still need all four. So each of the 80 flat sets was refused for whoever went first. The firm that
picks is now owed what it had, like every other, which also removed a special case.

An expulsion was refused too, since four of four has less margin than four of five. We weighed three ways out:

| | Why not |
| --- | --- |
| Lower each threshold that named the leaver | It changes others' sets without their keys, and 2 of 3 is unsafe, so four firms still could not expel one |
| One edit that carries every firm's new set | A new kind of edit that all must sign, and again no answer for four firms |
| Let an expulsion spend liveness margin, and say so | Chosen. A quorum of admins signs it, safety is checked as ever, and no firm may lose the quorum that it has |

That needed one more change: three firms that each need all could never have admitted a fourth, because a newcomer was owed the whole
margin. It is owed what the worst-off member has.

## Many edits

One firm made 4,096 changes in 6.8 hours of 3 s ledgers, and faster ledgers make that minutes. Proofs no longer carry every change
(see [receipts-and-old-keys.md](receipts-and-old-keys.md)), but a new node or wallet goes through them all. Each firm now has a token
bucket in close time: 16 changes, which is two for each node that it may have, and then one a minute. It is a rule of apply rather
than of endorsing, because an endorser keeps nothing across a restart.
