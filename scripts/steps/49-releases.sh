# What earlier releases stored must open whole.
need_node
need sqlite3 sqlite3
need xz xz-utils
[[ -n ${POSTGRES_BIN:-} ]] || need pg_ctlcluster postgresql
node_modules tests
lane operating
build
cd tests
# A saved network needs its own ports, so these cannot run side by side.
for name in saved upgrade restored checked busy late_loss treasury; do node_test "releases/$name.test.js"; done
