# Mutation testing

cargo-mutants 27.1.0, with each crate's fastest suite alone: `scp` ran without its random networks or its model check.
A mutant that hangs the tests counts as caught. Those that do not compile are left out.

    cargo mutants --profile release --timeout 8 -p trellis-scp -C --test=scenarios
    cargo mutants --profile release --timeout 40 -p trellis-quorum -C --test=quorum \
        -f fbas.rs -f quorum_set.rs -f node_set.rs -f circuit.rs
    cargo mutants --profile release --timeout 40 -p trellis-ledger -C --test=ledger \
        -f apply.rs -f state.rs -f rules.rs -f spent.rs

Cap the memory (`ulimit -v`): some mutants loop while they allocate.

| Code | Mutants | Failed a test | Hung | Survived | Caught |
| --- | --- | --- | --- | --- | --- |
| `scp`, all of it | 370 | 333 | 33 | 4 | 98.9% |
| `quorum`: the quorum and blocking tests | 163 | 137 | 24 | 2 | 98.8% |
| `ledger`: apply, state, rules and spent bits | 121 | 120 | 0 | 1 | 99.2% |

The machine was very busy during the `quorum` run, so a slow test could have passed for a hang. Its suite takes about
4 s against the limit of 40, and the hangs are all in code that ends a loop or feeds one.

## The survivors

| Mutant | Why no test can see it |
| --- | --- |
| `confirm_prepared`: `<` to `<=` | It confirms again the ballot that is already confirmed |
| `counters_above`: `>` to `>=` | Catching up to our own counter is refused as no step up |
| `Ballot::aborts`: `>` to `>=` | The values differ, so the ballots are never equal |
| `may_precede`: the case of two EXTERNALIZEs deleted | The general case covered it. It is now deleted from the code |
| `Signals::evaluate`: or to xor | The bit has just been cleared |
| `wire`: `&` to `\|` | Each input gets a term of its own, which is slower and gives the same count |
| `Applied::with_room_for` to the default | It only reserves memory |

## What it found

The first run on `ledger` caught only 96 of 121. Nothing in that crate tested listing and counting unspent outputs, the
size of a page of spent bits, a checkpoint that lacks a page, or that any rejection is final. Those tests are in
`state_is_kept_faithfully.rs`, and the survivors were run again with them. `apply_matches_a_plain_model.rs` compares
closing, replaying and restoring with a model that holds only a map of unspent outputs; it found no difference.

When later leaders came to name ballots, `succession.rs`, `counter.rs`, `slot.rs` and `rounds.rs` were run again. Of 207
mutants, 185 failed a test, 11 hung and 11 survived. Each survivor now fails a test in `scenarios/succession.rs`.

## Motions and restarts

    cargo mutants --profile release --timeout 60 -p trellis-ledger -C --lib -C --test=ledger \
        -f '**/trust/governance.rs' -f '**/trust/restart.rs' -f '**/trust/edit.rs' -f '**/trust/change.rs'

Of 225 mutants that compile, the `ledger` crate's own tests at first caught 176. That crate did not test the quorum sets that a restart proposes, which restarts a
node may act on or vote for, that a restart goes before other edits, or the text that a signer is shown. The survivors were run again with tests for those, in
`src/trust/tests/`, and one is left.

| Mutant | Why no test can see it |
| --- | --- |
| `judge_new_map`: `liveness_margin: 0` deleted | That is the default too. The line says that a restart does not depend on the default |

A node has three checks against a restart that it was not given: on a fetched ledger, on a change of map on the way to a snapshot, and on the state that
it starts from. Each was taken out by hand, and each time a scenario of `halted_networks_restart` failed. The `recover` and `trust` commands were not mutated.
