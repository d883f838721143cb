# Settlement accounts in the ledger

**The problem.** A gateway keeps a key and outputs for each customer, and its database is the only record of what it has decided. After a failover a key paid twice,
and [bugs 24](bugs/bug-24-a-restored-image-pays-again.md), [26](bugs/bug-26-a-rescan-misses-a-part.md) and [29](bugs/bug-29-resume-takes-things-on-trust.md) outlasted every patch,
because nothing that the gateway signs depends on its database being current. A shop with 17,926 USD in small outputs could not withdraw 1,000.

The remedy was drafted with a small model of ledger and books: one account for each firm, with the firm's decisions in its log. This entry covers the ledger's part,
which is protocol 2. [The concept](../docs/concepts/accounts.md) and [the bytes](../docs/protocol.md#12-accounts) are in the book. It must carry 20,000 payments a second
through a few accounts with no further change of protocol. Only the design that was chosen was built and timed. The figures for the others are arithmetic.

## Choices

**How the rest of the system sees it.** A new kind of item in batches would have needed its own lanes, signature checks, ids, answers and receipts. So an action is a payment of
format 4. A settled transfer is written as a payment of format 2 with no inputs or signers, and its id is that payment's. `Ledger::applied` lists it among the payments, so the
indexes, the remaking of lost outputs and receipts needed no change. The price: anyone can submit those bytes, under the transfer's id. A final `no_inputs` would have passed for the
transfer's fate, so they get `bare_transfer`, which is not final.

**Where results go.** Events follow the bits of `Results::applied`, so stored ledgers and messages keep their encoding. A replay works them out again and compares. A remittance
takes 538 bytes of a ledger: 92 and 73 for its two steps, 158 for its event, and 200 for two records of an assumed size.

**The state's hash.** The accounts' root is folded into the hash of the spent bits. At the end of the state's bytes it would have broken every wallet that proves who is frozen.
With no account, a state hashes as under protocol 1.

| Hashing the open entries | Why not, or why |
| --- | --- |
| All of an account's, whenever one changes | At the bound, a cancellation of 33 bytes costs 3 MB of hashing |
| 256 pages by the id's first byte | An authorization names any id, so all can be put in one page |
| A sum of hashes | 256 bits fall to the generalized birthday attack, and a safe width takes 2 KB an entry |
| Not at all, since they follow from history | A checkpoint could no longer be checked against its header |
| **A 16-way trie, keyed by a hash of the id** | Chosen. It is also the index for look-ups and for lapses, and copies of the state share it |

## Where it differs from the draft

| The draft | Now | Why |
| --- | --- | --- |
| Payments stay under 16 KiB | An action has up to 60 KiB | At 16 KiB, 20,000 a second are 240 appends a second. With 3 s in flight, their names would take a third of each. At 60 KiB they are 65 |
| The admin key opens an account | It signs a mandate, which has no expiry | A payment lives 150 s, and an admin key is kept offline |
| An account can be an issuer's key | The issuer's keys sign the append | A new issuer's keys must sign its motion, and nobody can sign as an account. An issuer whose key a gateway holds needs no motion at all |
| Nothing on orders that fail | An issuer's order that cannot be done refuses its append | Whoever reads supply changes and freezes off applied payments stays right |
| A transfer fails if it breaks a junk rule | So for least amounts. Growth is charged to the append | A full bucket passes, and should not make a payment finally unpaid. The firm whose lane has the last authorization did not ask for the outputs |
| An authorization names an id | It also names the initiator | Entries can then be kept by account. It costs 32 bytes |
| A transfer's end ends all its authorizations | Only its parties'. A stranger's lapses | Ending takes at most eight look-ups |
| The initiator may cancel | An authorizer may too, as in the model | One rule serves both |
| The model ignores a second authorization | It gets `Repeated` | Otherwise an accepted authorization has no result |
| A new key ends open entries | They are dead at once, and lapse from the next ledger on | One small payment could have made 19 MB of events |
| An entry lapses at its expiry | It is dead then. A ledger reports at most about 16,384, in equal shares | See below |
| The sponsor's admission is part of an address | It counts only expulsions of firms that had accounts | It needs no state of its own, and a network with no accounts hashes as before |
| Nothing on expelled firms' keys | They cannot be replaced | No admin answers for them any more |
| Nothing on money that comes before the opening | An append can claim it | It would have been lost, since nobody has the address's key |
| Nothing on names | A name is unique within its sponsor | With one space of names, a member could take a rival's |

**What the draft and the first sketch both missed** was that results have no ceiling. Batches do, but an authorization of 73 bytes can settle a transfer of 600, and the entries of
150 s of ledgers can lapse in one. A ledger over 52 MiB cannot be sent to a node that is behind. So events have 16 MiB, less where the charter allows over 33 MiB of batches.
Half is kept for the firms' lanes in equal shares, so that one cannot crowd out the rest. One firm can fill a little over half, which is some 50,000 remittances a ledger.

**A wrong guess** was that a bound for each account is enough. A member's 32 accounts, all full, would have been 1 GB in every node's memory and snapshots. So a sponsor's accounts
share 131,072 entries, and each is sure of 2,048. The draft has each entry count against its writer alone, which now holds only between sponsors.

## In a node

The mempool tells payments apart by their inputs, and finds them in ledgers by those. An action has none, so it keeps actions by account, at most 257 appends of each.
Judging all of an account's pending appends again after each ledger was dropped on paper: at 65 large ones in flight it would take some 6 ms a ledger. One that has lost to a rival
is judged when its batch is taken, or when it seems lost.

The indexes leave out outputs that are born spent, and have nothing else of accounts. Their entries, folding and seeding all count outputs. A statement that left out the moves between
accounts would be wrong, so an account's is refused.

## What it costs

`cargo bench -p trellis-ledger --bench accounts`, on one core of a Xeon with AVX-512 that was busy with other work, so the figures are rough. Each is the range of three runs, in microseconds
for one remittance: an initiation, and its authorization a ledger later.

| In a ledger | In an append | Other entries open | Signatures and ids | Closing | Replaying | Listing effects |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 250 | 0 | 0.3 | 3.1 to 3.4 | 3.0 to 3.2 | 0.7 |
| 2,000 | 250 | 60,000 | 0.3 | 10.0 to 10.4 | 7.8 to 8.1 | 0.7 |
| 2,000 | 20 | 0 | 1.0 | 3.8 to 3.9 | 3.6 to 3.8 | 0.7 |
| 200 | 1 | 0 | 9.7 to 10.7 | 7.4 to 9.5 | 5.9 to 7.1 | 0.9 |
| 20 | 20 | 60,000 | 5.8 | 11.7 | 9.1 to 9.3 | 0.7 |
| 20,000 | 250 | 0 | 0.2 | 4.1 to 4.3 | 3.8 to 4.0 | 0.7 |

An earlier run, with the machine busier still, was up to 1.8 times slower. So 20,000 a second take 7% of the thread that closes ledgers, and 21% with an account near its bound.
That is not the limit of the machine. In a profile of the whole benchmark, hashing is a fifth, the allocator an eighth, and no other part over 7%. Hashing the trie's leaves side by side,
and decoding an action once in place of three times, would need no change of protocol.

A payment's *weight* counts one signature for each 512 bytes of action. Above, a signature takes about 5 µs, and closing takes that long for about 550 bytes.

## How it was checked

The tests' network replays every ledger, goes on from a snapshot of each, and checks that the effects alone explain every balance and that money is conserved. A plain model
is compared over 2,000 random ledgers. Then 22 rules were removed from the code, one at a time, and each removal failed at least one test other than the pinned vectors.
These are the six that the draft's model names for the ledger:

| Removed | Tests that failed | One of them |
| --- | --- | --- |
| The conflict check | 3 | `of_two_copies_that_do_not_know_each_other_only_the_first_is_accepted` |
| An authorization's own expiry | 4 | `an_authorization_ends_at_its_own_expiry` |
| Entries count against their writer alone | 1 | `open_entries_count_only_against_their_writer_and_one_too_many_gets_its_result` |
| A late entry gets a result | 4 | `an_entry_that_comes_late_or_would_last_too_long_still_gets_its_result` |
| A result names only the accounts whose entries ended | 4 | `in_every_verdict_result_balance_and_output` |
| Results repeat what settled | 12 | The same |

## What is left open

- A ledger with 12 MiB of one member's steps would take about a second to close, by the figures above. That was not tried. The junk rules price outputs, and not entries.
- Money that is paid to an account's address before the opening can be taken by the sponsor's admin alone, who can name any key.
- Nodes keep no history by account, and no command pays out of one.
- No account is ever closed.
- A list of sealed accounts that is empty proves nothing.
- A header does not show whether a ledger with no leaves has events, so a reader must fetch its body.
