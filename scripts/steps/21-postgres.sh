# The Rust tests that need a PostgreSQL server, in any crate. pg_virtualenv starts one for each binary.
POSTGRES_BIN='' need_postgres
# Namespaces do not part the files of sockets, which are named for their ports.
port=5500
declare_jobs() {
  local tests
  tests=$(tests_in "$1" --ignored on_postgres::)
  if [[ -n $tests ]]; then job shared "$2" env PGPORT=$((++port)) pg_virtualenv -t "$1" --test-threads 8 --ignored on_postgres::; fi
}
for_test_binaries '*' declare_jobs
require_a_job ''
