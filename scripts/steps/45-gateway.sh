need_node
need "${CHROMIUM:-chromium}" chromium
need sqlite3 sqlite3
need curl curl
need jq jq
need openssl openssl
need faketime faketime
need eatmydata eatmydata
need /usr/sbin/pgbouncer pgbouncer
# The tests start servers of their own, from $POSTGRES_BIN or else from where Debian keeps the programs.
[[ -n ${POSTGRES_BIN:-} ]] || need pg_ctlcluster postgresql
node_modules tests
lane gateway
build
cd tests
CHROMIUM=$(command -v "${CHROMIUM:-chromium}") node_test --test-concurrency=$(($(nproc) >= 24 ? 5 : $(nproc) > 4 ? 3 : 1)) gateway/*.test.js
