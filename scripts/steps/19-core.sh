# The tests of the crates that do no I/O: the ledger's rules, agreement, quorums, the books and their engine, and the house rules.
declare_jobs() { job_for_each_test pure "$@"; }
for_test_binaries "$CORE_CRATES" declare_jobs
require_a_job ''
