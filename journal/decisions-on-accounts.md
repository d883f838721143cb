# The API's decisions on an account

**The problem.** The old gateway checked blocks, limits, screening and approvals inside the database transaction that signed a payment, under one lock. On an account there is no such
transaction. A request is handed to the writer, which decides it again and again, each time on newer books, until an append that has it is accepted.

That makes every check in front of the writer unsafe. Say a restored copy reads that the firm does not screen, and asks for a payment. The ledger refuses the stale append. The copy catches up,
decides the same request again, and now the ledger accepts it, unscreened. The conflict check protects only what was read for the append itself.

**The rule:** every rule is in `crates/books`, and the gateway only does what the writer says is missing. It asks with a bare order. The answer may be `Unscreened` or `NeedsApproval`, and
the gateway then asks the service or writes a `Hold`, and asks again. A payment between two ids at a firm that does not screen makes no read or write of its own.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where is a phone number looked up? | Before the writer, and again by the writer, in the read of its basis. A row counts only while the posted profile has its hash | A keyed hash of the number in the profile would outlast a restore. But there are only about 10¹⁰ numbers, so a thief of the seed could list them all, for good, and no erasure would help |
| How is a number kept to one customer? | The writer reserves it like a key | A unique index. Details are written before their record, so a request that was given up would hold the number for ever |
| What does an unknown number get while some details are lost? | `try_later` | `unknown_customer`, which is recorded for good and would be untrue. The price is that a mistyped number gets no final answer until the firm has sent every lost customer again |
| Where is a refusal's message? | It follows from the reason. Only a partner's words get a row | A row for each, as before. It costs a commit before each refusal, and a restore would change the answer. The price is that messages no longer quote the customer or the amount |
| What salts the details that only repeat a request? | A keyed hash of the key and the request | A random salt. A retry could then not put back a lost row, and each would add another. The record's hash of the request already lets the seed's holder test the same guesses |
| How does a block act while no ledger closes? | The writer keeps it, and puts it first in every append until it is posted | A set that the API checks. Orders that already wait in the writer, the desk and partners' credits would pass it by |
| Who signs a freeze? | The issuing customer's key, as a second signer of the append | The account's key, as first designed. Every issuer would need a motion at the upgrade, and another at each change of seed |
| What shares an append with a freeze? | Nothing | Checking the issuer first. The rulebook can change in between, and the list of frozen owners can be full. Either would void some 300 payments until the append expired |
| How is a remittance screened before any partner hears of it? | `Request::Clear`, which is the same gate and records only a refusal | A check on a plain read. It would be a second copy of the rules, and would refuse for good on books that were behind |
| What is a payment to a customer's own address? | A payment within the firm | A transfer, a deposit and a sweep, which takes two ledgers and shows the address and amount to every member |
| Who asks the screening service again? | Only the reviewer, from a queue that posting fills and twins lease | Each retry too, as before. That needs a second way for a review to end, inside an order's record |

## Wrong guesses

- **"A change that is overtaken can simply be worked out again."** A clone of a process would then repeat a request that was answered long ago, and undo a later one. So it gets `try_later`.
  But then so did the second half of a double click. A change is now also recorded if the row already says the same, since that can undo nothing.
- **One mark of change for a customer's row.** A change of name would have overtaken a block. The profile and the controls have one each.
- **Any verdict may end an open review.** Twins can both ask the service, and a second answer of `allow` would have ended the hold that the first had made. Only a person ends a hold now.
- **Only orders need the writer's check.** A partner's offer names its payee by number too, and a desk's trade is screened too. Both went to the writer as settled facts at first, and are now checked there.
- **Every credit is quarantined, so money may come back to its payer.** A customer who had sent a remittance to itself could refund it to itself. That is a new credit, which a person's refusal of the first does not cover. It is declined.

## The budget for refusals

A refusal's record has about 100 bytes with a UUID for a key. The bounds of 256 for a payer and 8,192 for a gateway in 10 s let one customer add about 0.2 GB a day to each member's disk, and a gateway 7 GB.
They were chosen and not measured. A payroll of 10,000 orders with no money behind it takes six and a half minutes to be refused whole. Each twin has a budget of its own. A hold needs no money either, so it counts as a refusal.

## Tests

17 of these rules were taken out of the code one at a time, and each time a test in `nothing_gets_around_the_gate.rs` failed. `rules_hold_at_every_copy.rs` runs 200 random schedules of three copies that lag and are cloned.
`tests/gateway/decisions.test.js` has the stall and the lost details on real processes.
