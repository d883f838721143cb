need jq jq
lane lab
build
tests=$(integration_tests '. == "trellis-lab"')
cargo_test $tests
