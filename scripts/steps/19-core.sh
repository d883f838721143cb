# The tests of the crates that do no I/O: the ledger's rules, agreement, quorums, the books, and the house rules.
need jq jq
mapfile -t tests < <(integration_tests "$CORE_PACKAGES")
cargo_test "${tests[@]}"
