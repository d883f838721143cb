# The tests of every crate that no other step has, and the examples in all crates' comments.
need softhsm2-util softhsm2
declare_jobs() {
  case $2 in
  # They time whole nodes on the real disk.
  node.*) job_for_the_binary lab "$@" ;;
  *) job_for_the_binary shared "$@" ;;
  esac
}
for_test_binaries "!($CORE_CRATES|$CRATES_WITH_A_STEP)" declare_jobs
require_a_job ''
job pure comments cargo_test --doc --no-fail-fast
