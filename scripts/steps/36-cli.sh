need softhsm2-util softhsm2
declare_jobs() {
  # The step `archive` has that one.
  if [[ $2 != cli.archive_on_s3 ]]; then job_for_the_binary shared "$@" --skip "$COUNTS_REQUESTS" --skip "$UNDER_LOAD"; fi
}
for_test_binaries cli declare_jobs
require_a_job ''
