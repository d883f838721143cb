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

## Snapshots' proofs, the handshake and pruning

A review planted twelve bugs, and six of them passed every test. Each was planted again, alone, and now fails the test beside it.

| Planted bug | Test that fails |
| --- | --- |
| `search.rs` takes a change of the map without proof | `a_change_of_the_map_is_followed_only_with_the_valid_seals_of_a_quorum`, and in the simulator `a_liar_that_alone_is_heard_cannot_bring_in_a_map_under_which_its_snapshot_is_proved` |
| It does not check the seals on a change | The same two |
| It judges a snapshot under the old map, either before or after it has followed the change | `a_snapshot_is_judged_under_the_map_of_its_own_ledger` |
| The fence ignores a change of the map | `a_quorum_of_a_new_map_does_not_bound_what_was_signed_under_the_old_one` |
| One segment too many is pruned | `a_ledger_that_is_not_archived_yet_stays_however_far_the_archive_lags` |
| What a start reads is pruned | `the_ledgers_that_a_start_reads_stay_in_the_folder` |

The simulator's `Usurp` liar offers changes under which it alone is trusted, and a snapshot that only it has signed. Drawn runs do not pick it, since it needs a victim that hears nobody else.
Our first test for one segment too many passed with the bug. Its segments held three ledgers, and a batch that no ledger takes keeps a checkpoint's tail eight ledgers back, so the extra
segment was always archived. It now runs with segments of about twenty ledgers too.

Recovery had no tests of its own for proofs or the handshake, only simulated networks. It now has 28, which run in under a tenth of a second, and the mutants were run against those alone.

    export CARGO_PROFILE_DEV_OPT_LEVEL=0
    cargo mutants --timeout 20 -p trellis-replica -f search.rs -f proof.rs -f crates/replica/src/recovery/handshake.rs \
        -C --lib -- -- recovery::s recovery::a_
    cargo mutants --timeout 12 -p trellis-store -f archiver.rs -f pruning.rs -f identity.rs -f catalog.rs -f crates/store/src/log/scan.rs \
        -E 'Window::|scan_segment|Found::|replace scan ' -C --test=store -- -- archive prun --skip no_crash --skip is_rebuilt

| Code | Mutants | Failed a test | Hung | Survived | Survive the tests added since |
| --- | --- | --- | --- | --- | --- |
| `replica`: `search.rs`, `proof.rs` and `handshake.rs` | 175 | 169 | 0 | 6 | 1 |
| `store`: archiving and pruning | 122 | 97 | 10 | 15 | 8 |

The survivors were planted by hand to try the added tests, and the whole run was not repeated. One of them, a catalog that is never synced, fails the crash test that the run skips.
The machine was very busy, but the store's tests took 1 to 4 s against the limit of 12,
and each hang is in code that ends the loop of archiving.

| Mutant | Why it survives |
| --- | --- |
| `ask_again`: the time to wake, `+` to `*` | An idle replica wakes after the same second anyway |
| `put_bundle`: three in the sum of a bundle's bytes | They change only where a bundle of about 16 MB is cut, and no quick test has that much. This is a gap: bundles of the wrong size would be sound, but could be too large |
| `forget_lost_bundles`: the window is added, or divided by | The store's tests have a window of one ledger, so neither shortens the search. This is a gap too |
| `Horizons::add`: `<` to `<=` | It keeps later horizons for the same segment, and only the first is ever used |
| `ledgers_using`: every batch counts toward how far to read | It reads further in the log, and finds the same ledgers |
| `scan.rs`: `WINDOW_BYTES` to zero | It reads a record at a time, which is only slower |
