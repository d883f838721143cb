# What a remittance costs

**The problem.** The largest firm may spend 250 µs of its gateway and 100 µs of its database on an order, and a remittance must end within 1.3 s.
In a profile of that firm's gateway, remittances and partners were 37% of the samples. An offer waited for three transactions in series, and the payee's name came a round trip or more after the ledger.

All figures are single runs on ten cores of a crowded machine, so allow ±20%. Shares are of m01's samples in `perf`, with four firms, `small.toml`, the scheme's mix and 2,000 orders a second.
There 1% is about 10 µs for each of its own orders. The runs before and after also differ by the cache of details, so only the shares below belong to these changes. They fell from 37% to 29% in all.
Statements' times are from `pg_stat_statements`, with two firms and 1,740 of m01's orders a second.

## Each change

| Change | Before | After |
| --- | --- | --- |
| Session keys in place of a Noise handshake for each message | 5.4% | About 1% |
| A partner's certificate is verified once, and not with each message | 2.4% | 1.6% |
| An offer to a customer is admitted from a count in memory, and its inquiry is committed with its details. An audit entry goes beside that | 6.1%, and a read and two commits in series | 1.7%, and one commit. The statements take no less: 20 µs an order, against 16 |
| A held question about a payee reads the ledgers' news | One look for its message at each ledger, and after the ledger two more in series | No look after the ledger. The samples did not change |
| The sender asks again for the unpaid remittances of a held message as soon as it sees the ledger itself | Up to a round trip and 20 ms between two questions, while ledgers are 120 to 150 ms apart | Half a round trip. This is calculated, since the machine was too noisy to time it |
| The look that clears an order also says whether it has had a review | Two looks in series, for a payee's phone number | One |
| One query finds the partners to recall details from | An idle gateway with 300 partners took 0.080 cores, and its database 0.21 | 0.022 and 0.010, with the engine and the cheaper guard too. With no partners they take 0.015 and 0.010 |
| A repeat cancels an orphaned transfer | 10 s and two ledgers | 1.7 s in `orphaned_transfers.test.js`, whose ledgers are quick. On `small.toml` that would be about 3 s |

**Sessions.** Keeping Noise's transport keys after the first handshake would need no cipher of our own choosing. But a twin or a restarted gateway would not know the session, and behind a balancer half of all messages would take another round trip.
So each message carries its writer's ephemeral key, and any gateway of the firm can work the keys out. A stolen seed still reads no earlier reply. A stolen process now reads those of the last minute or two.
The envelopes' signatures stay, since revocation and the guard against replays rest on them. A greeting says whether a gateway has sessions.

**The count in memory** is used for up to a second, and only to admit an offer to a customer. Misses and look-ups still go to the database, and renew it. A cache of known payees would save only an index probe, and would be wrong after an erasure or a restore.

## The payee's name

An offer that is never paid must get no name.

| Option | Against it |
| --- | --- |
| The answer has the name under a key that the ledger reveals | All that the payee's firm posts before the payment is public, also if the sender never pays. What it posts afterwards takes another ledger |
| The same, and the key follows in a message | It comes no sooner than the name would, and must be stored too |
| Tell it once the initiation is in a ledger | That is the ledger that pays, or the one before. A sender can cancel in the same append |
| Tell it at once to a partner that has paid that customer | Most payees of a large scheme are new, so the p99 stays |
| Lend an honest partner a bounded number of names | It saves most of the cost below, but breaks the promise. A firm can choose that for itself, with `full_names`, which saves the wait and the `recalls` |
| Tell it when a node has the ledger, before its seals | It would hide the trip behind the seals' 130 ms, but one lying node would give names away |
| **Hold the question until the ledger, and ask again early** | Half a round trip, 45 to 110 ms, and one commit remain |

So half a round trip is the least that the promise allows. The name still costs 5% of the gateway, and in the database 22 µs an order for its `UPDATE`, and about 25 µs for rows of `recalls` that are deleted unused.
Those rows tell a twin, or a restarted gateway, that a name is missing. One row for each save would do that, if those who wait for a name went by its ledger. That was not built.

## A gateway that dies between its append and its offers

A twin could make the offers again, and would pay after one more ledger. But an offer needs the append's id, the path of its binding and any quote, and the books have none of them.
So the twin cancels, which takes two. It must not do that to a gateway that only waits for a slow partner, and the books do not say who initiated a transfer. It therefore cancels only while no other gateway shows life. Of three gateways, the other two still wait 10 s.

That rule first missed a copy on another database, which shows no life here. In the outside check's treasury trial, two copies cancelled each other's transfers about a thousand times in two minutes, and six never ended. An orphan must now have its details in this database.

## What failed

Before a save notes which details are missing, it could ask for them by their hashes alone, and send JSON only for the rest. The two statements took 8.6 and 10.9 µs an order, and the one had taken 19.4. It was taken out.
