need_node
need "${CHROMIUM:-chromium}" chromium
need sqlite3 sqlite3
need curl curl
need jq jq
need openssl openssl
need faketime faketime
need /usr/sbin/pgbouncer pgbouncer
# The tests start servers of their own, from $POSTGRES_BIN or else from where Debian keeps the programs.
[[ -n ${POSTGRES_BIN:-} ]] || need pg_ctlcluster postgresql
node_modules tests
lane gateway
build
cd tests
# The step `timed` has the others.
mapfile -t files < <(grep -L "$NEEDS_A_CALM_DISK" gateway/*.test.js)
CHROMIUM=$(command -v "${CHROMIUM:-chromium}") node_test --test-concurrency=$(($(nproc) >= 24 ? 4 : $(nproc) > 4 ? 3 : 1)) "${files[@]}"
