need jq jq
[[ -n ${POSTGRES_BIN:-} ]] || need pg_ctlcluster postgresql
lane lab
build
tests=$(integration_tests '. == "trellis-lab"')
cargo_test $tests
