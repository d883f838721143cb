need jq jq
[[ -n ${POSTGRES_BIN:-} ]] || need pg_ctlcluster postgresql
# Each test runs a network of up to 15 nodes, and strikes it by the clock. Eighteen at once fill 32 cores and their disk, and
# a payment then takes seconds before any fault. So this step has no lane, and gives each network eight cores.
build
tests=$(integration_tests '. == "trellis-lab"')
cargo_test $tests -- --test-threads $((($(nproc) + 7) / 8))
