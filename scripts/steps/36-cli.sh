need softhsm2-util softhsm2
need jq jq
lane cli
build
tests=$(integration_tests '. == "trellis-cli"')
cargo_test $tests -- --skip "$COUNTS_REQUESTS"
