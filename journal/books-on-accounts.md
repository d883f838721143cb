# Books on an account: records and posting

**The problem.** A gateway's database is the only record of its decisions, and it can go back. Bugs 24, 26 and 29 outlasted every patch that tried to notice that.
With accounts, each decision is a record in the ledger, and the books are a function of the ledgers. This is that function, as the crate `trellis-books`, with its storage.
Nothing serves it yet. [The guide](../docs/internals/books.md) says what it does.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How do rules without I/O get rows from a database? | They run on what is in memory, note each miss, and run again once those are loaded | A function that lists the rows first says every rule twice, and a row that it forgets reads as absent |
| Which seed opens an append? | The one whose signing key the account has then | Trying all seeds makes the books depend on which files a copy has |
| How is a new seed announced? | By the ledger's replacement of the key, which takes the old key and the admin's | A record, as first designed. A thief of the seed could announce one that the firm lacks, and stop its books for good |
| Where is the records' version? | In the derivation of the keys, so a new version is a replacement of the key | A byte in the plaintext. An old program must stop at a version that it does not know, and so the same thief could stop it. The price is that each new version needs the admin's word |
| Where do customers' addresses come from? | Each is in its customer's record | A view key cannot derive them. So a change of seed takes a record for each customer |
| How are other firms' payments passed over? | A Bloom filter of addresses, 11 bits each, with room for twice as many: 250 MB for 90 million | A query for each owner cost about 5 µs, and 200,000 payments a second have 400,000 owners |
| How is a large base loaded? | Three passes over its ledgers: count, load, and go on from its ledger | Keeping its chunks in a table needs one huge transaction, or a second way into the books |
| Where are webhooks kept? | One row for each ledger | A row for each event is two more rows for each payment |
| One record or three for sender, desk and payee? | One `Deal` with three optional parts | A firm can be any two of them or all, and the ledger gives it one entry for a transfer |

## What went wrong on the way

- **A stale filter missed deposits in silence.** The random schedules emptied a gateway and then put older books under it. Its filter lacked their addresses, and two copies differed.
  Addresses now have serials, and `post` refuses ledgers that were read without all of them.
- **"The row already says so" is no answer to a change.** Books that are behind can show a block that has since been lifted. So a change is always recorded, and is answered when its own append is posted.
- **Ordered maps and `String`s were most of the rules' time.** With 200,000 customers, payments posted at 39,000 and 41,000 a second in memory. Hash maps, shared strings and the program's own allocator together
  made that 104,000 and 115,000, in alternating runs. They were not measured apart.

## Tests

Every test closes ledgers by the real rules. After each ledger of a directed test, the books must match the validators' state and equal books that are rebuilt from empty.
The random schedules save, clone, restore and empty gateways while appends are dropped, repeated and reordered. CI runs 60, and 1,500 passed once, with 99,000 keys.

33 rules were taken out of the code one at a time. Tests failed for 31. The other two, that a cancellation's record ends nothing and that the root is checked, then got tests that do.
The random schedules alone found 9 of the 33 in 12 runs. They have no lying partner, review, refund, base or change of seed, which only directed tests cover.

## Speed

[The guide](../docs/internals/books.md#speed) has the figures. Following others is well above the 200,000 a second that is wanted. **Posting to a database is not yet at 12,000.**
The rules take 10 µs a pass. PostgreSQL takes 9 to 15 µs for each row that it writes, and 9 to 29 for each that it reads. A payment within the firm writes five and reads three, all on one connection.
Not tried: keeping rows in memory while the head is this process's own, which spares the reads of busy customers; `COPY` in place of JSON; and a connection for each range of customers.
Nothing was run with 90 million customers. At 1.6 µs a row, filling the filter would hold up a start by two and a half minutes, unless it is saved.

## What the switch still needs

**Intake, submitter and sweeper**

- Drive `Writer`: send each flight again until it is posted, and `release` it then, at its expiry, or when another copy's append is posted. If a twin posted the ledger, the writer must read its appends' ids itself.
- Sign sweeps for the rows of `posted_deposits`. Outputs from before their customer's record, such as those of the genesis, are credited when they are swept, but only a node's index finds them.
- Turn `approval_above` and the screening service's answers into `Hold` and `Verdict`. `decide` checks neither, nor the least amount, nor a budget for refusals. Enforce a block from memory while no ledger closes.
- Set `Writer::issues`. A freeze that needs a customer's key as a second signer is not supported, and no test has an accepted one.

**Partners**

- The messages, prices, and each partner's share of a desk's *money*. `decide` bounds only a partner's open transfers, and five partners together can reach the ledger's bound.
- Check that an offer comes from its transfer's initiator, and a refund's amount against the original. Keep `pending` from a back end until the partners have accepted, since a cancellation sends no webhook.
- An authorization lasts 5 s from the last *posted* ledger. On a network that rests for longer, the first one lapses, and a transfer is authorized only once.

**Service and migration**

- Make `migrations/accounts` a migration. Export old books as `Carried` items, and test that on `tests/releases`. A new gateway writes an empty base.
- Find the account's address and a ledger before its opening. Map `Stop::MissingSeed` to a file's name. After `Stop::OtherChain`, list the rows of `posted_answers` whose `changed` is after the last kept ledger, and rebuild.
- Record the changes of `gateway.toml`, and each customer's new address after a change of seed.

**Follower, API and webhooks**

- The follower skips the body of a ledger whose `confirmed_count` is 0. Such a ledger can end transfers, so it must fetch them all. It must also go back when posting does.
- Extract ledgers off the runtime's threads. Render entries, payments and events, with history from before the base. Build the SQL views on the new tables, and add the indexes that they need.
- Find customers by phone number in `personal_details`, and count a row only if the posted profile has its hash. Two copies with different databases can give one number to two customers.
- An erasure covers one customer's rows. The hash of a request is keyed by the first seed, so whoever has that seed can still test a guess at a phone number in it.
- Every deposit is a row at once. Today's gateway defers bulk deposits, and this does not.

**Checkers**

- A command that prints `Extract::records` from a node or an archive, given a view key. View keys have no file format yet.
