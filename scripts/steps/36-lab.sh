need jq jq
[[ -n ${POSTGRES_BIN:-} ]] || need pg_ctlcluster postgresql
# It has no lane. Its fault tests start 270 nodes at once, and need ledgers within their first seconds.
build
tests=$(integration_tests '. == "trellis-lab"')
cargo_test $tests
