# The tests in which ledgers or commits must fit into a time limit. A ledger takes about a dozen syncs in a row, so a
# disk that other tests keep busy stretches it from 50 ms to seconds.
need_for_gateways
declare_jobs() { job_for_each_test timed "$@" "$COUNTS_REQUESTS"; }
for_test_binaries cli declare_jobs
require_a_job "$COUNTS_REQUESTS"
cd tests
files=$(grep -l "$NEEDS_A_CALM_DISK" gateway/*.test.js)
job_for_each_file timed $files
