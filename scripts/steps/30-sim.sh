# The simulator's scenarios, and a campaign of 2,050 drawn runs.
declare_jobs() { job_for_each_test pure "$@"; }
for_test_binaries sim declare_jobs
require_a_job ''
for ((first = 0; first < 2050; first += 50)); do
  seeds=$first..$((first + 50))
  job pure "campaign/$seeds" "$TRELLIS_BIN/trellis-lab" sim --seeds $seeds --threads 1 --out "out/sim/$seeds"
done
