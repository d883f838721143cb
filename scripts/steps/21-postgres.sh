# The Rust tests that need a PostgreSQL server. pg_virtualenv starts one for them alone.
need pg_ctlcluster postgresql
export -f cargo_test
pg_virtualenv -t bash -c 'cargo_test --lib -- --ignored on_postgres::' | tee "$TEST_RUN/postgres.out"
grep -q 'on_postgres::.* ok' "$TEST_RUN/postgres.out"
