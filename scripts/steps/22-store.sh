# This test writes 5 GB in five minutes, so it runs while the compiler does, before any network starts.
long=a_restart_during_a_long_merge_goes_on_from_where_the_indexes_were
declare_jobs() {
  job_for_each_test disk "$@" $long
  job_for_the_binary shared "$@" --skip $long
}
for_test_binaries store declare_jobs
require_a_job $long
