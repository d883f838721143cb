# Deciding from the present, on grounds that are checked again

## The problem

The ledger refuses an append whose author has missed another append. We took that to mean that a decision from stale books comes to nothing. Independent tests showed two gaps, several of them with no fault at all.

- Deposits, freezes, settlements and midnights are no appends. A frozen customer paid (bug 314), and confirmed money was refused for good (502, 535, 536).
- A request held conclusions, and not what they came from. A token, a price or a payee was checked before a wait, and never again (311, 312, 315, 406, 407).

## Knowing that the books are not behind

| Option | Verdict |
| --- | --- |
| The ledger refuses an append from before a freeze | It needs a new version of the protocol, and one freeze would void other firms' appends |
| Posting drops a refusal if the money has come | Rebuilt books would reopen keys that were told `unpaid` |
| Wait for a ledger whose close time is after the request came | A clock that is 1 s slow leaves a gap of 1 s. One that is 10 s fast makes every such request time out |
| Ask a node for its newest ledger | The node may lag or lie |
| **Wait until an append that was signed after the request came is posted** | Chosen. It needs no clock and trusts no node |

Only the last was built. It has one trap: the same books give the same bytes, so a lagging copy could sign just the append that another copy signed long ago, and find it posted.
A witness therefore also names a random append that does not exist. The ledger ignores such a name, so no format changes. `another_copys_witness_proves_nothing` fails without it.

Each refusal, and each debit in a freezable asset, takes one more ledger. A payment in any other asset takes none. One witness serves all requests that wait, and a busy gateway's ordinary appends are witnesses.
At most 4 empty ones are in flight, so bad requests cannot fill ledgers.

The first plan for midnight was to wait while the gateway's clock shows a later day than the books. That misses an append that is signed at 23:59:59.9, so the append expires with its day instead (bug 501).

## Carrying what was checked

`Intake::ask` takes a request's `Grounds`, and has no default for them. They could have been fields of each kind of request, as phone numbers already were. But each new kind would then have had to remember them, and changes of customers and rates had forgotten the token.

The writer checks them once, for every kind. If they fail, nothing can be added to the append, but what the books have already answered is still answered. Otherwise a key that has paid would get `try_later` once its price had changed.

## How we know

The older random schedules accepted any refusal that never changed. `every_answer_was_true.rs` keeps the truth after each ledger, and demands that each refusal was true, and each payment allowed, at some ledger between its request and its answer.
It fails if any of these is taken out: the wait for the present, that wait for freezable assets alone, the expiry at midnight, or the check of a token's secret. It has one firm, and does not yet draw rates or remittances.
