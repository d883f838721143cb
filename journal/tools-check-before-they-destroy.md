# The upgrade and `rebuild` check before they destroy

**The problem.** Both have a step that cannot be undone, and both took it on the word of the gateway's own tables. Independent tests lost money through each: see bugs
[327](bugs/bug-327-a-late-upgrade-credits-deposits-twice.md) and [331](bugs/bug-331-a-cancelled-payout-pays-after-a-rebuild.md). None of the options was timed.

## Books that an old gateway has misread

| Option | Verdict |
| --- | --- |
| Refuse books that have posted any ledger with an account | A late firm would need a backup from before, and would lose every key since |
| Ask a node's index for each address's outputs | That is one node's word, and gives no entry or webhook for a missed payment |
| **Read the proven ledgers again, from the network's first account** | Chosen. A firm that stopped its gateway in time reads nothing more |

The upgrade also builds its base once before it sets the old tables aside, so a row that it cannot convert stops it while the old program still runs. And if the first sign of a loss comes
during the sweep, it goes through the ledgers since the backup again, so that their credits wait for a person. That last case has no test, since it needs an old copy that pays during the sweep.

## Rebuilding

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How to know that the books can be filled again | Read and prove the ledgers first | Building in a second database needs one, and a move of all personal details |
| What to do about a lost cancellation or block | Record it again | A list alone loses the race with the gateway. Pausing every payout would stop those that lost nothing |
| What to do about a lost payment or approval | Only list it | Recording it again would move money on a chain where its cause may be gone |
