# Set TRELLIS_OLD to an older `trellis` to upgrade from it. Otherwise this build is the older one. The log has the latencies.
declare_jobs() { RUST_TEST_NOCAPTURE=1 job_for_each_test timed "$@" "$UNDER_LOAD"; }
for_test_binaries cli declare_jobs
require_a_job "$UNDER_LOAD"
