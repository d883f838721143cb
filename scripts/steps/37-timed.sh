# The tests in which ledgers or commits must fit into a time limit. A ledger takes about a dozen syncs in a row, so a
# disk that other tests keep busy stretches it from 50 ms to seconds. This step has no lane, and so runs before the lanes open.
need_node
need "${CHROMIUM:-chromium}" chromium
need sqlite3 sqlite3
need curl curl
need jq jq
need openssl openssl
need /usr/sbin/pgbouncer pgbouncer
[[ -n ${POSTGRES_BIN:-} ]] || need pg_ctlcluster postgresql
node_modules tests
build
# What earlier steps wrote must not reach the disk in the middle of a test.
sync --file-system . "$TEST_RUN"
cd tests
mapfile -t files < <(grep -l "$NEEDS_A_CALM_DISK" gateway/*.test.js)
CHROMIUM=$(command -v "${CHROMIUM:-chromium}") node_test --test-concurrency=1 "${files[@]}"
cd ..
cargo_test --test as_a_user -- "$COUNTS_REQUESTS" | tee "$TEST_RUN/counted.out"
grep -q "$COUNTS_REQUESTS ... ok" "$TEST_RUN/counted.out"
