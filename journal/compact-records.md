# Compact records, with no numbering and no new ids

**The problem.** Every node receives every byte that gateways append. With links of 100 Mbit/s the network collapsed at 7,500 orders a second. For 30,000, an order may take 200 bytes on a node's lanes, or 260 among 300 firms. Even with one copy of each append and packed batches it would take 491.

**The decision.** Version 2 of the records has a compact layout that needs no state: an append decodes from its own bytes and steps, to the `Record`s of version 1. Payments keep their ids, and transfers' ids keep their 32 bytes.

## What each step gains

`cargo bench -p trellis-books --bench bytes` encodes, encrypts and signs one second of the scheme's mix at 30,000 orders a second. Keys have 36 characters and are no UUIDs, customers' ids have 9, and every paid order has details.
A firm appends every 100 ms, or after 25 ms once 32 records wait. The columns for lanes are **calculated** from those appends: they assume that links give accounts numbers and drop a repeated expiry or reference, and add batches' headers and 5% for packets.

| Bytes an order, each row on top of the last | Records, 4 firms | Signed, 4 firms | On lanes, 4 firms | On lanes, 300 firms |
| --- | --- | --- | --- | --- |
| Version 1 | 401 | 558 | 491 | 519 |
| Compact records | 167 | 324 | 246 | 287 |
| Hashes of 12 bytes | 114 | 271 | 190 | 231 |
| One root of bindings | 114 | 271 | **168** | **212** |
| The same with UUIDs for keys | 103 | 261 | 157 | 202 |
| And for customers | 125 | 283 | 180 | 224 |

As the gateway has it, details within the firm keep whole hashes, and the bold row is 121, 278, **175** and **218**.

So the bounds hold, and the aim of 130 is missed. The root gains nothing until links pack. An append now holds over 700 payments with short texts, where it held about 320.

## What was left out

These gains are from a model in Python, or counted by hand. None was built.

| Option | Gain | Why not |
| --- | --- | --- |
| Numbers for customers, which posting assigns | 4 bytes with these ids, and 26 with UUIDs | Decoding would need the books. A receipt, a supervisor's reader that starts late, and a twin that reads an append in flight have none. Posting would read one more row for each customer. And a wrong number could pay someone else |
| Payments' ids derived from their keys | 17 | A supervisor must derive them, and cannot have the secret of today's ids. So ids would change, and a key that was missed under its old id would pay again |
| 8 bytes for a request's hash | 4 | It would have to cover the idempotency key, or a client could collect 2³² receipts and find two requests with one hash. Old and new hashes would then differ. With 12 bytes that search takes 2⁴⁸ recorded orders, and an old hash is compared by its beginning |
| 5 bytes for a secret amount | 1 | A larger amount would need a longer form, and so show in the length |
| Deflate | 15% of version 1 | A customer who chooses a reference could test guesses at its neighbours' texts, by watching lengths |

A text is packed by its alphabet: 16 bytes for a UUID, four bits a character for hexadecimal, and six for letters, digits, `-` and `_`. That depends on no other text. Only the names of tokens and firms, and a payout's id, are shared within an append, and no customer chooses those.

## The details' hash

It must be keyed and cover the payment's id. But rows are checked where neither the key nor the record is at hand, and in a recall each firm checks the other's hash, as its password.

| Option | Verdict |
| --- | --- |
| Keep 32 bytes | About 28 bytes more an order, counted by hand, which leaves nothing below 200 |
| A hash under the firm's key | Every read of a row needs the key and the payment's id. The other firm cannot check it, so recalls would need signatures by the account's key |
| **The id inside the hash, and the secret inside the details** | Chosen |

The record's 32 bytes are 96 bits that cover the id, the id itself, and zeros. An append has that id already, so it holds only the bits. A row is still checked from its own columns, and a forgery must aim at one payment. Whole hashes stay valid.
The sender's salt is random, so nobody else can search for a collision there. The payee's firm gets its salt from the sender, so it adds a nonce under its own key. It tells that only in a recall, when the hash is long fixed.

A gateway of `c65f484a` could not check such a hash, nor follow a path of bindings. So both are used only if every party's greeting has version 2. Details within the firm keep whole hashes, since a repeated request must put back the very row that it wrote before the upgrade.

## The move

A mandate names one key, so no existing one allows the rekey, and the admin must certify again. The other way was a version inside the records, with which a thief of the seed could stop every copy of the books.
Requests' hashes are shortened by the writer, and only in deals and refusals. Held orders and payouts derive their salts from theirs.

## The root of bindings must cover its count

The first design had only the root, and demanded that a path's index be the step's place. That is not enough, since the sender also names the count. In a tree of seven leaves, the seventh is at right, right from the root. So is the sixth in a tree of six.
A sender could show the desk one binding for place 5, and the payee's firm another. The reference is therefore a hash of the count and the root.

## Room for later records

A record whose first byte is below `0x80` is plain Borsh. So a new kind, setting or reason needs only a variant at the end of its enum, and an arm in `Record::since`, which keeps it out of version 1. That arm must look inside: a new reason makes its refusal or cancellation new too.
A record that wraps a deal, to add a fee or accounts, can take one of the 62 free first bytes and reuse the deal's form. It must not be able to wrap itself, or a thief could overflow every reader's stack.

## An independent reader's verdicts

| Part | Verdict |
| --- | --- |
| The request's hash, in 12 bytes | Sound. It is keyed, so a reused key passes with odds of 2⁻⁹⁶, and a collision takes about 2⁴⁸ recorded orders |
| The details' hash, in 12 bytes | **Not as it was.** The whole one is not keyed, lacks the payment's id, and has a salt that the sending partner picks. In 2⁴⁸ tries a partner finds two originators with one short hash, and gives back the other after a restore. [That is mended](#the-details-hash) |
| The root of bindings | Sound. It keeps 32 bytes, covers the count, and separates leaves from nodes. Paths show nothing while bindings are salted |
| Lengths | Acceptable. Padding is for each append, so several orders show their texts' total to within 169 bytes. Payments within the firm and refusals are still not padded, and now also hint at alphabets |
