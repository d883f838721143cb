# Each test runs a network of up to 15 nodes, and strikes it by the clock.
need_postgres
declare_jobs() {
  case $2 in
  lab.decoders_take_any_bytes) job_for_the_binary pure "$@" ;;
  # The first two start no network, and the tests of the third share their runs.
  lab.lib | lab.bin) job_for_the_binary lab "$@" ;;
  lab.trust_edits_under_load) job lab "$2" "$1" --test-threads 1 ;;
  *) job_for_each_test lab "$@" ;;
  esac
}
for_test_binaries lab declare_jobs
require_a_job ''
