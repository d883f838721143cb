# What earlier releases stored must open whole.
need_node
need sqlite3 sqlite3
need xz xz-utils
[[ -n ${POSTGRES_BIN:-} ]] || need pg_ctlcluster postgresql
node_modules tests
lane operating
build
cd tests
node_test releases/saved.test.js
