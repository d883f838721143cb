# A guard against freezes

**The problem.** The ledger knows no customers, so only a firm's books keep a frozen one from paying. Books that lag may lack the freeze. So each debit in an asset that can be frozen waited for a witness, and took two ledgers. Regulated money is such an asset.

**The decision.** From protocol 4 on, an append can have the step `Guard { asset, since_ms }`. No ledger takes it once anyone has been frozen in that asset after that close time. It takes 11 bytes an append, and 10 bytes of state an asset.

| Option | Verdict |
| --- | --- |
| Posting voids a frozen customer's deal, as it judges a shortfall | It works only within the firm. A transfer would settle all the same |
| The append lists its payers' addresses | It shows every member who pays whom |
| The append names the hash of the asset's frozen list | It needs no new state. But a gateway would have to follow every owner's freezes from the genesis on |
| "Since ledger N" | After a restart of the network, the same number is another ledger. Books on the old chain could pass a freeze on the new one |
| **"Since this close time"** | Chosen |

None of the others was built.

- **Freezes from before the upgrade** have no time in the state. So the ledger that enacts protocol 4 counts as a freeze in every asset that can have one.
- **The times are hashed in with the spent bits.** Wallets parse the end of the state's bytes, and would have failed on anything added there.
- **A thaw voids nothing.** A refusal as `frozen` still waits for its witness.

## What it costs

Any freeze voids the guarded appends in flight at every firm, with all else that they carry, such as authorizations. The writer gives them up as soon as it posts that ledger, and decides again. So issuers should send their freezes together.

An issuer that froze someone in every ledger would stop all payments. So after two freezes within 5 s, a writer goes back to witnesses until 5 s after the last. Either way is safe.

With the guard left out of the append, the oracle `every_answer_was_true` finds a frozen customer's payment. The simulator's writers send no guards. The SDK, the outside check and `docs/protocol.md` have the step.

## A restart counts as a freeze

An independent reader found a hole. Say a freeze is in ledger 5 and its thaw in 10, and the network restarts from 8. A guard from books on the old chain then passes, and the frozen customer pays.

| Counting the restart from | Verdict |
| --- | --- |
| The ledger that enacts it | Too late by the window. A gateway sends its append again at once, so that is in the very first ledgers |
| The end of the ledger that takes it in | Too late by that ledger, since payments come before notices |
| **The first payment of a ledger that carries it,** fresh and authorized | Chosen. A liar gains nothing by repeating a plan that has failed |

A ledger of the new chain that closes before any carries the restart is not covered. A writer sees neither a restart nor the move to protocol 4 as a freeze. So after its start, and after that move, it uses witnesses until it has posted a newer ledger.
