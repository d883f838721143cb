# Every Rust test but those of the step `core`, and of `cli` and `lab`, which start real processes.
need softhsm2-util softhsm2
need jq jq
build
tests=$(integration_tests ". != \"trellis-cli\" and . != \"trellis-lab\" and ($CORE_PACKAGES | not)")
# Everything is compiled here, the examples too, so that the compiler takes no cores from the nodes of a later step.
cargo_test --no-run
status=0
# This test keeps one core busy for five minutes, so it runs beside the others and not among them.
long=a_restart_during_a_long_merge_goes_on_from_where_the_indexes_were
cargo_test --lib -- $long >"$TEST_RUN/long.out" 2>&1 &
cargo_test --lib --bins $tests -- --skip $long || status=1
wait $! || status=1
grep -v '^$' "$TEST_RUN/long.out"
grep -q "$long ... ok" "$TEST_RUN/long.out" || status=1
cargo_test --doc || status=1
exit $status
