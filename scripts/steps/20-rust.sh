# Every Rust test but those of the steps `cli` and `lab`, which start real processes.
need softhsm2-util softhsm2
need jq jq
build
tests=$(integration_tests '. != "trellis-cli" and . != "trellis-lab"')
# Everything is compiled here, the examples too, so that the compiler takes no cores from the nodes of a later step.
cargo_test --no-run
status=0
cargo_test --lib --bins $tests || status=1
cargo_test --doc || status=1
exit $status
